package io.trimfan.model.vector;

import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.core.column.PayloadBuilder;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.value.FeatureValue;
import io.trimfan.model.Model;
import io.trimfan.model.testing.ModelFixture;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class UnseenStringCounterTest {
    @Test
    void countsUnseenStringsButNotNulls() throws IOException {
        Model model = ModelFixture.of("category-lists/xgb-polars-town").importModel();
        Feature town = model.getSignature().getFeatures().getFirst();
        List<Map<String, FeatureValue>> rows = new ArrayList<>(List.of(Map.of("town", FeatureValue.NULL)));
        for (String text : List.of("Quito", "quito", "Malmö", "", "longer than every category")) {
            rows.add(Map.of("town", FeatureValue.ofString(town, text)));
        }
        List<Object> counts = new ArrayList<>();

        new UnseenStringCounter(model)
                .countStrings(
                        PayloadBuilder.buildBatch(model.getSignature(), rows),
                        (feature, stringCount, unseenCount) ->
                                counts.addAll(List.of(feature, stringCount, unseenCount)));

        assertThat(counts).containsExactly("town", 5, 3);
    }
}
