package io.trimfan.core.snapshot;

import io.trimfan.core.catalog.FeatureGroup;
import io.trimfan.core.catalog.Scope;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.core.row.GroupReader;
import io.trimfan.core.row.PackedGroup;
import io.trimfan.core.row.PackedRows;
import io.trimfan.core.row.Row;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Where one group is, for each user or candidate of a snapshot. */
final class GroupRows {
    /** The entities whose group has one layout. There are several only if the store was written under two catalogs. */
    record Variant(GroupLayout layout, BitSet entities) {}

    private final List<Variant> variants = new ArrayList<>(1);
    private final BitSet absentEntities = new BitSet(0);
    private final byte[][] arrays;
    private final int[] offsets;

    GroupRows(FeatureSnapshot snapshot, Scope scope, String groupName) {
        int count = snapshot.getRows(scope).getCount();
        arrays = new byte[count][];
        offsets = new int[count];
        @Nullable Row[] storedRows = snapshot.getRows(scope).rows();
        for (int index = 0; index < count; ) {
            Row row = snapshot.findRow(scope, index, groupName);
            if (row == null) {
                absentEntities.set(index++);
                continue;
            }
            // Nearly all rows have one shape, so the group is looked up once for a run of them.
            int groupIndex = row.indexOfGroup(groupName);
            int firstIndex = index;
            for (Row next = row;
                    next != null && next.hasSameShape(row);
                    next = index < count ? storedRows[index] : null) {
                arrays[index] = next.getBytes();
                offsets[index++] = next.getGroupOffset(groupIndex);
            }
            getVariant(row.getLayout(groupIndex)).entities().set(firstIndex, index);
        }
    }

    List<Variant> getVariants() {
        return variants;
    }

    BitSet getAbsentEntities() {
        return absentEntities;
    }

    /** Returns the rows of {@code entities}, each of which has every feature of {@code run}. */
    PackedRows selectRows(int[] entities, FeatureRun run) {
        if (variants.size() > 1) {
            return repackRows(entities, run);
        }
        PackedRows rows = new PackedRows(variants.getFirst().layout(), arrays, offsets, arrays.length);
        return entities.length == arrays.length ? rows : rows.selectRows(entities);
    }

    private PackedRows repackRows(int[] entities, FeatureRun run) {
        GroupLayout layout = GroupLayout.of(new FeatureGroup(run.getScope(), run.getGroupName(), run.getFeatures()));
        PackedRows repacked = PackedRows.allocateRows(layout, entities.length);
        for (Variant variant : variants) {
            for (int row = 0; row < entities.length; row++) {
                int entity = entities[row];
                if (variant.entities().get(entity)) {
                    GroupReader reader = GroupReader.of(variant.layout(), arrays[entity], offsets[entity]);
                    repacked.setRow(row, Row.of(0, List.of(PackedGroup.of(layout, reader.toValues()))), 0);
                }
            }
        }
        return repacked;
    }

    private Variant getVariant(GroupLayout layout) {
        for (Variant variant : variants) {
            if (variant.layout().equals(layout)) {
                return variant;
            }
        }
        variants.add(new Variant(layout, new BitSet(arrays.length)));
        return variants.getLast();
    }
}
