package io.trimfan.model;

import static io.trimfan.core.TrimfanException.invalidArgument;
import static java.util.stream.Collectors.joining;

import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.feature.Feature;
import java.util.Collection;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The scalar feature, or the element of a vector feature, that a training column stands for. */
public record FeatureElement(Feature feature, int elementIndex) {
    private static final Pattern ELEMENT_NAME = Pattern.compile("(.+)\\.(0|[1-9][0-9]{0,8})");
    private static final Pattern DEFAULT_COLUMN_NAME = Pattern.compile("(f|Column_)\\d+");
    private static final int MAX_REPORTED_NAMES = 20;

    /** Resolves {@code NAME}, or else {@code NAME.INDEX}. Returns null if the catalog has neither feature. */
    public static @Nullable FeatureElement findElement(String columnName, Catalog catalog) {
        Feature scalar = catalog.findFeature(columnName);
        if (scalar != null) {
            if (scalar.list() || scalar.dimension() > 0) {
                throw invalidArgument(
                        "model reads feature '%s' as a scalar, but it is %s", columnName, describeShape(scalar));
            }
            return new FeatureElement(scalar, 0);
        }
        Matcher matcher = ELEMENT_NAME.matcher(columnName);
        Feature vector = matcher.matches() ? catalog.findFeature(matcher.group(1)) : null;
        if (vector == null) {
            return null;
        }
        int elementIndex = Integer.parseInt(matcher.group(2));
        if (elementIndex >= vector.dimension()) {
            throw invalidArgument(
                    "model reads vector element '%s', but feature '%s' is %s",
                    columnName, vector.name(), describeShape(vector));
        }
        return new FeatureElement(vector, elementIndex);
    }

    public static void checkNoneUnknown(Collection<String> unknownNames) {
        if (!unknownNames.isEmpty()) {
            throw invalidArgument(
                    "model reads %d feature(s) missing from the catalog: %s%s%s",
                    unknownNames.size(),
                    unknownNames.stream()
                            .limit(MAX_REPORTED_NAMES)
                            .map("'%.300s'"::formatted)
                            .collect(joining(", ")),
                    unknownNames.size() > MAX_REPORTED_NAMES ? ", ..." : "",
                    unknownNames.stream().allMatch(DEFAULT_COLUMN_NAME.asMatchPredicate())
                            ? "; the model was trained without column names, so train it on a data frame, or give the features these names"
                            : "");
        }
    }

    private static String describeShape(Feature feature) {
        if (feature.list()) {
            return "an ID list, which only the linear format or a whole ONNX input can read";
        }
        return feature.dimension() == 0
                ? "a scalar"
                : "a vector with elements '%1$s.0' to '%1$s.%2$d'".formatted(feature.name(), feature.dimension() - 1);
    }
}
