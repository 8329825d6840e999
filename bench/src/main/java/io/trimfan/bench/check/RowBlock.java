package io.trimfan.bench.check;

import static java.util.Objects.requireNonNull;

import io.trimfan.bench.generator.GeneratedFeature;
import io.trimfan.core.catalog.Feature;
import io.trimfan.core.catalog.FeatureGroup;
import io.trimfan.core.catalog.Scope;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The untrimmed values of one user, one context and up to 64 candidates and pairs, straight from the generator. A set
 * of rows is a {@code long} with one bit each; the user and the context are row 0. Not thread-safe.
 */
final class RowBlock {
    static final int MAX_ROW_COUNT = Long.SIZE;
    static final long FIRST_ROW = 1;

    /** A feature's location. */
    record Slot(GeneratedFeature feature, int index, int valueOffset, int rowCapacity) {
        /** Returns the offset of an element's row 0 for {@link #getValue}. */
        int getElementOffset(int elementIndex) {
            return valueOffset + elementIndex * rowCapacity;
        }
    }

    /** The features of one group, which are present or absent together. */
    record Group(int index, Scope scope, String name, List<Slot> slots) {}

    /** The locations of all features of a run. Immutable. */
    static final class Layout {
        private final Map<String, Slot> slotByName = new HashMap<>();
        private final List<Group> groups = new ArrayList<>();
        private final int valueCount;

        Layout(List<GeneratedFeature> features) {
            int valueOffset = 0;
            for (GeneratedFeature feature : features) {
                Feature definition = feature.getDefinition();
                int rowCapacity = definition.scope().isPerCandidate() ? MAX_ROW_COUNT : 1;
                slotByName.put(definition.name(), new Slot(feature, slotByName.size(), valueOffset, rowCapacity));
                valueOffset += definition.getElementCount() * rowCapacity;
            }
            valueCount = valueOffset;
            for (FeatureGroup group : GeneratedFeature.toCatalog(features).getGroups()) {
                List<Slot> slots = group.features().stream().map(this::getSlot).toList();
                groups.add(new Group(groups.size(), group.scope(), group.name(), slots));
            }
        }

        Slot getSlot(Feature feature) {
            return requireNonNull(slotByName.get(feature.name()));
        }

        List<Group> getGroups() {
            return groups;
        }
    }

    private final float[] values;
    private final long[] nullRowsBySlot;
    private final long[][][] listBySlotAndRow;

    RowBlock(Layout layout) {
        values = new float[layout.valueCount];
        nullRowsBySlot = new long[layout.slotByName.size()];
        listBySlotAndRow = new long[nullRowsBySlot.length][][];
    }

    static long selectFirstRows(int rowCount) {
        return -1L >>> (Long.SIZE - rowCount);
    }

    /** Generates one row of {@code group} per seed. */
    void loadGroup(Group group, long[] rowSeeds) {
        long allRows = selectFirstRows(rowSeeds.length);
        for (Slot slot : group.slots()) {
            long nullRows = findNullRows(slot.feature(), rowSeeds);
            nullRowsBySlot[slot.index()] = nullRows;
            if (slot.feature().getDefinition().list()) {
                loadLists(slot, rowSeeds);
            } else {
                loadElements(slot, rowSeeds, allRows & ~nullRows);
            }
        }
    }

    long getNullRows(Slot slot) {
        return nullRowsBySlot[slot.index()];
    }

    /** Returns an element of a scalar or vector that is not null. */
    float getValue(int elementOffset, int row) {
        return values[elementOffset + row];
    }

    /** Returns the IDs of a list that is not null. */
    long[] getList(Slot slot, int row) {
        return listBySlotAndRow[slot.index()][row];
    }

    /** Returns the size of the values of {@code slots} in {@code rows}, as required bytes are defined. */
    long countRequiredBits(List<Slot> slots, long rows) {
        long bitCount = 0;
        for (Slot slot : slots) {
            Feature definition = slot.feature().getDefinition();
            long nonNullRows = rows & ~getNullRows(slot);
            long elementBits = (long) Byte.SIZE * definition.type().getByteWidth();
            bitCount += definition.nullable() ? Long.bitCount(rows) : 0;
            if (definition.list()) {
                for (long rest = nonNullRows; rest != 0; rest &= rest - 1) {
                    bitCount += Integer.SIZE + elementBits * getList(slot, Long.numberOfTrailingZeros(rest)).length;
                }
            } else {
                bitCount += elementBits * definition.getElementCount() * Long.bitCount(nonNullRows);
            }
        }
        return bitCount;
    }

    private static long findNullRows(GeneratedFeature feature, long[] rowSeeds) {
        long nullRows = 0;
        if (feature.getDefinition().nullable()) {
            for (int row = 0; row < rowSeeds.length; row++) {
                nullRows |= feature.getNullBit(rowSeeds[row]) << row;
            }
        }
        return nullRows;
    }

    private void loadElements(Slot slot, long[] rowSeeds, long rows) {
        GeneratedFeature feature = slot.feature();
        for (int element = 0; element < feature.getDefinition().getElementCount(); element++) {
            int offset = slot.getElementOffset(element);
            for (long rest = rows; rest != 0; rest &= rest - 1) {
                int row = Long.numberOfTrailingZeros(rest);
                values[offset + row] = feature.getFloat(rowSeeds[row], element);
            }
        }
    }

    private void loadLists(Slot slot, long[] rowSeeds) {
        long[][] lists = new long[rowSeeds.length][];
        for (int row = 0; row < lists.length; row++) {
            long rowSeed = rowSeeds[row];
            lists[row] = new long[slot.feature().getLength(rowSeed)];
            Arrays.setAll(lists[row], index -> slot.feature().getLong(rowSeed, index));
        }
        listBySlotAndRow[slot.index()] = lists;
    }
}
