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
    private final BitSet usedIndexes = new BitSet();
    private volatile Row[] examples = new Row[16];

    int getCount() {
        return indexByShape.size();
    }

    int addShape(Row row) {
        return indexByShape.computeIfAbsent(
                new Shape(row.getLayouts(), row.getStaleGroups(), row.getRetainedIndexes()), _ -> {
                    int index = usedIndexes.nextClearBit(1);
                    usedIndexes.set(index);
                    Row[] newExamples = index < examples.length ? examples : Arrays.copyOf(examples, 2 * index);
                    newExamples[index] = row.withoutValues();
                    examples = newExamples;
                    return index;
                });
    }

    /** Returns a copy with only the shapes of {@code shapeIndexes}, which keep their numbers. It reuses the other numbers. */
    RowShapes selectShapes(BitSet shapeIndexes) {
        RowShapes selected = new RowShapes();
        Row[] selectedExamples = new Row[examples.length];
        indexByShape.forEach((shape, index) -> {
            if (shapeIndexes.get(index)) {
                selected.indexByShape.put(shape, index);
                selected.usedIndexes.set(index);
                selectedExamples[index] = examples[index];
            }
        });
        selected.examples = selectedExamples;
        return selected;
    }

    Row getExample(int shapeIndex) {
        return examples[shapeIndex];
    }
}
