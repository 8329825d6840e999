package io.trimfan.core.change;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Collections2;
import io.trimfan.core.catalog.FeatureGroup;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.feature.ValueType;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.core.row.GroupWriter;
import io.trimfan.core.row.PackedGroup;
import io.trimfan.core.row.Row;
import io.trimfan.core.row.RowFormat;
import io.trimfan.core.value.FeatureValue;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Updates name the catalog's layout, and a row that omits a retired feature has another. */
class OmittedFeatureUpdateTest {
    private static final long NOW_MILLIS = 1_800_000_000_000L;
    private static final Feature LIVE = Feature.of("live", Scope.USER, ValueType.INT32);
    private static final Feature RETIRED = Feature.of("retired", Scope.USER, ValueType.INT32);
    private static final GroupLayout LAYOUT =
            GroupLayout.of(new FeatureGroup(Scope.USER, Feature.DEFAULT_GROUP, List.of(LIVE, RETIRED)));

    private final Map<Long, GroupLayout> layoutsById = new HashMap<>(Map.of(LAYOUT.getId(), LAYOUT));
    private final ChangeRule rule = new ChangeRule(layoutsById::get);

    @Test
    void newestEventWinsInEveryOrder() {
        List<EntityChange> events =
                List.of(createWrite(1, 10, 5L), createWrite(2, 20, null), createUpdate(3, LIVE, 30));
        for (List<EntityChange> order : Collections2.permutations(events)) {
            Row row = applyChanges(order);

            assertThat(row.toValues().get("live").getLong(0)).isEqualTo(30);
            assertThat(row.getLayout(0).indexOf(LIVE)).isNotNegative();
            assertThat(row.getLayout(0).indexOf(RETIRED)).isNegative();
        }
    }

    @Test
    void updateSuppliesAnOmittedFeature() {
        Row row = applyChanges(List.of(createWrite(1, 10, null), createUpdate(2, RETIRED, 7)));

        assertThat(row.getLayouts()).containsExactly(LAYOUT);
        assertThat(row.toValues().get("retired").getLong(0)).isEqualTo(7);
    }

    @Test
    void olderWriteThatOmitsAFeatureKeepsItsNewerUpdate() {
        Row row = applyChanges(List.of(createWrite(1, 10, 5L), createUpdate(3, RETIRED, 7), createWrite(2, 20, null)));

        assertThat(row.getLayouts()).containsExactly(LAYOUT);
        assertThat(row.toValues().values()).map(value -> value.getLong(0)).containsExactly(20L, 7L);
    }

    private Row applyChanges(List<EntityChange> changes) {
        StoredEntity entity = StoredEntity.ABSENT;
        for (EntityChange change : changes) {
            entity = rule.applyChange(entity, change, NOW_MILLIS + 100).entity();
        }
        return RowFormat.decode(entity.row(), layoutsById::get);
    }

    private EntityChange createWrite(long offsetMillis, long live, Long retired) {
        GroupWriter writer = new GroupWriter(LAYOUT, Set.of("retired"));
        writer.setLong(0, live);
        if (retired != null) {
            writer.setLong(1, retired);
        }
        PackedGroup group = writer.finish();
        layoutsById.put(group.layout().getId(), group.layout());
        return EntityChange.ofWrite(
                Scope.USER, 1, RowFormat.encode(offsetMillis, List.of(group)), NOW_MILLIS + offsetMillis, new long[1]);
    }

    private static EntityChange createUpdate(long offsetMillis, Feature feature, long value) {
        FeatureAssignment assignment =
                new FeatureAssignment(LAYOUT, LAYOUT.indexOf(feature), FeatureValue.ofLongs(feature, value));
        return EntityChange.ofUpdate(Scope.USER, 1, offsetMillis, List.of(assignment), NOW_MILLIS + offsetMillis);
    }
}
