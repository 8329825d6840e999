package io.trimfan.root.fetch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.core.column.RandomValues;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.core.row.PackedGroup;
import io.trimfan.core.row.Row;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class RowCacheTableTest {
    private static final List<GroupLayout> LAYOUTS = List.of(TestRows.createLayout("a"), TestRows.createLayout("b"));

    @Property(tries = 20, seed = "1")
    void entryIsEitherEvictedOrTheLatest(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        RandomValues values = new RandomValues(seed, 0);
        RowCacheTable table = new RowCacheTable(64 << 10);
        Map<Long, CacheEntry> expectedEntries = new HashMap<>();
        int hitCount = 0;
        for (int step = 0; step < 20_000; step++) {
            long nowNanos = MILLISECONDS.toNanos(10L * step);
            long id = random.nextLong(1 << random.nextInt(1, 13)) << 40;
            CacheEntry actual = table.findEntries(new long[] {id}, new FeedCoverage(1), nowNanos)[0];
            if (actual != null) {
                hitCount++;
                assertEquivalent(actual, expectedEntries.get(id));
            }
            if (random.nextInt(10) == 0) {
                table.removeEntry(id);
                expectedEntries.remove(id);
            } else if (actual == null || random.nextBoolean()) {
                List<PackedGroup> groups = new ArrayList<>(LAYOUTS.stream()
                        .filter(_ -> random.nextBoolean())
                        .map(layout -> PackedGroup.of(layout, values.generateValues(layout.getFeatures())))
                        .toList());
                Collections.shuffle(groups, random);
                CacheEntry entry = createEntry(groups.isEmpty() ? null : Row.of(step, groups), step);
                table.putEntry(id, 0, entry, nowNanos);
                expectedEntries.put(id, entry);
            }
        }
        assertThat(hitCount).isBetween(8_000, 18_000);
    }

    @Test
    void scanDoesNotDisplaceRowsInUse() {
        RowCacheTable table = new RowCacheTable(1 << 20);
        CacheEntry entry = createEntry(TestRows.createRow(1, 1024), 0);
        long[] hotIds = LongStream.range(0, 100).toArray();
        for (long id = 0; id < 100_000; id++) {
            long nowNanos = MILLISECONDS.toNanos(10 * id);
            table.putEntry(id, 0, entry, nowNanos);
            if (id % 100 == 99) {
                assertThat(table.findEntries(hotIds, new FeedCoverage(1), nowNanos))
                        .doesNotContainNull();
            }
        }
    }

    @Test
    void onlyTheNewestRowsThatFitAreFound() {
        // The main benchmark's proportions: 1 million rows of 1.1 KB in 392 MB.
        RowCacheTable table = new RowCacheTable(392 << 13);
        long[] ids = LongStream.range(0, 1_000_000 >> 7).toArray();
        Arrays.stream(ids).forEach(id -> table.putEntry(id, 0, createEntry(TestRows.createRow(id, 1100), 0), 0));

        CacheEntry[] entries = table.findEntries(ids, new FeedCoverage(1), 0);
        assertThat(Arrays.stream(entries).limit(5000)).containsOnlyNulls();
        assertThat(Arrays.stream(entries).skip(6000).filter(Objects::nonNull))
                .hasSizeGreaterThan((ids.length - 6000) * 98 / 100)
                .allMatch(entry -> entry.row().hasValues());
    }

    @Test
    void readerNeverMixesTwoRevisions() {
        RowCacheTable table = new RowCacheTable(16 << 10);
        long[] ids = LongStream.range(0, 128).toArray();
        CompletableFuture<Void> writer = CompletableFuture.runAsync(() -> {
            for (long revision = 0; revision < 200_000; revision++) {
                Row row = TestRows.createRow(revision, (int) (revision % 97));
                table.putEntry(revision % ids.length, 0, createEntry(row, revision), MILLISECONDS.toNanos(revision));
            }
        });
        do {
            CacheEntry[] entries = table.findEntries(ids, new FeedCoverage(1), 0);
            for (int id = 0; id < ids.length; id++) {
                if (entries[id] != null) {
                    long revision = entries[id].row().getRevision();
                    assertThat(revision % ids.length).isEqualTo(id);
                    assertEquivalent(
                            entries[id], createEntry(TestRows.createRow(revision, (int) (revision % 97)), revision));
                }
            }
        } while (!writer.isDone());
        writer.join();
    }

    @Test
    void rowsOfMoreShapesThanTheIndexCanNumberAreCached() {
        RandomValues values = new RandomValues(1, 0);
        List<PackedGroup> groups = IntStream.range(0, 17)
                .mapToObj(index -> TestRows.createLayout("g" + index))
                .map(layout -> PackedGroup.of(layout, values.generateValues(layout.getFeatures())))
                .toList();
        RowCacheTable table = new RowCacheTable(1 << 20);
        for (int id = 1; id < RowIndex.MAX_SHAPE_INDEX + 100; id++) {
            int mask = id;
            Row row = Row.of(
                    id,
                    IntStream.range(0, 17)
                            .filter(bit -> (mask >> bit & 1) != 0)
                            .mapToObj(groups::get)
                            .toList());
            table.putEntry(id, 0, createEntry(row, id), 0);
            if (id > RowIndex.MAX_SHAPE_INDEX - 100) {
                assertEquivalent(table.findEntries(new long[] {id}, new FeedCoverage(1), 0)[0], createEntry(row, id));
            }
        }
    }

    private static CacheEntry createEntry(Row row, long nanos) {
        return new CacheEntry(row, nanos, CacheEntry.State.TRACKED, CacheEntry.NO_TTL);
    }

    private static void assertEquivalent(CacheEntry actual, CacheEntry expected) {
        assertThat(actual.currentNanos()).isEqualTo(expected.currentNanos());
        if (expected.row() == null) {
            assertThat(actual.row()).isNull();
            return;
        }
        assertThat(actual.row().getRevision()).isEqualTo(expected.row().getRevision());
        assertThat(actual.row().getByteSize()).isEqualTo(expected.row().getByteSize());
        assertThat(actual.row().getLayouts())
                .containsExactlyInAnyOrderElementsOf(expected.row().getLayouts());
        assertThat(actual.row().toValues()).isEqualTo(expected.row().toValues());
    }
}
