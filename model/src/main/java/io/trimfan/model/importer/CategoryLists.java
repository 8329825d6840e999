package io.trimfan.model.importer;

import static io.trimfan.core.TrimfanException.invalidArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import io.trimfan.model.tree.InputEncoding;
import java.nio.charset.CharsetEncoder;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Interprets the category list of a data frame column. Both libraries train on codes, which are indexes into that
 * list, and apply the list again when they predict from a data frame.
 *
 * <p>A feature holds the category, as the data frame did. Only a numeric feature with string categories holds the code.
 */
final class CategoryLists {
    private CategoryLists() {}

    static boolean hasStrings(List<JsonNode> categories) {
        return categories.stream().anyMatch(JsonNode::isTextual);
    }

    static List<String> toStrings(List<JsonNode> categories) {
        return categories.stream().map(JsonNode::asText).toList();
    }

    /** Whether a feature's values differ from the codes that the trees test. */
    static boolean requiresEncoding(List<JsonNode> categories) {
        return !hasStrings(categories)
                && IntStream.range(0, categories.size())
                        .anyMatch(code -> categories.get(code).asDouble() != code);
    }

    static InputEncoding.CategoryCodes createEncoding(
            String columnName, List<JsonNode> categories, boolean isZeroMissing) {
        Map<Long, Integer> codeByCategory = new LinkedHashMap<>();
        for (JsonNode category : categories) {
            boolean isInteger =
                    category.isBoolean() || (category.canConvertToExactIntegral() && category.canConvertToLong());
            if (!isInteger || codeByCategory.put(category.asLong(), codeByCategory.size()) != null) {
                throw invalidArgument(
                        "feature '%.300s' has category %.100s, expected distinct int64 or string categories",
                        columnName, category);
            }
        }
        return new InputEncoding.CategoryCodes(removeMissingCode(codeByCategory, isZeroMissing));
    }

    /** Returns the encoding of a string feature. {@code categories} is empty if the file has no list for the column. */
    static InputEncoding.StringCodes createStringEncoding(
            String columnName, List<JsonNode> categories, boolean isZeroMissing) {
        if (!hasStrings(categories)) {
            throw invalidArgument(
                    "feature '%.300s' has type string, but the model has no list of strings for it; train on a column"
                            + " of dtype 'category', with LightGBM or with XGBoost 3.1 or later",
                    columnName);
        }
        CharsetEncoder encoder = UTF_8.newEncoder();
        Map<String, Integer> codeByCategory = new LinkedHashMap<>();
        for (JsonNode category : categories) {
            boolean isString = category.isTextual() && encoder.canEncode(category.textValue());
            if (!isString || codeByCategory.put(category.textValue(), codeByCategory.size()) != null) {
                throw invalidArgument(
                        "feature '%.300s' has category %.100s, expected distinct Unicode strings",
                        columnName, category);
            }
        }
        return new InputEncoding.StringCodes(removeMissingCode(codeByCategory, isZeroMissing));
    }

    // A library that reads 0 as missing applies that to codes, not to categories.
    private static <T> ImmutableMap<T, Integer> removeMissingCode(
            Map<T, Integer> codeByCategory, boolean isZeroMissing) {
        return ImmutableMap.copyOf(Maps.filterValues(codeByCategory, code -> code != 0 || !isZeroMissing));
    }
}
