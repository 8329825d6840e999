package io.trimfan.model.importer;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSetMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import java.math.BigDecimal;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A version's lists of string categories by training column, each in the order of its codes. A LightGBM column has several
 * if the file does not determine which is its own.
 *
 * @param likelyLists the lists that the file, a decision or the usual way of training gives to each column
 * @param possibleLists also those that only an unusual way of training would give to it
 * @param integerLists the lists of the columns whose categories are integers, which their features hold as values
 * @param storesValues whether a numeric feature holds the category itself, if its list has numbers as text
 */
public record StringCategories(
        ImmutableSetMultimap<String, List<String>> likelyLists,
        ImmutableSetMultimap<String, List<String>> possibleLists,
        ImmutableMap<String, List<Long>> integerLists,
        boolean storesValues) {

    /**
     * Two lists of one column that read a stored number differently.
     *
     * @param code the first code whose category differs, or -1 if only one version reads the number as a code
     */
    public record Conflict(List<String> list, List<String> otherList, int code) {}

    /** Returns how the two versions disagree about {@code column}, which both read from a numeric feature, or null. */
    public @Nullable Conflict findConflict(String column, StringCategories other) {
        if (misreadsIntegers(column, other) || other.misreadsIntegers(column, this)) {
            return new Conflict(List.of(), List.of(), -1);
        }
        // The likely lists of one version must all recur in the other.
        List<List<String>> lists = listUnmatched(likelyLists.get(column), other, other.likelyLists.get(column));
        List<List<String>> otherLists =
                other.listUnmatched(other.likelyLists.get(column), this, likelyLists.get(column));
        if (!lists.isEmpty() && !otherLists.isEmpty()) {
            return compareLists(lists.getFirst(), other, otherLists.getFirst());
        }
        // Most possible lists belong to other columns, so they count only if they have categories in common.
        lists = listUnmatched(possibleLists.get(column), other, other.possibleLists.get(column));
        otherLists = other.listUnmatched(other.possibleLists.get(column), this, possibleLists.get(column));
        for (List<String> list : possibleLists.get(column)) {
            for (List<String> otherList : other.possibleLists.get(column)) {
                Conflict conflict = compareLists(list, other, otherList);
                if (conflict != null
                        && (lists.contains(list) || otherLists.contains(otherList))
                        && sharesCategories(list, otherList)) {
                    return conflict;
                }
            }
        }
        return null;
    }

    /** Whether this version reads codes from {@code column}, and the integer categories of {@code other} are not those. */
    private boolean misreadsIntegers(String column, StringCategories other) {
        List<Long> integers = other.integerLists.get(column);
        Set<List<String>> lists = likelyLists.get(column);
        return integers != null
                && !lists.isEmpty()
                && lists.stream().noneMatch(list -> readsValues(list) || mayBeCodes(integers, list));
    }

    // A version may have been trained on the codes of the list, or of a longer one.
    private static boolean mayBeCodes(List<Long> integers, List<String> list) {
        if (IntStream.range(0, list.size()).allMatch(code -> list.get(code).equals(Integer.toString(code)))) {
            return true;
        }
        return integers.stream().allMatch(integer -> {
            if (integer < 0 || integer >= list.size()) {
                return integers.getFirst() == 0 && integers.getLast() == integers.size() - 1;
            }
            BigDecimal number = CategoryLists.parseNumberText(TextNode.valueOf(list.get(integer.intValue())));
            return number == null || number.compareTo(BigDecimal.valueOf(integer)) == 0;
        });
    }

    private List<List<String>> listUnmatched(
            Set<List<String>> lists, StringCategories other, Set<List<String>> otherLists) {
        return lists.stream()
                .filter(list -> otherLists.stream().allMatch(otherList -> compareLists(list, other, otherList) != null))
                .toList();
    }

    /** Returns null if both versions read values, or one list is a prefix of the other. */
    private @Nullable Conflict compareLists(List<String> list, StringCategories other, List<String> otherList) {
        boolean readsValues = readsValues(list);
        boolean otherReadsValues = other.readsValues(otherList);
        if (readsValues || otherReadsValues) {
            // A list such as "0", "1", "2" has one reading.
            List<String> codeList = readsValues ? otherList : list;
            boolean agrees = readsValues == otherReadsValues
                    || IntStream.range(0, codeList.size())
                            .allMatch(code -> codeList.get(code).equals(Integer.toString(code)));
            return agrees ? null : new Conflict(list, otherList, -1);
        }
        for (int code = 0; code < Math.min(list.size(), otherList.size()); code++) {
            if (!list.get(code).equals(otherList.get(code))) {
                return new Conflict(list, otherList, code);
            }
        }
        return null;
    }

    private boolean readsValues(List<String> list) {
        return storesValues && CategoryLists.hasNumberTexts(Lists.<String, JsonNode>transform(list, TextNode::valueOf));
    }

    private static boolean sharesCategories(List<String> list, List<String> otherList) {
        return 2 * Sets.intersection(Set.copyOf(list), Set.copyOf(otherList)).size()
                >= Math.min(list.size(), otherList.size());
    }
}
