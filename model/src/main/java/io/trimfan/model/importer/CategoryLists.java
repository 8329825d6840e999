package io.trimfan.model.importer;

import static io.trimfan.core.TrimfanException.invalidArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.DecimalNode;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.deployment.ImportOptions;
import io.trimfan.core.deployment.ImportOptions.StoredCategories;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.value.NullTexts;
import io.trimfan.model.tree.InputEncoding;
import java.math.BigDecimal;
import java.nio.charset.CharsetEncoder;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Interprets the category list of a data frame column. Both libraries train on codes, which are indexes into that
 * list, and apply the list again when they predict from a data frame.
 *
 * <p>A feature holds the category, as the data frame did. A numeric feature with string categories holds the code,
 * unless the strings are numbers. Then it could hold either, and {@link StoredCategories} decides.
 */
final class CategoryLists {
    private static final Pattern NUMBER = Pattern.compile("[-+]?\\d{1,30}(\\.\\d{1,30})?");

    /** Every text that a numeric or bool feature accepts. */
    private static final Pattern CONVERTIBLE_TEXT =
            Pattern.compile("(?i)true|false|[-+]?(\\d++\\.?\\d*+|\\.\\d++)(e[-+]?\\d++)?");

    private CategoryLists() {}

    static boolean hasStrings(List<JsonNode> categories) {
        return categories.stream().anyMatch(JsonNode::isTextual);
    }

    static List<String> toStrings(List<JsonNode> categories) {
        return categories.stream().map(JsonNode::asText).toList();
    }

    static List<Long> toLongs(List<JsonNode> categories) {
        return categories.stream().map(JsonNode::asLong).toList();
    }

    /** Whether a string is a number other than its code, so that a stored number has two readings. */
    static boolean hasNumberTexts(List<JsonNode> categories) {
        return IntStream.range(0, categories.size()).anyMatch(code -> {
            BigDecimal number = parseNumberText(categories.get(code));
            return number != null && number.compareTo(BigDecimal.valueOf(code)) != 0;
        });
    }

    static @Nullable BigDecimal parseNumberText(JsonNode category) {
        String text = category.isTextual() ? category.textValue().strip() : "";
        return NUMBER.matcher(text).matches() ? new BigDecimal(text) : null;
    }

    /**
     * Whether a string is stored as a number other than its code, but is no plain decimal, such as "True" or ".5". {@link
     * StoredCategories#VALUES} skips these, which published versions rely on.
     */
    static boolean hasUnmappedTexts(List<JsonNode> categories) {
        return IntStream.range(0, categories.size()).anyMatch(code -> {
            JsonNode category = categories.get(code);
            String text = category.asText().strip();
            return category.isTextual()
                    && parseNumberText(category) == null
                    && CONVERTIBLE_TEXT.matcher(text).matches()
                    && !(code < 2 && text.equalsIgnoreCase(Boolean.toString(code == 1)));
        });
    }

    /** Whether the strings look like a numeric column, and a nullable feature stores one of them, such as "None", as null. */
    static boolean hasNullTexts(List<JsonNode> categories) {
        List<String> texts = categories.stream()
                .filter(JsonNode::isTextual)
                .map(category -> category.textValue().strip())
                .toList();
        return texts.stream().anyMatch(NullTexts::isNullNumber)
                && texts.stream().anyMatch(CONVERTIBLE_TEXT.asMatchPredicate());
    }

    /** Returns the ambiguity of a column that the trees read, if its feature is numeric and its list has number texts. */
    static Optional<Ambiguity> findNumberTextAmbiguity(
            String columnName, List<JsonNode> categories, Catalog catalog, ImportOptions options) {
        if (options.storedCategories() == StoredCategories.CODES || isStringColumn(columnName, catalog)) {
            return Optional.empty();
        }
        Feature feature = catalog.findFeature(columnName);
        if (hasUnmappedTexts(categories) || (feature != null && feature.nullable() && hasNullTexts(categories))) {
            String description =
                    ("feature '%.300s' is not a string and its categories are the strings %.100s, so a stored category"
                                    + " would be mistaken for an index into that list, or for null. Store them in a string feature")
                            .formatted(columnName, categories);
            if (options.storedCategories() == StoredCategories.VALUES) {
                throw invalidArgument("--stored-categories=values does not apply: %s", description);
            }
            return Optional.of(new Ambiguity(
                    description + ", or confirm that the feature holds codes",
                    List.of(ImportOptions.of(StoredCategories.CODES))));
        }
        if (options.storedCategories() != null || !hasNumberTexts(categories)) {
            return Optional.empty();
        }
        return Optional.of(new Ambiguity(
                ("feature '%.300s' is numeric and its categories are the strings %.100s, so a stored number could be a"
                                + " category or an index into that list")
                        .formatted(columnName, categories),
                List.of(ImportOptions.of(StoredCategories.VALUES), ImportOptions.of(StoredCategories.CODES))));
    }

    /** Returns the ambiguity with the fewest alternatives, because one option applies to all columns. */
    static Optional<Ambiguity> selectStrictest(Stream<Ambiguity> ambiguities) {
        return ambiguities.min(
                Comparator.comparingInt(ambiguity -> ambiguity.alternatives().size()));
    }

    static boolean isStringColumn(String columnName, Catalog catalog) {
        Feature feature = catalog.findFeature(columnName);
        return feature != null && feature.isString();
    }

    /** Returns the encoding of a numeric feature, or null if the feature holds the codes. */
    static @Nullable InputEncoding findNumericEncoding(
            String columnName, List<JsonNode> categories, ImportOptions options, boolean isZeroMissing) {
        boolean holdsCategories = requiresEncoding(categories)
                || (options.storedCategories() == StoredCategories.VALUES && hasNumberTexts(categories));
        return holdsCategories ? createEncoding(columnName, categories, isZeroMissing) : null;
    }

    /** Whether a feature's values differ from the codes that the trees test. */
    static boolean requiresEncoding(List<JsonNode> categories) {
        return !hasStrings(categories)
                && IntStream.range(0, categories.size())
                        .anyMatch(code -> categories.get(code).asDouble() != code);
    }

    private static InputEncoding.CategoryCodes createEncoding(
            String columnName, List<JsonNode> categories, boolean isZeroMissing) {
        Map<Long, Integer> codeByCategory = new LinkedHashMap<>();
        for (int code = 0; code < categories.size(); code++) {
            BigDecimal number = parseNumberText(categories.get(code));
            JsonNode category = number == null ? categories.get(code) : DecimalNode.valueOf(number);
            if (category.isTextual()) {
                continue; // No number selects a category such as "other".
            }
            boolean isInteger =
                    category.isBoolean() || (category.canConvertToExactIntegral() && category.canConvertToLong());
            if (!isInteger || codeByCategory.put(category.asLong(), code) != null) {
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
