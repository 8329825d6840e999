package io.trimfan.microbench.store;

import io.trimfan.core.catalog.FeatureGroup;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.feature.ValueType;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.core.row.PackedGroup;
import io.trimfan.core.row.Row;
import io.trimfan.core.value.FeatureValue;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;

/** Candidates for measurements in which only the size and the popularity of a row matter. */
final class SyntheticRows {
    static final String GROUP = "post";

    private static final Feature FEATURE =
            Feature.of("ids", Scope.CANDIDATE, ValueType.INT64).asList().withGroup(GROUP);
    private static final GroupLayout LAYOUT =
            GroupLayout.of(new FeatureGroup(Scope.CANDIDATE, GROUP, List.of(FEATURE)));

    private SyntheticRows() {}

    static Row createRow(int byteSize) {
        return Row.of(1, createGroups(byteSize));
    }

    static List<PackedGroup> createGroups(int byteSize) {
        FeatureValue value = FeatureValue.ofLongs(FEATURE, new long[byteSize / Long.BYTES]);
        return List.of(PackedGroup.of(LAYOUT, Map.of(FEATURE.name(), value)));
    }

    /** Returns an ID below {@code postCount}, with a probability of about {@code 1 / (id + 1)}. */
    static long drawZipfId(RandomGenerator random, int postCount) {
        return (long) Math.pow(postCount + 1, random.nextDouble()) - 1;
    }

    static long[] drawZipfIds(RandomGenerator random, int postCount, int distinctCount) {
        return LongStream.generate(() -> drawZipfId(random, postCount))
                .distinct()
                .limit(distinctCount)
                .toArray();
    }
}
