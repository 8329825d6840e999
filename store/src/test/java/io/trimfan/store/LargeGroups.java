package io.trimfan.store;

import static io.trimfan.core.feature.Scope.CANDIDATE;

import io.trimfan.core.catalog.FeatureGroup;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.ValueType;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.core.row.PackedGroup;
import io.trimfan.core.value.FeatureValue;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Candidate groups of 32 nullable lists of 512 KiB each, which together exceed the limit of a group. */
public final class LargeGroups {
    private static final int LIST_COUNT = 32;
    private static final long[] ELEMENTS = LongStream.range(0, 65_536).toArray();

    private LargeGroups() {}

    /** Returns a group in which the first {@code filledListCount} lists have a value. */
    public static PackedGroup createGroup(String groupName, int filledListCount) {
        GroupLayout layout = createLayout(groupName);
        return PackedGroup.of(layout, createValues(layout.getFeatures().subList(0, filledListCount)));
    }

    /** Returns an update that gives the group's last list a value. */
    public static EntityUpdate createUpdate(long id, String groupName, long eventTimeMillis) {
        GroupLayout layout = createLayout(groupName);
        return new EntityUpdate(
                id, Map.of(layout, createValues(List.of(layout.getFeatures().getLast()))), eventTimeMillis);
    }

    private static GroupLayout createLayout(String groupName) {
        return GroupLayout.of(new FeatureGroup(
                CANDIDATE,
                groupName,
                IntStream.range(0, LIST_COUNT)
                        .mapToObj(index -> Feature.of(groupName + "_" + index, CANDIDATE, ValueType.INT64)
                                .asList()
                                .asNullable()
                                .withGroup(groupName))
                        .toList()));
    }

    private static Map<String, FeatureValue> createValues(List<Feature> features) {
        Map<String, FeatureValue> values = new HashMap<>();
        features.forEach(feature -> values.put(feature.name(), FeatureValue.ofLongs(feature, ELEMENTS)));
        return values;
    }
}
