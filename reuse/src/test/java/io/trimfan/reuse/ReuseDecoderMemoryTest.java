package io.trimfan.reuse;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sun.management.ThreadMXBean;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.column.ColumnTile;
import io.trimfan.core.column.RandomValues;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.feature.ValueType;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.core.row.PackedGroup;
import io.trimfan.core.row.Row;
import io.trimfan.core.snapshot.FeatureSnapshot;
import io.trimfan.reuse.leaf.ReuseDecoder;
import io.trimfan.reuse.leaf.TrimmedRowCache;
import io.trimfan.reuse.root.ReusePayload;
import java.lang.foreign.MemorySegment;
import java.lang.management.BufferPoolMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReuseDecoderMemoryTest {
    private static final Feature EMBEDDING =
            Feature.of("embedding", Scope.CANDIDATE, ValueType.FLOAT32).withDimension(1024);
    private static final Signature SIGNATURE = Signature.of(List.of(EMBEDDING));
    private static final Row ROW = Row.of(
            1,
            List.of(PackedGroup.of(
                    GroupLayout.of(SIGNATURE.getGroups().getFirst()),
                    new RandomValues(1, 0).generateValues(SIGNATURE.getFeatures()))));
    private static final ThreadMXBean THREADS = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

    @AutoClose
    private final TrimmedRowCache cache = new TrimmedRowCache(1 << 20, 1);

    private final ReuseDecoder decoder = new ReuseDecoder(cache);

    @BeforeEach
    void cacheRowOfEntityZero() {
        new ReuseLink(cache).sendRows(createSnapshot(new long[1]), SIGNATURE, ReuseLink.selectAll(1));
    }

    @ParameterizedTest
    @ValueSource(ints = {29_999, 1})
    void allocatesNoColumnsIfRowsAreMissing(int missingRowCount) {
        int rowCount = 30_000;
        MemorySegment payload = createPayload(rowCount, missingRowCount);
        long startHeapBytes = THREADS.getCurrentThreadAllocatedBytes();
        long startDirectBytes = getDirectBytes();

        ReuseDecoder.Result result = decoder.decodePayload(SIGNATURE, payload, rowCount, ReuseLink::loadTiles);

        assertThat(THREADS.getCurrentThreadAllocatedBytes() - startHeapBytes).isLessThan(16 << 20);
        assertThat(getDirectBytes() - startDirectBytes).isLessThan(16 << 20);
        assertThat(((ReuseDecoder.MissingRows) result).rows().cardinality()).isEqualTo(missingRowCount);
    }

    @Test
    void retainsNoColumnsOfLargePayload() {
        int rowCount = 15_000;
        MemorySegment payload = createPayload(rowCount, 0);
        long startBytes = measureLiveBytes();

        assertThat(decodePayload(payload, rowCount).reusedRowCount()).isEqualTo(rowCount);

        long assembledSize = (long) rowCount * EMBEDDING.getValueSize();
        // A cleaner thread frees direct memory some time after the collection.
        await().until(() -> measureLiveBytes() - startBytes < assembledSize / 2);
        assertThat(decodePayload(createPayload(3, 0), 3).reusedRowCount()).isEqualTo(3);
    }

    @Test
    void tilesOfWideRowsStayWithinTheScratchLimit() {
        Feature wide = EMBEDDING.withDimension(8_192);
        Signature signature = Signature.of(List.of(wide));
        GroupLayout layout = GroupLayout.of(signature.getGroups().getFirst());
        RandomValues values = new RandomValues(1, 0);
        Row[] rows = new Row[200];
        Arrays.setAll(rows, _ -> Row.of(1, List.of(PackedGroup.of(layout, values.generateValues(List.of(wide))))));
        FeatureSnapshot snapshot =
                SampleRows.createSnapshot(LongStream.range(0, rows.length).toArray(), rows);
        ReuseLink link = new ReuseLink(cache);
        BitSet allRows = ReuseLink.selectAll(rows.length);
        MemorySegment payload =
                MemorySegment.ofArray(ReuseLink.writePayload(link.preparePayload(snapshot, signature), allRows, 0));

        ReuseDecoder.Result result = decoder.decodePayload(signature, payload, rows.length, batch -> {
            // 256 rows of 32 KiB and their padding would exceed 8 MiB.
            assertThat(batch.loadTile(0, ColumnTile.MAX_ROW_COUNT).getRowCount())
                    .isEqualTo(128);
            return new float[0];
        });

        assertThat(result).isInstanceOf(ReuseDecoder.Scored.class);
        assertThat(link.sendRows(snapshot, signature, allRows).missingRows().stream())
                .isEmpty();
    }

    /** Until C2 has compiled a kernel, and for good if it cannot, each vector is an object. */
    @Test
    void allocatesOnlyItsAnswerPerFrame() {
        List<Feature> features = new ArrayList<>(List.of(SampleRows.TAGS));
        for (ValueType type : ValueType.NUMERIC_TYPES) {
            Feature scalar = Feature.of("scalar_" + type, Scope.CANDIDATE, type);
            features.add(scalar.asNullable());
            features.add(Feature.of("vector_" + type, Scope.CANDIDATE, type).withDimension(20));
            features.add(Feature.of("nullable_" + type, Scope.CANDIDATE, type)
                    .withDimension(3)
                    .asNullable());
        }
        Signature signature = Signature.of(features);
        GroupLayout layout = GroupLayout.of(signature.getGroups().getFirst());
        RandomValues values = new RandomValues(1, 0.5);
        int rowCount = 300;
        Row[] rows = new Row[rowCount];
        Arrays.setAll(
                rows, _ -> Row.of(1, List.of(PackedGroup.of(layout, values.generateValues(signature.getFeatures())))));
        FeatureSnapshot snapshot =
                SampleRows.createSnapshot(LongStream.range(0, rowCount).toArray(), rows);
        ReuseLink link = new ReuseLink(cache);
        CacheReport report = link.sendRows(snapshot, signature, ReuseLink.selectAll(rowCount))
                .report();
        MemorySegment payload = MemorySegment.ofArray(ReuseLink.writePayload(
                link.preparePayload(snapshot, signature),
                ReuseLink.selectAll(30),
                report.firstPosition() + report.changes().length));

        await().pollInterval(Duration.ofMillis(1)).atMost(Duration.ofMinutes(2)).untilAsserted(() -> {
            int frameCount = 20;
            int reusedRowCount = 0;
            long startBytes = THREADS.getCurrentThreadAllocatedBytes();
            for (int frame = 0; frame < frameCount; frame++) {
                reusedRowCount += ((ReuseDecoder.Scored)
                                decoder.decodePayload(signature, payload, rowCount, ReuseLink::loadTiles))
                        .reusedRowCount();
            }
            long allocatedBytes = THREADS.getCurrentThreadAllocatedBytes() - startBytes;
            assertThat(reusedRowCount).isEqualTo(frameCount * (rowCount - 30));
            assertThat(allocatedBytes / frameCount).isLessThan(512);
        });
    }

    private ReuseDecoder.Scored decodePayload(MemorySegment payload, int rowCount) {
        return (ReuseDecoder.Scored) decoder.decodePayload(SIGNATURE, payload, rowCount, ReuseLink::loadTiles);
    }

    /** No row is inline. The last {@code missingRowCount} rows are not cached, and the others are entity 0. */
    private MemorySegment createPayload(int rowCount, int missingRowCount) {
        long[] ids = new long[rowCount];
        Arrays.setAll(ids, row -> row < rowCount - missingRowCount ? 0 : row);
        ReusePayload payload = new ReuseLink(cache).preparePayload(createSnapshot(ids), SIGNATURE);
        return MemorySegment.ofArray(ReuseLink.writePayload(payload, new BitSet(), 0));
    }

    private static FeatureSnapshot createSnapshot(long[] ids) {
        return SampleRows.createSnapshot(
                ids, Collections.nCopies(ids.length, ROW).toArray(Row[]::new));
    }

    private static long getDirectBytes() {
        return ManagementFactory.getPlatformMXBeans(BufferPoolMXBean.class).stream()
                .mapToLong(BufferPoolMXBean::getMemoryUsed)
                .sum();
    }

    private static long measureLiveBytes() {
        System.gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() + getDirectBytes();
    }
}
