package io.trimfan.core.snapshot;

import static java.util.Objects.requireNonNull;

import io.trimfan.core.Bytes;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.core.row.GroupTrimmer;
import io.trimfan.core.row.PackedRows;
import io.trimfan.core.row.Row;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Where one group is, for each user or candidate of a snapshot. */
final class GroupRows {
    /** The entities whose group has one layout. There are several if some rows omit retired features. */
    private record Variant(GroupLayout layout, BitSet entities) {}

    private final List<Variant> variants = new ArrayList<>(1);
    private final BitSet absentEntities = new BitSet(0);
    private final int count;

    /** Consecutive entities whose rows have one shape, and the group at {@code groupIndex}. */
    private record Run(Row firstRow, int groupIndex, int fromIndex, int toIndex) {}

    private final List<Run> runs = new ArrayList<>(1);
    private final @Nullable Row[] storedRows;

    // Filled on first use, because a resident payload reads few rows, and the others may have no values.
    private byte[][] arrays = new byte[0][];
    private int[] offsets = new int[0];

    GroupRows(FeatureSnapshot snapshot, Scope scope, String groupName) {
        count = snapshot.getRows(scope).getCount();
        storedRows = snapshot.getRows(scope).rows();
        for (int index = 0; index < count; ) {
            Row row = snapshot.findRow(scope, index, groupName);
            if (row == null) {
                absentEntities.set(index++);
                continue;
            }
            // Nearly all rows have one shape, so the group is looked up once for a run of them.
            int firstIndex = index++;
            while (index < count && hasShape(storedRows[index], row, groupName)) {
                index++;
            }
            int groupIndex = row.indexOfGroup(groupName);
            runs.add(new Run(row, groupIndex, firstIndex, index));
            getVariant(row.getLayout(groupIndex)).entities().set(firstIndex, index);
        }
    }

    /** Passes on the entities whose group lacks a feature of {@code features}, with the first such feature. */
    void findOmissions(FeatureRun features, BiConsumer<BitSet, Feature> consumer) {
        for (Variant variant : variants) {
            FeatureRun.Binding binding = features.bindLayout(variant.layout());
            if (binding.isExact()) {
                continue;
            }
            for (Run run : runs) {
                Feature absent = variant.entities().get(run.fromIndex) ? binding.findAbsentFeature(run.firstRow) : null;
                if (absent != null) {
                    BitSet entities = new BitSet(run.toIndex);
                    entities.set(run.fromIndex, run.toIndex);
                    consumer.accept(entities, absent);
                }
            }
        }
    }

    BitSet getAbsentEntities() {
        return absentEntities;
    }

    /** Returns the rows of {@code entities}, each of which has every feature of {@code run}. */
    PackedRows selectRows(int[] entities, FeatureRun run) {
        if (arrays.length == 0) {
            locateGroups();
        }
        if (variants.size() > 1 || !run.bindLayout(variants.getFirst().layout()).isExact()) {
            return repackRows(entities, run);
        }
        PackedRows rows = new PackedRows(variants.getFirst().layout(), arrays, offsets, arrays.length);
        return entities.length == arrays.length ? rows : rows.selectRows(entities);
    }

    @SuppressWarnings("ReferenceEquality") // Resident rows share one instance per shape.
    private static boolean hasShape(@Nullable Row row, Row example, String groupName) {
        return row == example
                || (row != null
                        && row.hasSameShape(example)
                        && !row.getStaleGroups().contains(groupName));
    }

    private void locateGroups() {
        arrays = new byte[count][];
        offsets = new int[count];
        for (Run run : runs) {
            for (int index = run.fromIndex; index < run.toIndex; index++) {
                Row row = index == run.fromIndex ? run.firstRow : requireNonNull(storedRows[index]);
                arrays[index] = row.getBytes();
                offsets[index] = row.getGroupOffset(run.groupIndex);
            }
        }
    }

    private PackedRows repackRows(int[] entities, FeatureRun run) {
        PackedRows repacked = PackedRows.allocateRows(run.getOwnLayout(), entities.length);
        byte[] buffer = new byte[0];
        for (Variant variant : variants) {
            for (int row = 0; row < entities.length; row++) {
                int entity = entities[row];
                if (variant.entities().get(entity)) {
                    buffer = Bytes.ensureCapacity(
                            buffer,
                            (long) Integer.BYTES + GroupTrimmer.getOutputCapacity(arrays[entity], offsets[entity]));
                    int size = run.getTrimmer(variant.layout())
                            .trimGroup(arrays[entity], offsets[entity], buffer, Integer.BYTES);
                    Bytes.setInt(buffer, 0, size);
                    repacked.arrays()[row] = Arrays.copyOf(buffer, Integer.BYTES + size);
                    repacked.offsets()[row] = Integer.BYTES;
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
        variants.add(new Variant(layout, new BitSet(count)));
        return variants.getLast();
    }
}
