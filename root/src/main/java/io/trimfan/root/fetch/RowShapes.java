package io.trimfan.root.fetch;

import io.trimfan.core.row.GroupLayout;
import io.trimfan.core.row.Row;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Numbers the distinct lists of group layouts, from 1. One thread at a time may add, and any may read meanwhile. */
final class RowShapes {
    private final Map<List<GroupLayout>, Integer> indexByLayouts = new HashMap<>();
    private volatile Row[] examples = new Row[16];

    int getCount() {
        return indexByLayouts.size();
    }

    int addShape(Row row) {
        return indexByLayouts.computeIfAbsent(row.getLayouts(), _ -> {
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
