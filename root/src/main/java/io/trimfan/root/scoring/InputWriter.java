package io.trimfan.root.scoring;

import com.fasterxml.jackson.core.JsonGenerator;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.column.Column;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.core.row.Row;
import io.trimfan.core.snapshot.FeatureSnapshot;
import io.trimfan.core.value.FeatureValue;
import io.trimfan.core.value.ValueJson;
import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Writes the exact inputs of a request's candidates as the JSON fields that {@code model score} reads. */
public final class InputWriter {
    public static final String ABSENT_KEY = "_absent";
    public static final String DELETED_KEY = "_entity_deleted";

    private final FeatureSnapshot snapshot;
    private final Set<Feature> features;
    private final Map<GroupLayout, List<String>> omittedNamesByLayout = new HashMap<>();

    /** The query of {@code result} must have kept its values. */
    public InputWriter(ScoreResult result, Catalog catalog) {
        snapshot = result.snapshot();
        // A leaf may read features that this root's catalog does not have yet.
        features = new LinkedHashSet<>(catalog.getFeatures());
        result.results()
                .forEach(partition -> features.addAll(partition.signature().getFeatures()));
    }

    public List<String> listFeatureNames() {
        return features.stream().map(Feature::name).toList();
    }

    /** Writes into the open object. */
    public void writeFields(JsonGenerator json, int candidateIndex) throws IOException {
        Map<String, FeatureValue> values = snapshot.toValues(candidateIndex);
        removeOmittedValues(values, snapshot.user().rows()[0]);
        removeOmittedValues(values, snapshot.candidates().rows()[candidateIndex]);
        json.writeFieldName("id");
        ValueJson.writeEntityId(json, snapshot.candidates().ids()[candidateIndex]);
        ValueJson.writeFields(json, features, values);
        // An omitted nullable feature would be read back as null, so the absent ones are listed.
        List<String> absentNames = features.stream()
                .map(Feature::name)
                .filter(name -> !values.containsKey(name))
                .toList();
        if (!absentNames.isEmpty()) {
            json.writeObjectField(ABSENT_KEY, absentNames);
        }
        if (snapshot.candidates().deletedIndexes().get(candidateIndex)) {
            json.writeBooleanField(DELETED_KEY, true);
        }
    }

    /** A feature that its row defines differently is absent, unless it is inline or the row retains its value. */
    private void removeOmittedValues(Map<String, FeatureValue> values, @Nullable Row row) {
        if (row == null) {
            return;
        }
        for (GroupLayout layout : row.getLayouts()) {
            for (String name : omittedNamesByLayout.computeIfAbsent(layout, this::listOmittedNames)) {
                if (!row.retainsValue(layout, layout.indexOf(name))) {
                    values.remove(name);
                }
            }
        }
    }

    private List<String> listOmittedNames(GroupLayout layout) {
        Set<Feature> inlineFeatures =
                snapshot.inline().getColumns().stream().map(Column::getFeature).collect(Collectors.toSet());
        return features.stream()
                .filter(feature -> layout.indexOf(feature.name()) >= 0
                        && layout.indexOf(feature) < 0
                        && !inlineFeatures.contains(feature))
                .map(Feature::name)
                .toList();
    }
}
