package io.trimfan.model.importer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.IntNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.google.common.collect.ContiguousSet;
import com.google.common.collect.Sets;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.deployment.ImportOptions;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.feature.ValueType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CategoryAssignmentsTest {
    private static final List<JsonNode> STRINGS = List.of(TextNode.valueOf("a"), TextNode.valueOf("b"));
    private static final List<JsonNode> NUMBERS = List.of(IntNode.valueOf(10), IntNode.valueOf(20));
    private static final List<ValueType> TYPES = List.of(ValueType.INT32, ValueType.BOOL, ValueType.STRING);

    @Test
    void equalsExhaustiveSearch() {
        SplittableRandom random = new SplittableRandom(1);
        for (int trial = 0; trial < 2000; trial++) {
            int columnCount = random.nextInt(3, 8);
            List<List<JsonNode>> lists = random.ints(random.nextInt(1, 4), 0, 2)
                    .mapToObj(kind -> kind == 0 ? STRINGS : NUMBERS)
                    .toList();
            List<ValueType> types = random.ints(columnCount, 0, 7)
                    .mapToObj(i -> TYPES.get(i / 3))
                    .toList();
            Set<Integer> readColumns = new HashSet<>(
                    random.ints(columnCount, 0, columnCount).boxed().toList());

            assertThat(listAssignments(lists, types, readColumns))
                    .as("lists=%s types=%s readColumns=%s", lists, types, readColumns)
                    .containsExactlyInAnyOrderElementsOf(searchExhaustively(lists, types, readColumns));
        }
    }

    @Test
    void limitsOnlyAssignmentsThatAffectScores() {
        List<ValueType> types = Collections.nCopies(200, ValueType.INT32);
        Set<Integer> readColumns = ContiguousSet.closedOpen(0, 200);
        assertThat(listAssignments(Collections.nCopies(50, STRINGS), types, readColumns))
                .hasSize(1);
        assertThatThrownBy(() -> listAssignments(Collections.nCopies(50, NUMBERS), types, readColumns))
                .hasMessageContaining("pass --category-columns");
    }

    private static List<List<String>> listAssignments(
            List<List<JsonNode>> lists, List<ValueType> types, Set<Integer> readColumns) {
        List<LightGbmColumn> columns = IntStream.range(0, types.size())
                .mapToObj(i -> new LightGbmColumn(i, "c" + i, LightGbmColumn.Kind.CATEGORICAL, 1))
                .toList();
        Catalog catalog = Catalog.of(columns.stream()
                .map(column -> Feature.of(column.name(), Scope.CANDIDATE, types.get(column.index())))
                .toList());
        return new CategoryAssignments(lists, columns, catalog, readColumns, /* storesCodes= */ false)
                .listAssignments((_, _) -> true);
    }

    private static Set<List<String>> searchExhaustively(
            List<List<JsonNode>> lists, List<ValueType> types, Set<Integer> readColumns) {
        Set<List<String>> assignments = new HashSet<>();
        for (Set<Integer> selected : Sets.combinations(ContiguousSet.closedOpen(0, types.size()), lists.size())) {
            List<String> names = new ArrayList<>();
            boolean isValid = true;
            for (int column = 0; column < types.size(); column++) {
                boolean isString = types.get(column) == ValueType.STRING;
                if (selected.contains(column)) {
                    boolean hasNumbers = lists.get(names.size()).equals(NUMBERS);
                    isValid &= !hasNumbers || types.get(column) == ValueType.INT32;
                    boolean affectsScores = readColumns.contains(column) && (hasNumbers || isString);
                    names.add(affectsScores ? "c" + column : ImportOptions.NO_COLUMN);
                } else {
                    isValid &= !isString;
                }
            }
            if (isValid) {
                assignments.add(names);
            }
        }
        return assignments;
    }
}
