package io.trimfan.reuse;

import static io.trimfan.reuse.SampleRows.COUNT;
import static io.trimfan.reuse.SampleRows.SIGNATURE;
import static io.trimfan.reuse.SampleRows.createRange;
import static io.trimfan.reuse.SampleRows.createSnapshot;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.column.RandomValues;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.feature.ValueType;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.core.row.PackedGroup;
import io.trimfan.core.row.Row;
import io.trimfan.core.snapshot.FeatureSnapshot;
import io.trimfan.core.testing.Mutations;
import io.trimfan.reuse.ReuseLink.Exchange;
import io.trimfan.reuse.leaf.TrimmedRowCache;
import io.trimfan.reuse.root.ReusePayload;
import io.trimfan.reuse.root.RowDelta;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The leaf starts with the rows of IDs 0 to 99 for {@code OLD_SIGNATURE}. */
class DerivedRowsTest {
    private static final Signature OLD_SIGNATURE = Signature.of(List.of(COUNT));

    @AutoClose
    private final TrimmedRowCache cache = new TrimmedRowCache(256 << 10, 1);

    private final ReuseLink root = new ReuseLink(cache);

    @BeforeEach
    void cacheOldRows() {
        root.sendUnknownRows(createRange(0, 100), OLD_SIGNATURE).applyAnswer();
    }

    @Test
    void onlyRowsWithoutABaseRowAreInline() {
        Exchange exchange = root.sendDelta(createRange(90, 120), SIGNATURE).applyAnswer();

        assertThat(exchange.sent().delta().rows()).isEqualTo(ReuseLink.selectAll(10));
        assertThat(exchange.sent().inlineRows().cardinality()).isEqualTo(20);
        assertThat(exchange.missingRows().stream()).isEmpty();
        assertThat(root.findUnknownRows(createRange(90, 120), SIGNATURE).stream())
                .isEmpty();
    }

    @Test
    void rowDerivedFromACollidingOneIsNeitherScoredNorCached() {
        FeatureSnapshot colliding = createSnapshot(1 + ReuseFormat.KEY_MULTIPLIER, -1);

        Exchange exchange = root.sendDelta(colliding, SIGNATURE);

        assertThat(exchange.sent().delta().rows().stream()).containsExactly(0);
        assertThat(exchange.missingRows().stream()).containsExactly(0);
        assertThat(exchange.report().storedAllRows()).isFalse();
        assertThat(root.sendRows(createRange(0, 1), SIGNATURE, new BitSet()).missingRows().stream())
                .containsExactly(0);
    }

    @Test
    void baseRowOfOtherGroupsMustHaveTheFullKey() {
        Feature views = Feature.of("views", Scope.CANDIDATE, ValueType.INT64).withGroup("views");
        Signature signature = Signature.of(List.of(COUNT, views));
        GroupLayout layout =
                GroupLayout.of(Signature.of(List.of(views)).getGroups().getFirst());
        long[] ids = {-1, 1};
        Row[] rows = {SampleRows.createRow(-1, 1 + ReuseFormat.KEY_MULTIPLIER), SampleRows.createRow(1, 1)};
        PackedGroup group = PackedGroup.of(layout, new RandomValues(1, 0).generateValues(List.of(views)));
        Arrays.setAll(
                rows,
                index -> Row.of(
                        rows[index].getRevision(),
                        List.of(rows[index].copyGroups().getFirst(), group)));

        Exchange exchange = root.sendDelta(createSnapshot(ids, rows), signature);

        assertThat(exchange.sent().delta().rows().stream()).containsExactly(0, 1);
        assertThat(exchange.missingRows().stream()).containsExactly(0);
    }

    @Test
    void evictedBaseRowsAreReportedAndThenSentInline() {
        for (int id = 1000; id < 5000; id += 100) {
            root.sendUnknownRows(createRange(id, id + 100), SIGNATURE).applyAnswer();
        }

        assertThat(root.sendDelta(createRange(0, 10), SIGNATURE).applyAnswer().missingRows())
                .isEqualTo(ReuseLink.selectAll(10));

        Exchange next = root.sendDelta(createRange(10, 100), SIGNATURE);
        assertThat(next.sent().delta()).isNull();
        assertThat(next.missingRows().stream()).isEmpty();
    }

    @Test
    void restartedLeafGetsOnlyOneDelta() {
        try (TrimmedRowCache emptyCache = new TrimmedRowCache(256 << 10, 2)) {
            ReuseLink link = new ReuseLink(emptyCache, root.mirrors);

            assertThat(link.sendDelta(createRange(0, 10), SIGNATURE)
                            .applyAnswer()
                            .missingRows())
                    .isEqualTo(ReuseLink.selectAll(10));
            assertThat(link.sendDelta(createRange(10, 20), SIGNATURE).sent().delta())
                    .isNull();
        }
    }

    @Test
    void shortageOfMirrorsReleasesTheOldestFirst() {
        for (int leaf = 0; leaf < 185; leaf++) {
            root.mirrors.getMirror("p0", "leaf-" + leaf, SIGNATURE, -1);
        }
        root.mirrors.runMaintenance(SECONDS.toNanos(10));

        assertThat(root.sendDelta(createRange(0, 10), SIGNATURE).sent().delta()).isNotNull();
    }

    @Test
    void corruptDeltaIsRefusedOrGivesReadableRows() {
        FeatureSnapshot snapshot = createRange(0, 5);
        RowDelta delta = root.sendDelta(snapshot, SIGNATURE).sent().delta();
        ReusePayload payload = root.preparePayload(snapshot, SIGNATURE);
        byte[] prefix = ReuseLink.writePayload(payload, new BitSet(), 0);
        SplittableRandom random = new SplittableRandom(1);
        int refusedCount = 0;
        for (int attempt = 0; attempt < 2000; attempt++) {
            byte[] corrupt = Bytes.concat(prefix, Mutations.mutateBytes(root.writeDelta(payload, delta), random));
            try {
                var _ = root.decoder.decodePayload(SIGNATURE, MemorySegment.ofArray(corrupt), 5, ReuseLink::loadTiles);
            } catch (TrimfanException e) {
                refusedCount++;
            }
        }
        assertThat(refusedCount).isBetween(1, 1999);
    }
}
