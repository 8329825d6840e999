package io.trimfan.root.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.core.catalog.Feature;
import io.trimfan.core.catalog.FeatureGroup;
import io.trimfan.core.catalog.Scope;
import io.trimfan.core.catalog.ValueType;
import io.trimfan.core.column.RandomValues;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.core.row.PackedGroup;
import io.trimfan.core.row.Row;
import io.trimfan.core.value.FeatureValue;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class RowTableTest {
    private static final List<GroupLayout> LAYOUTS = Stream.of("a", "b")
            .map(name -> GroupLayout.of(new FeatureGroup(
                    Scope.CANDIDATE,
                    name,
                    List.of(Feature.of(name, Scope.CANDIDATE, ValueType.INT64)
                            .asList()
                            .withGroup(name)))))
            .toList();

    @Property(tries = 20, seed = "1")
    void entryIsEitherEvictedOrTheLatest(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        RandomValues values = new RandomValues(seed, 0);
        RowTable table = new RowTable(64 << 10);
        Map<List<Object>, RowTable.Entry> expectedEntries = new HashMap<>();
        int hitCount = 0;
        for (int step = 0; step < 20_000; step++) {
            Scope scope = random.nextBoolean() ? Scope.USER : Scope.CANDIDATE;
            long id = random.nextLong(1 << random.nextInt(1, 12)) << 40;
            RowTable.Entry expected = expectedEntries.get(List.of(scope, id));
            RowTable.Entry actual = table.findEntries(scope, new long[] {id})[0];
            if (actual != null) {
                hitCount++;
                assertThat(describeEntry(actual)).isEqualTo(describeEntry(expected));
            }
            if (random.nextInt(10) == 0) {
                table.removeEntry(scope, id);
                expectedEntries.remove(List.of(scope, id));
            } else if (actual == null || random.nextBoolean()) {
                List<PackedGroup> groups = LAYOUTS.stream()
                        .filter(_ -> random.nextBoolean())
                        .map(layout -> PackedGroup.of(layout, values.generateValues(layout.getFeatures())))
                        .toList();
                RowTable.Entry entry = new RowTable.Entry(groups.isEmpty() ? null : Row.of(step, groups), step);
                table.putEntry(scope, id, entry);
                expectedEntries.put(List.of(scope, id), entry);
            }
        }
        assertThat(hitCount).isBetween(8_000, 18_000);
    }

    @Test
    void scanDoesNotDisplaceRowsThatWereUsedTwice() {
        RowTable table = new RowTable(1 << 20);
        RowTable.Entry entry = new RowTable.Entry(
                Row.of(
                        1,
                        List.of(PackedGroup.of(
                                LAYOUTS.getFirst(),
                                Map.of(
                                        "a",
                                        FeatureValue.ofLongs(
                                                LAYOUTS.getFirst().getFeatures().getFirst(), new long[128]))))),
                0);
        long[] hotIds = LongStream.range(0, 100).toArray();
        LongStream.range(1_000, 3_000).forEach(id -> table.putEntry(Scope.CANDIDATE, id, entry));
        Stream.of(hotIds, hotIds)
                .flatMapToLong(Arrays::stream)
                .forEach(id -> table.putEntry(Scope.CANDIDATE, id, entry));
        LongStream.range(3_000, 100_000).forEach(id -> table.putEntry(Scope.CANDIDATE, id, entry));

        assertThat(table.findEntries(Scope.CANDIDATE, hotIds)).doesNotContainNull();
    }

    private static List<Object> describeEntry(RowTable.Entry entry) {
        return entry.row() == null
                ? List.of(entry.fetchedNanos())
                : List.of(
                        entry.fetchedNanos(),
                        entry.row().getRevision(),
                        entry.row().toValues());
    }
}
