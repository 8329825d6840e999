package io.trimfan.bench.workload;

import static io.trimfan.bench.workload.Ranges.checkAtLeast;
import static io.trimfan.bench.workload.Ranges.checkRange;
import static io.trimfan.core.TrimfanException.invalidArgument;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.feature.ValueType;
import org.jspecify.annotations.Nullable;

/**
 * {@code count} features of one shape.
 *
 * @param dimension the length of a vector, or 0
 * @param meanListLength set for ID lists only
 * @param nullFraction set for nullable features only
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record FeatureFamily(
        @JsonSetter(nulls = Nulls.FAIL) Scope scope,
        @JsonSetter(nulls = Nulls.FAIL) ValueType type,
        int count,
        int dimension,
        @Nullable Double meanListLength,
        @Nullable Double nullFraction) {

    public FeatureFamily {
        if (type == ValueType.STRING) {
            throw invalidArgument("type=string cannot be generated, expected one of %s", ValueType.NUMERIC_TYPES);
        }
        checkAtLeast("count", count, 1);
        checkRange("dimension", dimension, 0, Feature.MAX_DIMENSION);
        if (meanListLength != null) {
            checkRange("mean_list_length", meanListLength, 0, Feature.MAX_LIST_LENGTH);
            if (type != ValueType.INT64 || dimension != 0) {
                throw invalidArgument(
                        "mean_list_length requires type int64 and no dimension, got type=%s dimension=%d",
                        type, dimension);
            }
        }
        if (nullFraction != null) {
            checkRange("null_fraction", nullFraction, 0, 1);
        }
    }
}
