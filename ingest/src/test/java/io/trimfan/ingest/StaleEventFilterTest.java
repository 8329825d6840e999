package io.trimfan.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.core.catalog.FeatureGroup;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.feature.ValueType;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.core.value.FeatureValue;
import io.trimfan.store.EntityUpdate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class StaleEventFilterTest {
    private static final Feature AGE = TestLoad.AGE.withGroup("first");
    private static final Feature LIKES =
            Feature.of("likes", Scope.CANDIDATE, ValueType.INT8).withGroup("second");

    @Test
    @ExpectedToFail("K502: the filter cannot know that the store will skip the newer update")
    void olderUpdateStaysIfTheNewerOneMayBeSkipped() {
        InputEvent newer = new InputEvent(createUpdate(AGE, LIKES), 900_000);
        InputEvent older = new InputEvent(createUpdate(AGE), 100_000);
        try (StaleEventFilter filter = new StaleEventFilter()) {
            assertThat(filter.removeStaleValues(List.of(newer, older))).contains(older.event());
        }
    }

    private static EntityUpdate createUpdate(Feature... features) {
        Map<GroupLayout, Map<String, FeatureValue>> valuesByGroup = new HashMap<>();
        for (Feature feature : features) {
            valuesByGroup.put(
                    GroupLayout.of(new FeatureGroup(feature.scope(), feature.group(), List.of(feature))),
                    Map.of(feature.name(), FeatureValue.ofLongs(feature, 1)));
        }
        return new EntityUpdate(1, valuesByGroup, 1000);
    }
}
