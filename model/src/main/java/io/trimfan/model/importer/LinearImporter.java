package io.trimfan.model.importer;

import static io.trimfan.core.TrimfanException.invalidArgument;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.primitives.ImmutableDoubleArray;
import io.trimfan.core.Json;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.feature.Feature;
import io.trimfan.model.FeatureElement;
import io.trimfan.model.LinearModel;
import io.trimfan.model.OutputLink;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Imports trimfan's own linear format. */
final class LinearImporter {
    private static final ObjectMapper MAPPER = ModelJson.createMapperBuilder().build();

    private record Document(
            String format,
            @JsonSetter(nulls = Nulls.SET) @Nullable Float bias,
            @JsonSetter(nulls = Nulls.SET) @Nullable String link,
            List<TermDocument> terms) {}

    private record TermDocument(
            String feature,
            @JsonSetter(nulls = Nulls.SET) @Nullable Float weight,
            @JsonSetter(nulls = Nulls.SET) @Nullable List<Float> weights,
            @JsonSetter(nulls = Nulls.SET) @Nullable List<Float> bucketWeights,
            @JsonSetter(nulls = Nulls.SET) @Nullable Float nullValue) {}

    /** An omitted key is a Java null here, and an explicit null a {@code NullNode}. */
    @JsonIgnoreProperties(ignoreUnknown = true)
    private record Settings(
            @JsonSetter(nulls = Nulls.SET) @Nullable JsonNode bias,
            @JsonSetter(nulls = Nulls.SET) @Nullable JsonNode link) {}

    private LinearImporter() {}

    /** Refuses a null {@code bias} or {@code link}. Several JSON writers turn NaN into null. */
    static void checkNoNullSettings(byte[] json) {
        Settings settings = Json.parse(MAPPER, json, Settings.class, "linear model");
        if (settings.bias() != null && settings.bias().isNull()) {
            throw invalidArgument("bias is null, expected a number; omit the key for a bias of 0");
        }
        if (settings.link() != null && settings.link().isNull()) {
            throw invalidArgument("link is null, expected 'identity' or 'sigmoid'");
        }
    }

    static LinearModel importModel(byte[] json, Catalog catalog) {
        Document document = Json.parse(MAPPER, json, Document.class, "linear model");
        if (!document.format().equals("linear")) {
            throw invalidArgument("model has format '%.100s', expected 'linear'", document.format());
        }
        SortedMap<Feature, LinearModel.Term> termByFeature = new TreeMap<>(Feature.CANONICAL_ORDER);
        List<String> unknownNames = new ArrayList<>();
        for (TermDocument term : document.terms()) {
            ImmutableDoubleArray weights = readWeights(term);
            if (weights.stream().allMatch(weight -> weight == 0)) {
                continue;
            }
            Feature feature = catalog.findFeature(term.feature());
            if (feature == null) {
                unknownNames.add(term.feature());
            } else if (termByFeature.put(feature, bindTerm(term, weights, feature)) != null) {
                throw invalidArgument("feature '%s' has more than one term", feature.name());
            }
        }
        FeatureElement.checkNoneUnknown(unknownNames);
        return new LinearModel(
                Signature.of(termByFeature.keySet()),
                (float) Numbers.checkFinite(requireNonNullElse(document.bias(), 0f), "bias"),
                List.copyOf(termByFeature.values()),
                parseLink(requireNonNullElse(document.link(), "identity")));
    }

    private static ImmutableDoubleArray readWeights(TermDocument term) {
        List<List<Float>> alternatives = Stream.of(
                        term.weight() == null ? null : List.of(term.weight()), term.weights(), term.bucketWeights())
                .filter(Objects::nonNull)
                .toList();
        if (alternatives.size() != 1 || alternatives.getFirst().isEmpty()) {
            throw invalidArgument(
                    "the term of feature '%.300s' requires exactly one non-empty 'weight', 'weights' or 'bucket_weights'",
                    term.feature());
        }
        String description = "a weight of feature '%.300s'".formatted(term.feature());
        return ImmutableDoubleArray.copyOf(
                alternatives.getFirst().stream().mapToDouble(weight -> Numbers.checkFinite(weight, description)));
    }

    private static LinearModel.Term bindTerm(TermDocument term, ImmutableDoubleArray weights, Feature feature) {
        String name = feature.name();
        if (feature.isString()) {
            throw invalidArgument("feature '%s' is a string, which only a tree model can read", name);
        }
        if (feature.list()) {
            if (term.bucketWeights() == null) {
                throw invalidArgument("feature '%s' is an ID list, so its term requires 'bucket_weights'", name);
            }
        } else if (feature.dimension() == 0) {
            if (term.weight() == null) {
                throw invalidArgument("feature '%s' is a scalar, so its term requires 'weight'", name);
            }
        } else if (term.weights() == null || weights.length() != feature.dimension()) {
            throw invalidArgument(
                    "feature '%s' is a vector, so its term requires 'weights' of length %d, got %d",
                    name, feature.dimension(), weights.length());
        }
        if (feature.nullable() && term.nullValue() == null) {
            throw invalidArgument("feature '%s' is nullable, so its term requires 'null_value'", name);
        }
        float nullValue = requireNonNullElse(term.nullValue(), 0f);
        return new LinearModel.Term(
                weights, (float) Numbers.checkFinite(nullValue, "null_value of feature '%s'".formatted(name)));
    }

    private static OutputLink parseLink(String name) {
        return switch (name) {
            case "identity" -> OutputLink.IDENTITY;
            case "sigmoid" -> OutputLink.SIGMOID;
            default -> throw invalidArgument("model has link '%.100s', expected 'identity' or 'sigmoid'", name);
        };
    }
}
