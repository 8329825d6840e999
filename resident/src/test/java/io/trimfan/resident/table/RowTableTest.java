package io.trimfan.resident.table;

import static io.trimfan.resident.table.FrameAssertions.assertFrameIsRefused;
import static io.trimfan.resident.table.FrameAssertions.assertFrameMatches;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import io.trimfan.core.Bytes;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.column.PayloadBuilder;
import io.trimfan.core.column.RandomValues;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.feature.ValueType;
import io.trimfan.core.value.FeatureValue;
import io.trimfan.resident.ConvertedRows;
import io.trimfan.resident.ResidentFormat;
import io.trimfan.resident.RowBlock;
import io.trimfan.resident.RowCopies;
import io.trimfan.resident.warmup.SampleRow;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowTableTest {
    private static final Feature FIXED = Feature.of("fixed", Scope.CANDIDATE, ValueType.INT8);
    private static final Feature SPARSE =
            Feature.of("sparse", Scope.CANDIDATE, ValueType.FLOAT32).asNullable();
    private static final Feature LIST =
            Feature.of("list", Scope.CANDIDATE, ValueType.INT64).asList().withGroup("lists");
    private static final Signature FEATURES = Signature.of(List.of(FIXED, SPARSE, LIST));
    private static final int LIMIT_BYTES = 64 << 20;

    private final TableMemory memory = new TableMemory(LIMIT_BYTES);
    private final RowTable table = createTable(FEATURES, 100);
    private final List<RowTable> tables = List.of(table);
    private final ResidentDecoder decoder = new ResidentDecoder(memory);

    @AfterEach
    void closeTable() {
        table.close();
        assertThat(table.getByteSize()).isZero();
        assertThat(memory.getUsedBytes()).isZero();
    }

    @Test
    void refusesRowsOtherThanTheNamedOnes() {
        SampleRow first = createRow(0, 0, 1, 2);
        SampleRow second = createRow(1, 5, 7, 2);
        assertFrameIsRefused(decoder, FEATURES, tables, List.of(first));
        writeRows(table, first, second);

        assertFrameMatches(decoder, FEATURES, tables, List.of(first, second, first));
        for (SampleRow other : List.of(
                createRow(1, 5, 8, 2),
                createRow(1, 6, 7, 2),
                second.withOrdinal(0),
                createRow(2, 0, 0, 0),
                second.withOrdinal(Integer.MAX_VALUE))) {
            assertFrameIsRefused(decoder, FEATURES, tables, List.of(first, other));
        }
    }

    @Test
    void batchThatAnotherThreadPreparedBeforeTheLoadReadsTheRows() {
        CompletableFuture.runAsync(() -> decoder.prepareBatch(FEATURES, tables)).join();
        SampleRow row = createRow(0, 1, 1, 2);
        writeRows(table, row);

        assertFrameMatches(decoder, FEATURES, tables, List.of(row, row.withOrdinal(ResidentFormat.INLINE)));
    }

    @Test
    void refusesRowThatLacksSuppliedFeature() {
        SampleRow row = createRow(0, 1, 1, 2);
        Signature subset = Signature.of(List.of(FIXED, LIST));
        writeRows(table, row);
        assertFrameMatches(decoder, FEATURES, tables, List.of(row));

        table.writeRows(SampleRow.buildBlock(subset, List.of(row)));
        assertFrameIsRefused(decoder, FEATURES, tables, List.of(row));
        assertFrameMatches(decoder, subset, tables, List.of(row));

        table.writeRows(SampleRow.buildBlock(Signature.of(List.of()), List.of(row)));
        assertFrameIsRefused(decoder, subset, tables, List.of(row));
    }

    @Test
    void requiresEqualKeysInEveryTable() {
        SampleRow row = createRow(0, 1, 1, 2);
        writeRows(table, row);
        try (RowTable first = createTable(Signature.of(List.of(SPARSE)), 1)) {
            writeRows(first, row);
            assertFrameMatches(decoder, FEATURES, List.of(first, table), List.of(row));
            assertFrameIsRefused(decoder, FEATURES, List.of(first), List.of(row));

            for (SampleRow other : List.of(createRow(0, 1, 2, 2), createRow(0, 2, 1, 2))) {
                writeRows(table, other);
                assertFrameIsRefused(decoder, FEATURES, List.of(first, table), List.of(row));
            }
        }
    }

    @Test
    void copiesOnlyTheSourceRevision() {
        SampleRow small = createRow(0, 1, 1, 2);
        SampleRow large = createRow(1, 2, 1, 5000);
        SampleRow replaced = createRow(4, 3, 1, 5000);
        writeRows(table, small, large, replaced);

        table.copyRows(new RowCopies(
                4,
                new int[] {4, 2, 3, 5},
                new long[] {1, 1, 2, 1},
                new long[] {2, 2, 2, 2},
                new int[] {0, 0, 1, -7},
                new long[] {9, 1, 1, 1}));
        writeRows(table, createRow(1, 9, 9, 5000));

        SampleRow smallCopy = new SampleRow(2, 1, 2, small.values());
        assertFrameMatches(
                decoder, FEATURES, tables, List.of(smallCopy, new SampleRow(3, 2, 2, large.values()), small));
        for (SampleRow absent : List.of(replaced, smallCopy.withOrdinal(4), smallCopy.withOrdinal(5))) {
            assertFrameIsRefused(decoder, FEATURES, tables, List.of(absent));
        }
    }

    @Test
    void lastOfEqualOrdinalsStays() {
        SampleRow last = createRow(0, 2, 2, 900);
        writeRows(table, createRow(0, 1, 1, 800), last);

        assertFrameMatches(decoder, FEATURES, tables, List.of(last));
    }

    @Test
    void malformedBlockChangesNothing() {
        SampleRow row = createRow(0, 1, 1, 2);
        writeRows(table, row);
        RowBlock block = SampleRow.buildBlock(FEATURES, List.of(createRow(0, 2, 2, 2), createRow(1, 3, 3, 2)));
        int size = block.valueSize();

        for (int[] counts : new int[][] {{2, size - 1}, {2, size + 1}, {2, -1}, {1, size}, {3, size}, {-1, 0}}) {
            assertFails(
                    Code.INVALID_ARGUMENT,
                    () -> table.writeRows(new RowBlock(
                            FEATURES,
                            counts[0],
                            block.ordinals(),
                            block.ids(),
                            block.revisions(),
                            block.values(),
                            counts[1])));
        }
        assertFails(Code.INVALID_ARGUMENT, () -> writeRows(table, createRow(0, 2, 2, 2), createRow(100, 3, 3, 2)));
        assertFails(
                Code.INVALID_ARGUMENT,
                () -> table.writeRows(SampleRow.buildBlock(Signature.of(List.of(FIXED.asNullable())), List.of(row))));
        assertFrameMatches(decoder, FEATURES, tables, List.of(row));
    }

    @Test
    void exceedingTheLimitChangesNothing() {
        SampleRow row = createRow(0, 1, 1, 2);
        writeRows(table, row);
        long usedBytes = memory.getUsedBytes();

        assertThatThrownBy(() -> table.reserveOrdinals(LIMIT_BYTES))
                .hasMessageContaining("use %d of their limit of %d", usedBytes, LIMIT_BYTES);
        assertFails(Code.RESOURCE_EXHAUSTED, () -> writeRows(createTable(FEATURES, LIMIT_BYTES), row));
        memory.acquireBytes(LIMIT_BYTES - usedBytes - 100);
        assertFails(Code.RESOURCE_EXHAUSTED, () -> writeRows(table, createRow(0, 2, 2, 5000)));
        memory.releaseBytes(LIMIT_BYTES - usedBytes - 100);

        assertThat(memory.getUsedBytes()).isEqualTo(usedBytes);
        assertFrameMatches(decoder, FEATURES, tables, List.of(row));
    }

    @Test
    void tableThatDoesNotFitEstimatesItsSize() {
        SampleRow[] rows = IntStream.range(0, 64)
                .mapToObj(ordinal -> createRow(ordinal, ordinal, 1, ordinal % 16 == 0 ? 200 : 2))
                .toArray(SampleRow[]::new);
        RowTable oversized = createTable(FEATURES, LIMIT_BYTES);
        assertFails(Code.RESOURCE_EXHAUSTED, () -> writeRows(oversized, rows));
        oversized.close();
        RowTable exact = createTable(FEATURES, rows.length);
        writeRows(exact, rows);
        double actualBytes = exact.estimateBytesPerOrdinal();
        exact.close();

        assertThat(oversized.estimateBytesPerOrdinal()).isEqualTo(actualBytes);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 100, 30_000, 70_000})
    void truncationFreesLaterRowsAndAllowsGrowth(int ordinalCount) {
        SampleRow keptRow = createRow(ordinalCount - 1, 1, 1, 300);
        SampleRow droppedRow = createRow(99_999, 2, 1, 300);
        table.reserveOrdinals(50_000);
        writeRows(table, createRow(0, 3, 1, 2));
        table.reserveOrdinals(100_000);
        writeRows(table, keptRow, droppedRow);
        double ordinalBytes = table.estimateBytesPerOrdinal();

        table.truncateOrdinals(ordinalCount);

        assertThat((double) memory.getUsedBytes()).isLessThan(1.04 * ordinalCount * ordinalBytes + 20_000);
        assertFrameMatches(decoder, FEATURES, tables, List.of(keptRow));
        assertFails(Code.INVALID_ARGUMENT, () -> writeRows(table, droppedRow));
        table.reserveOrdinals(100_000);
        writeRows(table, droppedRow);
        assertFrameMatches(decoder, FEATURES, tables, List.of(keptRow, droppedRow));
        table.close();
        assertThat(memory.getUsedBytes()).isZero();
    }

    @Test
    void growthKeepsRowsAndFollowsTheirSize() {
        List<SampleRow> rows = new ArrayList<>();
        for (int ordinal = 1; ordinal < 200_000; ordinal += 1 + ordinal / 7) {
            table.reserveOrdinals(ordinal + 1);
            rows.add(createRow(ordinal, ordinal, 1, ordinal == 1 ? 0 : 16));
            writeRows(table, rows.getLast());
        }

        assertFrameMatches(decoder, FEATURES, tables, rows);
        assertThat(table.getDirectory().getStride(1)).isEqualTo(64);
        assertThat(table.getDirectory().getTypicalStride()).isEqualTo(192);
        assertThat(table.getByteSize()).isLessThan(200_000 * 192 * 11 / 10);
    }

    @Test
    void supportsRowsOfOneByteAndVeryWideRows() {
        Feature vector =
                Feature.of("vector", Scope.CANDIDATE, ValueType.FLOAT32).withDimension(Feature.MAX_DIMENSION);
        List<Feature> wide = new ArrayList<>(List.of(LIST, vector));
        for (int index = 0; index < 2100; index++) {
            wide.add(Feature.of("sparse" + index, Scope.CANDIDATE, ValueType.FLOAT32)
                    .asNullable());
        }
        for (List<Feature> features : List.of(List.of(FIXED), wide)) {
            Signature signature = Signature.of(features);
            List<SampleRow> rows = new ArrayList<>();
            for (int ordinal = 0; ordinal < 2; ordinal++) {
                Map<String, FeatureValue> values = new RandomValues(ordinal, ordinal * 0.9).generateValues(features);
                values.put(
                        LIST.name(),
                        FeatureValue.ofLongs(
                                LIST,
                                new SplittableRandom(ordinal)
                                        .longs(Feature.MAX_LIST_LENGTH)
                                        .toArray()));
                rows.add(new SampleRow(ordinal, ordinal, 1, values));
            }
            try (RowTable other = createTable(signature, rows.size())) {
                other.writeRows(SampleRow.buildBlock(signature, rows));
                List<SampleRow> inline = Collections.nCopies(12, rows.getFirst().withOrdinal(ResidentFormat.INLINE));

                // The decoder drops its buffers after this many inline bytes.
                assertFrameMatches(decoder, signature, List.of(other), inline);
                assertFrameMatches(decoder, signature, List.of(other), rows);
            }
        }
    }

    @Test
    void memoryStaysLevelUnderChurn() {
        writeRows(table, createRow(0, 0, 0, 0));
        long initialSize = table.getByteSize();
        for (int revision = 1; revision <= 50; revision++) {
            writeRows(table, createRow(0, 0, revision, revision == 50 ? 0 : revision * 100));
            assertThat(table.getByteSize()).isLessThan(initialSize + revision * 800L + 200);
        }
        assertThat(table.getByteSize()).isEqualTo(initialSize);
    }

    @Test
    void writeAndCloseWaitForTheFrameInProgress() {
        SampleRow row = createRow(0, 1, 1, 3000);
        byte[] expected = PayloadBuilder.buildPayload(FEATURES, List.of(row.values()));
        for (Runnable change : List.<Runnable>of(() -> writeRows(table, createRow(0, 2, 2, 3000)), table::close)) {
            writeRows(table, createRow(1, 9, 9, 0), row);
            Thread writer = Thread.ofPlatform().unstarted(change);
            var scored = decoder.decodePayload(
                    FEATURES, tables, SampleRow.buildPayload(FEATURES, List.of(row)), 1, batch -> {
                        writer.start();
                        while (writer.isAlive() && writer.getState() != Thread.State.TIMED_WAITING) {
                            LockSupport.parkNanos(100_000);
                        }
                        assertFrameIsRefused(new ResidentDecoder(memory), FEATURES, tables, List.of(row));
                        assertThat(writer.isAlive()).isTrue();
                        assertThat(TileReader.rebuildPayload(batch, 64)).isEqualTo(expected);
                        return new float[1];
                    });
            assertThat(scored).isNotNull();
            Uninterruptibles.joinUninterruptibly(writer);
        }
        assertFails(Code.FAILED_PRECONDITION, () -> writeRows(table, row));
    }

    @Test
    void failedScorerDoesNotBlockWriter() {
        SampleRow row = createRow(0, 1, 1, 2);
        writeRows(table, row);
        assertThatThrownBy(() -> decoder.decodePayload(
                        FEATURES, tables, SampleRow.buildPayload(FEATURES, List.of(row)), 1, _ -> {
                            throw new IllegalStateException("expected failure");
                        }))
                .hasMessage("expected failure");

        writeRows(table, row);
        assertFrameMatches(decoder, FEATURES, tables, List.of(row));
    }

    @Test
    void malformedImportChangesNoRow() {
        SampleRow row = new SampleRow(0, 1, 2, new RandomValues(1, 0).generateValues(FEATURES.getFeatures()));
        writeRows(table, row);
        List<byte[]> exports = new ArrayList<>();
        var _ = table.exportRows(
                0, 1, IntUnaryOperator.identity(), rows -> exports.add(Arrays.copyOf(rows.bytes(), rows.size())));
        byte[] valid = exports.getFirst();
        int tail = table.getLayout().getTailOffset();
        int entrySize = Short.BYTES + Float.BYTES;
        int listSize = tail + Integer.BYTES + RowLayout.ENTRY_GROUP_LENGTH * entrySize;
        List<Consumer<byte[]>> corruptions = List.of(
                bytes -> Bytes.setInt(bytes, tail - Integer.BYTES, RowLayout.OVERFLOW_FLAG),
                bytes -> Bytes.setInt(bytes, tail, -1),
                bytes -> Bytes.setInt(bytes, tail, 2),
                bytes -> Bytes.setShort(bytes, tail + Integer.BYTES + entrySize, (short) 1024),
                bytes -> IntStream.range(0, RowLayout.ENTRY_GROUP_LENGTH)
                        .forEach(
                                entry -> Bytes.setShort(bytes, tail + Integer.BYTES + entry * entrySize, (short) 1024)),
                bytes -> Bytes.setInt(bytes, listSize, Bytes.getInt(bytes, listSize) + Long.BYTES));
        for (Consumer<byte[]> corruption : corruptions) {
            byte[] bytes = valid.clone();
            corruption.accept(bytes);
            assertFails(Code.INVALID_ARGUMENT, () -> importRow(bytes, 0));
        }
        byte[] nullList = Arrays.copyOf(valid, listSize + Integer.BYTES);
        Bytes.setInt(nullList, listSize, RowLayout.NULL_SIZE);
        assertFails(Code.INVALID_ARGUMENT, () -> importRow(nullList, 0));
        assertFails(Code.INVALID_ARGUMENT, () -> importRow(Arrays.copyOf(valid, valid.length - 1), 0));
        assertFails(Code.INVALID_ARGUMENT, () -> importRow(Arrays.copyOf(valid, valid.length + 1), 0));
        assertFails(Code.INVALID_ARGUMENT, () -> importRow(valid, 100));

        importRow(valid, 7);
        assertFrameMatches(decoder, FEATURES, tables, List.of(row, row.withOrdinal(7)));
    }

    private void importRow(byte[] bytes, int ordinal) {
        table.importRows(new ConvertedRows(FEATURES, 1, new int[] {ordinal}, bytes, 0, bytes.length));
    }

    @Test
    void concurrentWriterNeverChangesVerifiedRows() throws Exception {
        List<List<SampleRow>> generations = IntStream.range(0, 3)
                .mapToObj(revision -> IntStream.range(0, 8)
                        .mapToObj(ordinal -> createRow(ordinal, ordinal, revision, ordinal == revision ? 700 : ordinal))
                        .toList())
                .toList();
        List<RowBlock> blocks = generations.stream()
                .map(rows -> SampleRow.buildBlock(FEATURES, rows))
                .toList();
        AtomicBoolean finished = new AtomicBoolean();
        CompletableFuture<Void> writer = CompletableFuture.runAsync(
                () -> {
                    for (int index = 0; !finished.get(); index++) {
                        table.writeRows(blocks.get(index % blocks.size()));
                        LockSupport.parkNanos(index % 7 * 10_000L);
                    }
                },
                task -> Thread.ofPlatform().start(task));
        try {
            for (int matchCount = 0, frame = 0; matchCount < 300 && !writer.isDone(); frame++) {
                if (FrameAssertions.decodeAndCompare(decoder, FEATURES, tables, generations.get(frame % 3))) {
                    matchCount++;
                }
            }
        } finally {
            finished.set(true);
            writer.get();
        }
    }

    private RowTable createTable(Signature features, int ordinalCount) {
        RowTable created = new RowTable(features, memory);
        created.reserveOrdinals(ordinalCount);
        return created;
    }

    private static SampleRow createRow(int ordinal, long id, long revision, int listLength) {
        long seed = 31 * id + revision;
        Map<String, FeatureValue> values = new RandomValues(seed, 0.5).generateValues(List.of(FIXED, SPARSE));
        values.put(
                LIST.name(),
                FeatureValue.ofLongs(
                        LIST, new SplittableRandom(seed).longs(listLength).toArray()));
        return new SampleRow(ordinal, id, revision, values);
    }

    private static void writeRows(RowTable target, SampleRow... rows) {
        target.writeRows(SampleRow.buildBlock(target.getFeatures(), List.of(rows)));
    }

    private static void assertFails(Code code, ThrowingCallable call) {
        assertThatExceptionOfType(TrimfanException.class)
                .isThrownBy(call)
                .extracting(TrimfanException::getCode)
                .isEqualTo(code);
    }
}
