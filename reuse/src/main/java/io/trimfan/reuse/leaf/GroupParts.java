package io.trimfan.reuse.leaf;

import io.trimfan.core.row.GroupLayout;
import java.util.ArrayList;
import java.util.List;

/** The parts of one trimmed group, in the order in which a packed group has their values. */
record GroupParts(GroupLayout layout, List<RowPart> parts) {
    /** {@code firstColumn} is the index of the group's first feature among the signature's candidate features. */
    static GroupParts of(GroupLayout layout, int firstColumn, ElementTransposer transposer) {
        List<RowPart> parts = new ArrayList<>();
        layout.getFixedSections()
                .forEach(section -> parts.add(new FixedPart(layout, section, firstColumn, transposer)));
        layout.getSparseSections().forEach(section -> parts.add(new SparsePart(layout, section, firstColumn)));
        for (int featureIndex : layout.getVariableFeatures()) {
            parts.add(new VariablePart(layout, featureIndex, firstColumn + featureIndex, transposer));
        }
        return new GroupParts(layout, parts);
    }
}
