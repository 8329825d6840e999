package io.trimfan.core.catalog;

import static io.trimfan.core.TrimfanException.invalidArgument;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.TokenBuffer;
import io.trimfan.core.Json;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.value.FeatureValue;
import io.trimfan.core.value.ValueJson;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The value of a group for every entity that, by the store's own answer, lacks the group. It never replaces a failed
 * fetch. A nullable feature that is omitted from {@code values} is null.
 */
public record ColdStartRow(FeatureGroup group, Map<String, FeatureValue> values) {
    record Document(
            @Nullable Scope scope,
            @Nullable String group,
            @Nullable ObjectNode values) {}

    public ColdStartRow {
        if (!group.scope().isStored()) {
            throw invalidArgument("a cold-start row has scope=%s, expected user or candidate", group.scope());
        }
        Map<String, FeatureValue> allValues = new HashMap<>();
        for (Feature feature : group.features()) {
            if (!feature.nullable() && !values.containsKey(feature.name())) {
                throw invalidArgument(
                        "cold-start row of %s group '%s' lacks the non-nullable feature '%s'",
                        group.scope(), group.name(), feature.name());
            }
            FeatureValue value = values.getOrDefault(feature.name(), FeatureValue.NULL);
            value.checkAssignableTo(feature);
            allValues.put(feature.name(), value);
        }
        values = Map.copyOf(allValues);
    }

    static ColdStartRow parse(@Nullable Document document, Catalog catalog) {
        if (document == null || document.scope() == null || document.values() == null) {
            throw invalidArgument("a cold-start row requires the keys 'scope' and 'values'");
        }
        String groupName = document.group() == null ? Feature.DEFAULT_GROUP : document.group();
        FeatureGroup group = catalog.findGroup(document.scope(), groupName);
        if (group == null) {
            throw invalidArgument("cold-start row names the unknown %s group '%.300s'", document.scope(), groupName);
        }
        Map<String, FeatureValue> values = new HashMap<>();
        try (JsonParser parser = document.values().traverse()) {
            parser.nextToken();
            for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
                Feature feature = catalog.findFeature(name);
                if (feature == null
                        || feature.scope() != group.scope()
                        || !feature.group().equals(groupName)) {
                    throw invalidArgument(
                            "cold-start row has feature '%.300s', which is not in %s group '%s'",
                            name, group.scope(), groupName);
                }
                parser.nextToken();
                values.put(name, ValueJson.readValue(parser, feature));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return new ColdStartRow(group, values);
    }

    Document toDocument() {
        try (TokenBuffer tokens = new TokenBuffer(Json.MAPPER, false)) {
            tokens.writeStartObject();
            ValueJson.writeFields(tokens, group.features(), values);
            tokens.writeEndObject();
            return new Document(
                    group.scope(), group.name(), Json.parse(Json.toBytes(tokens), ObjectNode.class, "values"));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
