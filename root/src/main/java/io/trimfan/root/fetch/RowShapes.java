package io.trimfan.root.fetch;

import io.trimfan.core.row.GroupLayout;
import io.trimfan.core.row.Row;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Numbers the distinct combinations of group layouts, stale groups and retained values, from 1. One thread at a time may add, and any may read meanwhile. */
final class RowShapes {
    private record Shape(
            List<GroupLayout> layouts, Set<String> staleGroups, Map<GroupLayout, BitSet> retainedIndexes) {}

    private final Map<Shape, Integer> indexByShape = new HashMap<>();
    private volatile Row[] examples = new Row[16];

    int getCount() {
        return indexByShape.size();
    }

    int addShape(Row row) {
        return indexByShape.computeIfAbsent(
                new Shape(row.getLayouts(), row.getStaleGroups(), row.getRetainedIndexes()), _ -> {
                    int index = getCount() + 1;
                    Row[] newExamples = index < examples.length ? examples : Arrays.copyOf(examples, 2 * index);
                    newExamples[index] = row.withoutValues();
                    examples = newExamples;
                    return index;
                });
    }

    Row getExample(int shapeIndex) {
        return examples[shapeIndex];
    }
}
