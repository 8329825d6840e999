package io.trimfan.model.importer;

import static io.trimfan.core.TrimfanException.invalidArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import io.trimfan.core.Json;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Finds the column of each category list in LightGBM's {@code pandas_categorical} line.
 *
 * <p>The line has one list per column of dtype {@code category}, in column order, but does not name the columns. By
 * default they are the columns that LightGBM treated as categorical. If the lists do not fit those, the search widens
 * to constant columns, and then to numeric ones, which is how LightGBM treats an ordered category. The first search
 * that finds an assignment must find exactly one.
 */
final class PandasCategories {
    private static final Splitter VALUE_SPLITTER =
            Splitter.on(CharMatcher.anyOf("[:]")).omitEmptyStrings();

    private enum ColumnKind {
        CATEGORICAL,
        CONSTANT,
        NUMERIC
    }

    /** {@code maxCode} is the largest training value, or infinite if the values cannot be category codes. */
    private record Column(int index, ColumnKind kind, double maxCode) {}

    private record Document(List<List<JsonNode>> lists) {
        @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
        Document {
            if (lists.contains(null)) {
                throw invalidArgument("a category list is null");
            }
        }
    }

    private PandasCategories() {}

    /** Returns, by column index, the category lists that {@link CategoryLists#requiresEncoding require encoding}. */
    static Map<Integer, List<JsonNode>> assignColumns(String json, LightGbmSection header) {
        List<List<JsonNode>> lists = Json.parse(json.getBytes(UTF_8), Document.class, "pandas_categorical")
                .lists();
        if (lists.stream().noneMatch(CategoryLists::requiresEncoding)) {
            return Map.of();
        }
        List<String> featureInfos = header.getStrings("feature_infos");
        List<Column> allColumns = IntStream.range(0, featureInfos.size())
                .mapToObj(index -> parseColumn(index, featureInfos.get(index)))
                .toList();
        for (ColumnKind widestKind : ColumnKind.values()) {
            List<Column> columns = allColumns.stream()
                    .filter(column -> column.kind().compareTo(widestKind) <= 0)
                    .toList();
            List<Integer> firstMatches = matchGreedily(lists, columns);
            if (firstMatches.size() == lists.size()) {
                List<Integer> lastMatches =
                        matchGreedily(lists.reversed(), columns.reversed()).reversed();
                return collectUniqueMatches(lists, firstMatches, lastMatches);
            }
        }
        throw invalidArgument("the %d lists of pandas_categorical do not fit feature_infos", lists.size());
    }

    // Every assignment lies between the first and the last, so a list's column is certain where those two agree.
    private static Map<Integer, List<JsonNode>> collectUniqueMatches(
            List<List<JsonNode>> lists, List<Integer> firstMatches, List<Integer> lastMatches) {
        Map<Integer, List<JsonNode>> listByColumn = new HashMap<>();
        for (int i = 0; i < lists.size(); i++) {
            if (!CategoryLists.requiresEncoding(lists.get(i))) {
                continue;
            }
            if (!firstMatches.get(i).equals(lastMatches.get(i))) {
                throw invalidArgument(
                        "pandas_categorical is ambiguous: categories %.100s may belong to column %d or %d; train on"
                                + " integer columns named in categorical_feature instead of dtype 'category'",
                        lists.get(i), firstMatches.get(i), lastMatches.get(i));
            }
            listByColumn.put(firstMatches.get(i), lists.get(i));
        }
        return listByColumn;
    }

    private static List<Integer> matchGreedily(List<List<JsonNode>> lists, List<Column> columns) {
        List<Integer> matches = new ArrayList<>();
        for (Column column : columns) {
            if (matches.size() < lists.size()
                    && column.maxCode() < lists.get(matches.size()).size()) {
                matches.add(column.index());
            }
        }
        return matches;
    }

    // A feature_infos entry is "none", "[min:max]", or categories separated by colons, with -1 for missing.
    private static Column parseColumn(int index, String featureInfo) {
        if (featureInfo.equals("none")) {
            return new Column(index, ColumnKind.CONSTANT, -1);
        }
        ColumnKind kind = featureInfo.startsWith("[") ? ColumnKind.NUMERIC : ColumnKind.CATEGORICAL;
        double maxCode = -1;
        for (String token : VALUE_SPLITTER.split(featureInfo)) {
            double value = LightGbmSection.parseDouble(token, "feature_infos value");
            boolean isCode = kind == ColumnKind.CATEGORICAL || (value >= 0 && value == Math.rint(value));
            maxCode = Math.max(maxCode, isCode ? value : Double.POSITIVE_INFINITY);
        }
        return new Column(index, kind, maxCode);
    }
}
