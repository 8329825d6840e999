package io.trimfan.model.importer;

import static io.trimfan.core.TrimfanException.invalidArgument;
import static io.trimfan.core.deployment.ImportOptions.NO_COLUMN;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ImmutableSetMultimap;
import io.trimfan.core.Json;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.deployment.ImportOptions;
import io.trimfan.model.importer.LightGbmColumn.Kind;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The category lists in LightGBM's {@code pandas_categorical} line.
 *
 * <p>The line has one list per column of dtype {@code category}, in column order, but does not name the columns. The
 * only evidence in the file is each column's training range. By default the lists go to the first columns that fit,
 * under the first {@link MatchRule} that finds a column for each. {@link CategoryAssignments} finds the alternatives.
 */
final class PandasCategories {
    /** From the usual case to the unusual ones. LightGBM treats an ordered category as numeric. */
    private enum MatchRule {
        CATEGORICAL_WITH_MOST_CODES,
        CATEGORICAL,
        CATEGORICAL_OR_CONSTANT,
        ANY_KIND;

        boolean acceptsColumn(LightGbmColumn column, List<JsonNode> categories) {
            boolean isCategorical = column.kind() == Kind.CATEGORICAL;
            return column.fitsList(categories)
                    && switch (this) {
                        case CATEGORICAL_WITH_MOST_CODES -> isCategorical && 2 * column.maxCode() >= categories.size();
                        case CATEGORICAL -> isCategorical;
                        case CATEGORICAL_OR_CONSTANT -> column.kind() != Kind.NUMERIC;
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

    private final List<List<JsonNode>> lists;
    private final List<LightGbmColumn> columns;

    PandasCategories(String json, LightGbmSection header) {
        lists = Json.parse(json.getBytes(UTF_8), Document.class, "pandas_categorical")
                .lists();
        columns = lists.isEmpty() ? List.of() : LightGbmColumn.parseColumns(header);
    }

    /** Returns the lists by column index, as the default assigns them. */
    Map<Integer, List<JsonNode>> assignColumns() {
        List<LightGbmColumn> matches = matchGreedily(lists, columns, selectRule());
        if (matches.size() < lists.size()) {
            if (lists.stream().noneMatch(CategoryLists::requiresEncoding)) {
                return Map.of();
            }
            throw invalidArgument("the %d lists of pandas_categorical do not fit feature_infos", lists.size());
        }
        Map<Integer, List<JsonNode>> listByColumn = new HashMap<>();
        for (int i = 0; i < matches.size(); i++) {
            listByColumn.put(matches.get(i).index(), lists.get(i));
        }
        return listByColumn;
    }

    /** Returns the lists by column index. {@code columnNames} has the column of each list. */
    Map<Integer, List<JsonNode>> assignColumns(List<String> columnNames) {
        if (lists.isEmpty() && columnNames.equals(List.of(NO_COLUMN))) {
            return Map.of();
        }
        Numbers.checkLength(columnNames.size(), lists.size(), "--category-columns");
        Map<Integer, List<JsonNode>> listByColumn = new HashMap<>();
        int start = 0;
        for (int i = 0; i < lists.size(); i++) {
            // LightGBM replaces the spaces in a name.
            String name = columnNames.get(i).replace(' ', '_');
            List<JsonNode> categories = lists.get(i);
            if (!name.equals(NO_COLUMN)) {
                LightGbmColumn column = columns.subList(start, columns.size()).stream()
                        .filter(candidate -> candidate.name().equals(name) && candidate.fitsList(categories))
                        .findFirst()
                        .orElseThrow(() -> invalidArgument(
                                "--category-columns has '%.300s' for categories %.100s, expected the name of a column"
                                        + " whose training range fits them, in column order",
                                name, categories));
                listByColumn.put(column.index(), categories);
                start = column.index() + 1;
            }
        }
        return listByColumn;
    }

    /**
     * Returns what the file leaves open about the argument of {@link #assignColumns(List)}, or null if no assignment fits.
     * Any column of small integers may have a list: a category column is numeric if it is ordered or if {@code
     * categorical_feature} omits it, constant if it is rarely set, and need not have every category.
     */
    @Nullable
    Ambiguity findAmbiguity(
            Catalog catalog, Set<Integer> readColumns, Set<Integer> fractionalColumns, boolean storesCodes) {
        CategoryAssignments assignments = new CategoryAssignments(lists, columns, catalog, readColumns, storesCodes);
        List<List<String>> alternatives;
        boolean requiresDecision;
        try {
            alternatives = assignments.listAssignments((_, column) -> !fractionalColumns.contains(column.index()));
            requiresDecision = alternatives.size() > 1;
        } catch (TrimfanException tooManyAssignments) {
            // Verification can still confirm one of the usual assignments.
            MatchRule rule = selectRule();
            alternatives = assignments.listAssignments((index, column) -> rule.acceptsColumn(column, lists.get(index)));
            if (alternatives.isEmpty()) {
                throw tooManyAssignments;
            }
            requiresDecision = true;
        }
        return alternatives.isEmpty() || lists.isEmpty()
                ? null
                : new Ambiguity(
                        "pandas_categorical does not name the training columns of dtype 'category', and several fit",
                        alternatives.stream()
                                .map(ImportOptions::ofCategoryColumns)
                                .toList(),
                        requiresDecision);
    }

    /** Returns every list of strings that each column can have, given the {@code columnNames} that were decided. */
    ImmutableSetMultimap<String, List<String>> getPossibleStringLists(
            Catalog catalog,
            Set<Integer> readColumns,
            Set<Integer> fractionalColumns,
            @Nullable List<String> columnNames) {
        BiPredicate<Integer, LightGbmColumn> isPlausible = (index, column) -> {
            String name = columnNames == null ? NO_COLUMN : columnNames.get(index);
            return name.equals(NO_COLUMN)
                    ? !fractionalColumns.contains(column.index())
                    : column.name().equals(name.replace(' ', '_'));
        };
        CategoryAssignments assignments =
                new CategoryAssignments(lists, columns, catalog, Set.of(), /* storesCodes= */ true);

        BitSet[] typedColumns = assignments.findPossibleColumns(isPlausible);
        // Publication does not check the types of unread columns, so training may have had others.
        columns.stream()
                .filter(column -> !readColumns.contains(column.index()))
                .forEach(column -> assignments.setStringColumn(column.index(), false));
        BitSet[] possibleColumns = assignments.findPossibleColumns(isPlausible);
        for (int i = 0; i < lists.size() && !typedColumns[i].isEmpty(); i++) {
            int lastCode = lists.get(i).size() - 1;
            // A numeric column is most likely a count if another column shows more of the list's codes.
            long bestMaxCode = typedColumns[i].stream()
                    .mapToObj(columns::get)
                    .mapToLong(column -> column.kind() == Kind.CONSTANT ? lastCode : (long) column.maxCode())
                    .max()
                    .orElseThrow();
            for (LightGbmColumn column : columns) {
                if (column.kind() != Kind.CATEGORICAL && column.maxCode() < bestMaxCode) {
                    possibleColumns[i].set(column.index(), typedColumns[i].get(column.index()));
                }
            }
        }
        ImmutableSetMultimap.Builder<String, List<String>> listsByName = ImmutableSetMultimap.builder();
        for (int i = 0; i < lists.size(); i++) {
            if (CategoryLists.hasStrings(lists.get(i))) {
                List<String> strings = CategoryLists.toStrings(lists.get(i));
                possibleColumns[i].stream()
                        .forEach(column -> listsByName.put(columns.get(column).name(), strings));
            }
        }
        return listsByName.build();
    }

    /** Returns each column's list of strings under the usual assignments. */
    ImmutableSetMultimap<String, List<String>> getStringLists() {
        MatchRule rule = selectRule();
        List<LightGbmColumn> firstMatches = matchGreedily(lists, columns, rule);
        if (firstMatches.size() < lists.size()) {
            return ImmutableSetMultimap.of();
        }
        List<LightGbmColumn> lastMatches =
                matchGreedily(lists.reversed(), columns.reversed(), rule).reversed();
        ImmutableSetMultimap.Builder<String, List<String>> listsByName = ImmutableSetMultimap.builder();
        for (int i = 0; i < lists.size(); i++) {
            List<JsonNode> categories = lists.get(i);
            if (CategoryLists.hasStrings(categories)) {
                List<String> strings = CategoryLists.toStrings(categories);
                int start = firstMatches.get(i).index();
                int end = lastMatches.get(i).index() + 1;
                Stream.concat(
                                columns.subList(start, end).stream()
                                        .filter(column -> rule.acceptsColumn(column, categories)),
                                findExactFits(categories, firstMatches, i))
                        .forEach(column -> listsByName.put(column.name(), strings));
            }
        }
        return listsByName.build();
    }

    // If the match lacks the list's last code: the columns of any kind between the adjacent matches that have it.
    private Stream<LightGbmColumn> findExactFits(
            List<JsonNode> categories, List<LightGbmColumn> matches, int listIndex) {
        int lastCode = categories.size() - 1;
        int start = listIndex == 0 ? 0 : matches.get(listIndex - 1).index() + 1;
        int end = listIndex == matches.size() - 1
                ? columns.size()
                : matches.get(listIndex + 1).index();
        return matches.get(listIndex).maxCode() == lastCode
                ? Stream.empty()
                : columns.subList(start, end).stream().filter(column -> column.maxCode() == lastCode);
    }

    private MatchRule selectRule() {
        return Stream.of(MatchRule.values())
                .filter(rule -> matchGreedily(lists, columns, rule).size() == lists.size())
                .findFirst()
                .orElse(MatchRule.ANY_KIND);
    }

    private static List<LightGbmColumn> matchGreedily(
            List<List<JsonNode>> lists, List<LightGbmColumn> columns, MatchRule rule) {
        List<LightGbmColumn> matches = new ArrayList<>();
        for (LightGbmColumn column : columns) {
            if (matches.size() < lists.size() && rule.acceptsColumn(column, lists.get(matches.size()))) {
                matches.add(column);
            }
        }
        return matches;
    }
}
