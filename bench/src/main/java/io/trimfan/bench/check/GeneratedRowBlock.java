package io.trimfan.bench.check;

import static java.util.Objects.requireNonNull;

import io.trimfan.bench.generator.GeneratedFeature;
import io.trimfan.core.catalog.FeatureGroup;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The untrimmed values of one user, one context and a block of candidates and pairs, straight from the generator, with
 * one array per element of a feature. The user and the context are row 0. Not thread-safe.
 */
final class GeneratedRowBlock {

    static final int MAX_ROW_COUNT = 512;

    // The JIT does not vectorize a loop whose profile shows mostly short runs (journal/checker.md).
    private static final int MIN_BULK_ROW_COUNT = 64;

    /** A feature's location. Its element {@code i} is in the column {@code firstColumn + i}. */
    record Slot(GeneratedFeature feature, int index, int firstColumn) {}

    /** The features of one group, which are present or absent together. */
    record Group(int index, Scope scope, String name, List<Slot> slots) {}

    /** The locations of all features of a run. Immutable. */
    static final class Layout {
        private final Map<String, Slot> slotByName = new HashMap<>();
        private final List<Group> groups = new ArrayList<>();
        private final int columnCount;

        Layout(List<GeneratedFeature> features) {
            int column = 0;
            for (GeneratedFeature feature : features) {
                Feature definition = feature.getDefinition();
                slotByName.put(definition.name(), new Slot(feature, slotByName.size(), column));
                column += definition.getElementCount();
            }
            columnCount = column;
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

    private final float[][] columns;
    private final int[][] nonNullRowsBySlot;
    private final long[][][] listBySlotAndRow;
    private final long[] requiredBitsBySlot;
    private final int[] rowScratch = new int[MAX_ROW_COUNT];
    private final long[] bitScratch = new long[MAX_ROW_COUNT];

    GeneratedRowBlock(Layout layout) {
        columns = new float[layout.columnCount][];
        for (Slot slot : layout.slotByName.values()) {
            Feature definition = slot.feature().getDefinition();
            for (int element = 0; element < definition.getElementCount(); element++) {
                columns[slot.firstColumn() + element] =
                        new float[definition.scope().isPerCandidate() ? MAX_ROW_COUNT : 1];
            }
        }
        nonNullRowsBySlot = new int[layout.slotByName.size()][];
        listBySlotAndRow = new long[nonNullRowsBySlot.length][][];
        requiredBitsBySlot = new long[nonNullRowsBySlot.length];
    }

    /** Generates one row of {@code group} per seed. */
    void loadGroup(Group group, long[] rowSeeds) {
        int[] allRows = IntStream.range(0, rowSeeds.length).toArray();
        for (Slot slot : group.slots()) {
            Feature definition = slot.feature().getDefinition();
            int[] rows = definition.nullable() ? findNonNullRows(slot.feature(), rowSeeds) : allRows;
            nonNullRowsBySlot[slot.index()] = rows;
            long valueBits = definition.list() ? loadLists(slot, rowSeeds, rows) : loadElements(slot, rowSeeds, rows);
            requiredBitsBySlot[slot.index()] = valueBits + (definition.nullable() ? rowSeeds.length : 0);
        }
    }

    /** Returns the rows whose value is not null, in ascending order. Not a copy. */
    int[] getNonNullRows(Slot slot) {
        return nonNullRowsBySlot[slot.index()];
    }

    /** Returns one element of a scalar or vector for each of {@link #getNonNullRows}, in that order. Not a copy. */
    float[] getColumn(int column) {
        return columns[column];
    }

    /** Returns the IDs of a list, or null. */
    long @Nullable [] getList(Slot slot, int row) {
        return listBySlotAndRow[slot.index()][row];
    }

    /** Returns the size of the values of {@code slots} outside {@code excludedRows}, as required bytes are defined. */
    long countRequiredBits(List<Slot> slots, BitSet excludedRows) {
        long bitCount = 0;
        for (Slot slot : slots) {
            bitCount += requiredBitsBySlot[slot.index()];
            for (int row = excludedRows.nextSetBit(0); row >= 0; row = excludedRows.nextSetBit(row + 1)) {
                bitCount -= countRowBits(slot, row);
            }
        }
        return bitCount;
    }

    private long countRowBits(Slot slot, int row) {
        Feature definition = slot.feature().getDefinition();
        int presenceBits = definition.nullable() ? 1 : 0;
        if (definition.list()) {
            long[] list = getList(slot, row);
            return presenceBits + (list == null ? 0 : countListBits(list));
        }
        return presenceBits + (Arrays.binarySearch(getNonNullRows(slot), row) < 0 ? 0 : countValueBits(definition));
    }

    private static long countListBits(long[] list) {
        return Integer.SIZE + (long) Long.SIZE * list.length;
    }

    private static long countValueBits(Feature definition) {
        return (long) Byte.SIZE * definition.type().getByteWidth() * definition.getElementCount();
    }

    private int[] findNonNullRows(GeneratedFeature feature, long[] rowSeeds) {
        if (rowSeeds.length < MIN_BULK_ROW_COUNT) {
            return IntStream.range(0, rowSeeds.length)
                    .filter(row -> !feature.isNull(rowSeeds[row]))
                    .toArray();
        }
        feature.fillNullBits(rowSeeds, bitScratch);
        int rowCount = 0;
        for (int row = 0; row < rowSeeds.length; row++) {
            rowScratch[rowCount] = row;
            rowCount += 1 - (int) bitScratch[row];
        }
        return Arrays.copyOf(rowScratch, rowCount);
    }

    /** Returns the size of the values in bits. */
    private long loadElements(Slot slot, long[] rowSeeds, int[] rows) {
        GeneratedFeature feature = slot.feature();
        for (int element = 0; element < feature.getDefinition().getElementCount(); element++) {
            float[] column = columns[slot.firstColumn() + element];
            if (rows.length == rowSeeds.length && rows.length >= MIN_BULK_ROW_COUNT) {
                feature.fillFloats(rowSeeds, element, bitScratch, column);
            } else {
                for (int index = 0; index < rows.length; index++) {
                    column[index] = feature.getFloat(rowSeeds[rows[index]], element);
                }
            }
        }
        return rows.length * countValueBits(feature.getDefinition());
    }

    /** Returns the size of the lists in bits. */
    private long loadLists(Slot slot, long[] rowSeeds, int[] rows) {
        long[][] lists = new long[rowSeeds.length][];
        long bitCount = 0;
        for (int row : rows) {
            long[] list = new long[slot.feature().getLength(rowSeeds[row])];
            for (int index = 0; index < list.length; index++) {
                list[index] = slot.feature().getLong(rowSeeds[row], index);
            }
            lists[row] = list;
            bitCount += countListBits(list);
        }
        listBySlotAndRow[slot.index()] = lists;
        return bitCount;
    }
}
