package io.trimfan.core.feature;

import static io.trimfan.core.TrimfanException.invalidArgument;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.google.common.base.CharMatcher;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * The immutable definition of one feature. Names are unique across scopes.
 *
 * @param dimension the length of a fixed-length vector, or 0 for a scalar, list or string
 * @param list whether the value is a variable-length list of {@code int64} IDs
 * @param nullable whether the whole value may be null; single elements never are
 */
public record Feature(
        String name,
        Scope scope,
        ValueType type,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) int dimension,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean list,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean nullable,
        String group) {
    public static final String DEFAULT_GROUP = "default";
    public static final int MAX_NAME_LENGTH = 256;
    public static final int MAX_DIMENSION = 16_384;
    public static final int MAX_LIST_LENGTH = 65_536;
    public static final int MAX_STRING_SIZE = 65_536;

    /** The order of features in groups, signatures and payloads. */
    public static final Comparator<Feature> CANONICAL_ORDER =
            Comparator.comparing(Feature::scope).thenComparing(Feature::group).thenComparing(Feature::name);

    public Feature {
        checkName("feature name", name);
        checkName("group name", group);
        // Projection compares names in every request. Equal references compare without reading the characters.
        name = name.intern();
        group = group.intern();
        if (name.equals("id")) {
            throw invalidArgument("feature name 'id' is reserved for the entity ID of a row");
        }
        if (dimension < 0 || dimension > MAX_DIMENSION) {
            throw invalidArgument("feature '%s' has dimension=%d, expected 1 to %d", name, dimension, MAX_DIMENSION);
        }
        if (list && (type != ValueType.INT64 || dimension != 0)) {
            throw invalidArgument("feature '%s' is a list, which requires type int64 and no dimension", name);
        }
        if (type == ValueType.STRING && dimension != 0) {
            throw invalidArgument(
                    "feature '%s' has type string and dimension=%d, expected no dimension", name, dimension);
        }
    }

    /** Returns a non-nullable scalar in the default group. */
    public static Feature of(String name, Scope scope, ValueType type) {
        return new Feature(name, scope, type, 0, false, false, DEFAULT_GROUP);
    }

    @JsonCreator
    static Feature fromJson(
            @JsonProperty("name") @Nullable String name,
            @JsonProperty("scope") @Nullable Scope scope,
            @JsonProperty("type") @Nullable ValueType type,
            @JsonProperty("dimension") int dimension,
            @JsonProperty("list") boolean list,
            @JsonProperty("nullable") boolean nullable,
            @JsonProperty("group") @Nullable String group) {
        if (name == null || scope == null || type == null) {
            throw invalidArgument(
                    "a feature requires name, scope and type, got name=%s scope=%s type=%s", name, scope, type);
        }
        return new Feature(name, scope, type, dimension, list, nullable, requireNonNullElse(group, DEFAULT_GROUP));
    }

    public Feature withDimension(int newDimension) {
        return new Feature(name, scope, type, newDimension, list, nullable, group);
    }

    public Feature withGroup(String newGroup) {
        return new Feature(name, scope, type, dimension, list, nullable, newGroup);
    }

    public Feature asList() {
        return new Feature(name, scope, type, dimension, true, nullable, group);
    }

    public Feature asNullable() {
        return new Feature(name, scope, type, dimension, list, true, group);
    }

    /** Returns the number of elements in a value of fixed length: 1 for a scalar. */
    @JsonIgnore
    public int getElementCount() {
        return Math.max(dimension, 1);
    }

    /** Whether a value is one number: not a vector, a list or a string. */
    @JsonIgnore
    public boolean isScalar() {
        return dimension == 0 && !isVariableLength();
    }

    @JsonIgnore
    public boolean isString() {
        return type == ValueType.STRING;
    }

    /** Whether each value is stored with an int32 length: the IDs of a list, or the UTF-8 bytes of a string. */
    @JsonIgnore
    public boolean isVariableLength() {
        return list || isString();
    }

    /** Returns the largest number of elements in a variable-length value. */
    @JsonIgnore
    public int getMaxLength() {
        return list ? MAX_LIST_LENGTH : MAX_STRING_SIZE;
    }

    /** Returns the size in bytes of a non-null value of fixed length. */
    @JsonIgnore
    public int getValueSize() {
        return getElementCount() * type.getByteWidth();
    }

    private static void checkName(String description, String name) {
        if (name.isEmpty()
                || name.length() > MAX_NAME_LENGTH
                || CharMatcher.javaIsoControl().matchesAnyOf(name)) {
            throw invalidArgument(
                    "%s '%.300s' must have 1 to %d characters and no control characters",
                    description, name, MAX_NAME_LENGTH);
        }
    }
}
