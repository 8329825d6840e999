package io.trimfan.root.fetch;

import io.trimfan.core.catalog.FeatureGroup;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.feature.ValueType;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.core.row.PackedGroup;
import io.trimfan.core.row.Row;
import io.trimfan.core.value.FeatureValue;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

final class TestRows {
    private static final GroupLayout LAYOUT = createLayout("a");

    private TestRows() {}

    /** Returns a group of one list feature, both called {@code name}. */
    static GroupLayout createLayout(String name) {
        return GroupLayout.of(new FeatureGroup(
                Scope.CANDIDATE,
                name,
                List.of(Feature.of(name, Scope.CANDIDATE, ValueType.INT64)
                        .asList()
                        .withGroup(name))));
    }

    /** Returns a row of group {@code a} with about {@code byteSize} bytes, whose elements all equal the revision. */
    static Row createRow(long revision, int byteSize) {
        long[] elements = new long[byteSize / Long.BYTES];
        Arrays.fill(elements, revision);
        return Row.of(
                revision,
                List.of(PackedGroup.of(
                        LAYOUT,
                        Map.of("a", FeatureValue.ofLongs(LAYOUT.getFeatures().getFirst(), elements)))));
    }
}
