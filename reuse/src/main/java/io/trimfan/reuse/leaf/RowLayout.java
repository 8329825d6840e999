package io.trimfan.reuse.leaf;

import static io.trimfan.core.TrimfanException.invalidArgument;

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
        if (layouts.isEmpty()) {
            throw invalidArgument("signature %s has no candidate features that a leaf can cache", tile.getSignature());
        }
        return new RowLayout(
                new FixedPart(layouts, tile, transposer),
                layouts.stream()
                        .map(layout -> createGroup(layout, tile, transposer))
                        .toList());
    }

    /** Returns all parts in row order. */
    RowPart[] listParts() {
        return Stream.concat(Stream.of(fixedPart), groups.stream().flatMap(group -> group.parts.stream()))
                .toArray(RowPart[]::new);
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
