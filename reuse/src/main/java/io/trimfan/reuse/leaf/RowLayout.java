package io.trimfan.reuse.leaf;

import io.trimfan.core.column.ColumnTile;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.reuse.ReuseFormat;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The parts of one signature's cached rows. */
record RowLayout(FixedPart fixedPart, List<Group> groups) {
    record Group(GroupLayout layout, List<GroupPart> parts) {}

    /** Creates the parts that fill {@code tile}. */
    static RowLayout of(ColumnTile tile, ElementTransposer transposer) {
        List<GroupLayout> layouts = ReuseFormat.createLayouts(tile.getSignature());
        return new RowLayout(
                new FixedPart(layouts, tile, transposer),
                layouts.stream()
                        .map(layout -> createGroup(layout, tile, transposer))
                        .toList());
    }

    /** Returns all parts in row order. */
    RowPart[] listParts() {
        return Stream.concat(Stream.of(fixedPart), Stream.of(listGroupParts())).toArray(RowPart[]::new);
    }

    /** Returns the parts that follow the fixed one. */
    GroupPart[] listGroupParts() {
        return groups.stream().flatMap(group -> group.parts.stream()).toArray(GroupPart[]::new);
    }

    private static Group createGroup(GroupLayout layout, ColumnTile tile, ElementTransposer transposer) {
        List<GroupPart> parts = new ArrayList<>();
        layout.getSparseSections().forEach(section -> parts.add(new SparsePart(layout, section, tile)));
        for (int indexInGroup : layout.getVariableFeatures()) {
            parts.add(new VariablePart(layout, indexInGroup, tile, transposer));
        }
        return new Group(layout, parts);
    }
}
