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
import java.util.stream.Stream;

/**
 * Finds the column of each category list in LightGBM's {@code pandas_categorical} line.
 *
 * <p>The line has one list per column of dtype {@code category}, in column order, but does not name the columns. The
 * only evidence is each column's training range in {@code feature_infos}. The first {@link MatchRule} under which all
 * lists find a column decides, and the model is refused if that leaves doubt.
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
    private record Column(int index, ColumnKind kind, double maxCode) {
        boolean reachesLastCode(List<JsonNode> categories) {
            return maxCode == categories.size() - 1;
        }
    }

    /** From the usual case to the unusual ones. LightGBM treats an ordered category as numeric. */
    private enum MatchRule {
        CATEGORICAL_WITH_MOST_CODES,
        CATEGORICAL,
        CATEGORICAL_OR_CONSTANT,
        ANY_KIND;

        boolean acceptsColumn(Column column, int categoryCount) {
            boolean isCategorical = column.kind() == ColumnKind.CATEGORICAL;
            return column.maxCode() < categoryCount
                    && switch (this) {
                        case CATEGORICAL_WITH_MOST_CODES -> isCategorical && 2 * column.maxCode() >= categoryCount;
                        case CATEGORICAL -> isCategorical;
                        case CATEGORICAL_OR_CONSTANT -> column.kind() != ColumnKind.NUMERIC;
                        case ANY_KIND -> true;
                    };
        }
    }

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
        List<Column> columns = IntStream.range(0, featureInfos.size())
                .mapToObj(index -> parseColumn(index, featureInfos.get(index)))
                .toList();
        for (MatchRule rule : MatchRule.values()) {
            List<Column> matches = matchGreedily(lists, columns, rule);
            if (matches.size() < lists.size()) {
                continue;
            }
            // Every assignment lies between the first and the last, so a column is unique where those two agree.
            List<Column> lastMatches =
                    matchGreedily(lists.reversed(), columns.reversed(), rule).reversed();
            Map<Integer, List<JsonNode>> listByColumn = new HashMap<>();
            for (int i = 0; i < lists.size(); i++) {
                List<JsonNode> categories = lists.get(i);
                if (CategoryLists.requiresEncoding(categories)) {
                    checkSameColumn(categories, matches.get(i), lastMatches.get(i));
                    checkSameColumn(categories, matches.get(i), findBestFit(categories, columns, matches, i));
                    listByColumn.put(matches.get(i).index(), categories);
                }
            }
            return listByColumn;
        }
        throw invalidArgument("the %d lists of pandas_categorical do not fit feature_infos", lists.size());
    }

    private static List<Column> matchGreedily(List<List<JsonNode>> lists, List<Column> columns, MatchRule rule) {
        List<Column> matches = new ArrayList<>();
        for (Column column : columns) {
            if (matches.size() < lists.size()
                    && rule.acceptsColumn(column, lists.get(matches.size()).size())) {
                matches.add(column);
            }
        }
        return matches;
    }

    // Prefers a column of any kind between the adjacent matches, if it has the list's exact range and the match does
    // not.
    private static Column findBestFit(
            List<JsonNode> categories, List<Column> columns, List<Column> matches, int listIndex) {
        int start = listIndex == 0 ? 0 : matches.get(listIndex - 1).index() + 1;
        int end = listIndex == matches.size() - 1
                ? columns.size()
                : matches.get(listIndex + 1).index();
        Column match = matches.get(listIndex);
        return Stream.concat(Stream.of(match), columns.subList(start, end).stream())
                .filter(column -> column.reachesLastCode(categories))
                .findFirst()
                .orElse(match);
    }

    private static void checkSameColumn(List<JsonNode> categories, Column match, Column alternative) {
        if (!match.equals(alternative)) {
            throw invalidArgument(
                    "pandas_categorical is ambiguous: categories %.100s may belong to column %d or %d; train on"
                            + " integer columns named in categorical_feature instead of dtype 'category'",
                    categories, match.index(), alternative.index());
        }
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
