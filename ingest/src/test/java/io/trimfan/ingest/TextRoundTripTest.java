package io.trimfan.ingest;

import static io.trimfan.core.feature.Scope.CANDIDATE;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonGenerator;
import io.trimfan.core.Json;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.catalog.FeatureGroup;
import io.trimfan.core.column.RandomValues;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.testing.FeatureArbitraries;
import io.trimfan.core.value.FeatureValue;
import io.trimfan.core.value.ValueJson;
import java.io.IOException;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;

class TextRoundTripTest {
    @Provide
    Arbitrary<Catalog> generateCatalogs() {
        return FeatureArbitraries.generateCatalogs()
                .filter(catalog -> !catalog.getGroups(CANDIDATE).isEmpty());
    }

    @Property(tries = 40, seed = "1")
    void storedValuesEqualExportedValues(
            @ForAll("generateCatalogs") Catalog catalog, @ForAll long seed, @ForAll boolean isCsv) throws IOException {
        List<FeatureGroup> groups = catalog.getGroups(CANDIDATE);
        List<Feature> features =
                groups.stream().flatMap(group -> group.features().stream()).toList();
        RandomValues random = new RandomValues(seed, 0.3);
        List<Map<String, FeatureValue>> expectedRows = new ArrayList<>();
        StringBuilder jsonLines = new StringBuilder();
        StringBuilder csv = new StringBuilder("id");
        features.forEach(feature -> csv.append(';').append(feature.name()));
        for (int id = 0; id < 20; id++) {
            expectedRows.add(random.generateValues(features));
            jsonLines.append("{\"id\":").append(id);
            csv.append('\n').append(id);
            for (Feature feature : features) {
                String json = formatValue(feature, expectedRows.getLast().get(feature.name()));
                jsonLines.append(",\"%s\":%s".formatted(feature.name(), json));
                csv.append(';').append(json.replace("\"", ""));
            }
            jsonLines.append("}\n");
        }

        try (TestLoad load = new TestLoad()) {
            load.features = catalog.getFeatures();
            load.groupNames = groups.stream().map(FeatureGroup::name).toList();

            assertThat(load.loadText((isCsv ? csv : jsonLines).toString()).error())
                    .isNull();
            for (int id = 0; id < expectedRows.size(); id++) {
                assertThat(load.fetchValues(id)).isEqualTo(expectedRows.get(id));
            }
        }
    }

    private static String formatValue(Feature feature, FeatureValue value) throws IOException {
        StringWriter json = new StringWriter();
        try (JsonGenerator generator = Json.MAPPER.createGenerator(json)) {
            ValueJson.writeValue(generator, feature, value);
        }
        return json.toString();
    }
}
