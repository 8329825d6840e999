package io.trimfan.core.row;

import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.core.catalog.FeatureGroup;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.feature.ValueType;
import io.trimfan.core.value.FeatureValue;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class GroupTrimmerTest {
    @Test
    void outputCapacityDoesNotDependOnSlabSize() {
        Feature feature = Feature.of("like_count", Scope.CANDIDATE, ValueType.INT32);
        GroupLayout layout = GroupLayout.of(new FeatureGroup(feature.scope(), feature.group(), List.of(feature)));
        Row row = Row.of(
                1, List.of(PackedGroup.of(layout, Map.of(feature.name(), FeatureValue.ofLongs(feature, new long[] {7
                })))));
        byte[] slab = new byte[1 << 20];
        row.copyTo(slab, 0);

        assertThat(GroupTrimmer.getOutputCapacity(slab, row.getGroupOffset(0)))
                .isEqualTo(GroupTrimmer.getOutputCapacity(row.getBytes(), row.getGroupOffset(0)));
    }
}
