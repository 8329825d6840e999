package io.trimfan.model.importer;

import static io.trimfan.core.deployment.ImportOptions.NO_COLUMN;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ImmutableList;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.ValueType;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Enumerates the ways to assign LightGBM's category lists to its columns in order. The catalog is evidence too: a string
 * feature has a list of strings, and a bool has no categories but 0 and 1.
 *
 * <p>A list of strings does not affect a feature that holds codes, and no list affects a column that no tree reads.
 * Assignments that differ only there count as one, so the usual model has one although its file allows many.
 */
final class CategoryAssignments {
    /** Verification imports the model once per assignment. */
    static final int MAX_ASSIGNMENT_COUNT = 64;

    private static final long MAX_PAIR_COUNT = 100_000_000;

    private enum ListKind {
        STRINGS,
        NUMBER_TEXTS,
        CODES,
        BOOLEANS,
        NUMBERS
    }

    private final List<List<JsonNode>> lists;
    private final List<ListKind> listKinds;
    private final List<LightGbmColumn> columns;
    private final Set<Integer> readColumns;
    private final BitSet stringColumns = new BitSet();
    private final BitSet boolColumns = new BitSet();

    CategoryAssignments(
            List<List<JsonNode>> lists,
            List<LightGbmColumn> columns,
            Catalog catalog,
            Set<Integer> readColumns,
            boolean storesCodes) {
        if ((long) lists.size() * columns.size() > MAX_PAIR_COUNT) {
            throw createTooManyError();
        }
        this.lists = lists;
        this.columns = columns;
        this.readColumns = readColumns;
        listKinds = lists.stream().map(list -> classifyList(list, storesCodes)).toList();
        for (LightGbmColumn column : columns) {
            Feature feature = catalog.findFeature(column.name());
            stringColumns.set(column.index(), feature != null && feature.type() == ValueType.STRING);
            boolColumns.set(column.index(), feature != null && feature.type() == ValueType.BOOL);
        }
    }

    /** Overrides the catalog's type of a column. */
    void setStringColumn(int columnIndex, boolean isString) {
        stringColumns.set(columnIndex, isString);
    }

    /** Returns, per assignment, the name of each list's column or {@code NO_COLUMN}. */
    List<List<String>> listAssignments(BiPredicate<Integer, LightGbmColumn> isPlausible) {
        BitSet[] candidates = findCandidates(isPlausible);
        // Each distinct prefix of an assignment, with the columns that its last list can be in.
        Map<List<String>, BitSet> prefixes = Map.of(List.of(), new BitSet());
        for (int listIndex = 0; listIndex < lists.size(); listIndex++) {
            Map<List<String>, BitSet> extendedPrefixes = new LinkedHashMap<>();
            for (Map.Entry<List<String>, BitSet> prefix : prefixes.entrySet()) {
                Map<String, BitSet> columnsByName = new LinkedHashMap<>();
                BitSet successors = findSuccessors(listIndex == 0 ? null : prefix.getValue());
                successors.and(candidates[listIndex]);
                for (int column : successors.stream().toArray()) {
                    String name = affectsScores(listIndex, column)
                            ? columns.get(column).name()
                            : NO_COLUMN;
                    columnsByName.computeIfAbsent(name, _ -> new BitSet()).set(column);
                }
                columnsByName.forEach((name, lastColumns) -> extendedPrefixes.put(
                        ImmutableList.<String>builder()
                                .addAll(prefix.getKey())
                                .add(name)
                                .build(),
                        lastColumns));
                if (extendedPrefixes.size() > MAX_ASSIGNMENT_COUNT) {
                    throw createTooManyError();
                }
            }
            prefixes = extendedPrefixes;
        }
        return List.copyOf(prefixes.keySet());
    }

    /** Returns, per list, the indexes of the columns that have it in some assignment. */
    BitSet[] findPossibleColumns(BiPredicate<Integer, LightGbmColumn> isPlausible) {
        BitSet[] candidates = findCandidates(isPlausible);
        for (int listIndex = 0; listIndex < lists.size(); listIndex++) {
            candidates[listIndex].and(findSuccessors(listIndex == 0 ? null : candidates[listIndex - 1]));
        }
        return candidates;
    }

    /** Returns, per list, the columns that accept it and that leave a valid assignment for the later lists. */
    private BitSet[] findCandidates(BiPredicate<Integer, LightGbmColumn> isPlausible) {
        BitSet[] candidates = new BitSet[lists.size()];
        for (int listIndex = lists.size() - 1; listIndex >= 0; listIndex--) {
            candidates[listIndex] = new BitSet();
            boolean canComplete = listIndex == lists.size() - 1;
            for (LightGbmColumn column : columns.reversed()) {
                if (canComplete && acceptsList(listIndex, column, isPlausible)) {
                    candidates[listIndex].set(column.index());
                }
                canComplete = (canComplete && !stringColumns.get(column.index()))
                        || (listIndex + 1 < lists.size() && candidates[listIndex + 1].get(column.index()));
            }
        }
        return candidates;
    }

    /** Returns the columns that follow one of {@code predecessors}, or the start, without skipping a string column. */
    private BitSet findSuccessors(@Nullable BitSet predecessors) {
        BitSet successors = new BitSet();
        boolean isReachable = predecessors == null;
        for (int column = 0; column < columns.size(); column++) {
            successors.set(column, isReachable);
            isReachable =
                    (isReachable && !stringColumns.get(column)) || (predecessors != null && predecessors.get(column));
        }
        return successors;
    }

    private boolean acceptsList(
            int listIndex, LightGbmColumn column, BiPredicate<Integer, LightGbmColumn> isPlausible) {
        ListKind kind = listKinds.get(listIndex);
        if (!column.fitsList(lists.get(listIndex)) || (boolColumns.get(column.index()) && kind == ListKind.NUMBERS)) {
            return false;
        }
        return stringColumns.get(column.index())
                ? kind == ListKind.STRINGS || kind == ListKind.NUMBER_TEXTS
                : isPlausible.test(listIndex, column);
    }

    private boolean affectsScores(int listIndex, int column) {
        return readColumns.contains(column)
                && switch (listKinds.get(listIndex)) {
                    case STRINGS -> stringColumns.get(column);
                    case CODES -> false;
                    case NUMBER_TEXTS, BOOLEANS, NUMBERS -> true;
                };
    }

    private static ListKind classifyList(List<JsonNode> categories, boolean storesCodes) {
        if (CategoryLists.hasStrings(categories)) {
            boolean isConvertible = CategoryLists.hasNumberTexts(categories)
                    || CategoryLists.hasUnmappedTexts(categories)
                    || CategoryLists.hasNullTexts(categories);
            return isConvertible && !storesCodes ? ListKind.NUMBER_TEXTS : ListKind.STRINGS;
        }
        if (!CategoryLists.requiresEncoding(categories)) {
            return ListKind.CODES;
        }
        return categories.stream().allMatch(category -> category.asDouble() == 0 || category.asDouble() == 1)
                ? ListKind.BOOLEANS
                : ListKind.NUMBERS;
    }

    private static RuntimeException createTooManyError() {
        return new TrimfanException(
                TrimfanException.Code.TOO_LARGE,
                "pandas_categorical fits the columns in more than %d ways; pass --category-columns with the"
                        + " training columns of dtype 'category', in order",
                MAX_ASSIGNMENT_COUNT);
    }
}
