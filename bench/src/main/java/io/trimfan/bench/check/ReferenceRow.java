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
import org.jspecify.annotations.Nullable;

/** The untrimmed values of one user, context, candidate and pair, straight from the generator. Not thread-safe. */
final class ReferenceRow {
    /**
     * A feature's location.
     *
     * @param firstElement the index of its first element for {@link #getElement}
     */
    record Slot(GeneratedFeature feature, int index, int firstElement) {}

    /** The features of one group, which are present or absent together. */
    record Group(int index, Scope scope, String name, List<Slot> slots) {}

    /** The locations of all features of a run. Immutable. */
    static final class Layout {
        private final Map<String, Slot> slotByName = new HashMap<>();
        private final List<Group> groups = new ArrayList<>();
        private final int elementCount;

        Layout(List<GeneratedFeature> features) {
            int nextElement = 0;
            for (GeneratedFeature feature : features) {
                slotByName.put(feature.getDefinition().name(), new Slot(feature, slotByName.size(), nextElement));
                nextElement += feature.getDefinition().getElementCount();
            }
            elementCount = nextElement;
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

    private final float[] elements;
    private final long[] @Nullable [] lists;
    private final int[] requiredBits;
    private final long[] totalRequiredBits;

    ReferenceRow(Layout layout) {
        elements = new float[layout.elementCount];
        lists = new long[layout.slotByName.size()][];
        requiredBits = new int[lists.length];
        totalRequiredBits = new long[lists.length];
    }

    void loadGroup(Group group, long rowSeed) {
        for (Slot slot : group.slots()) {
            Feature definition = slot.feature().getDefinition();
            int byteCount = definition.list() ? loadList(slot, rowSeed) : loadElements(slot, rowSeed);
            int bitCount = byteCount * Byte.SIZE + (definition.nullable() ? 1 : 0);
            requiredBits[slot.index()] = bitCount;
            totalRequiredBits[slot.index()] += bitCount;
        }
    }

    /** Returns an element of a scalar or vector, or NaN if the value is null. */
    float getElement(int elementIndex) {
        return elements[elementIndex];
    }

    long @Nullable [] getList(Slot slot) {
        return lists[slot.index()];
    }

    /** Returns the size of the current value, as required bytes are defined. */
    long getRequiredBits(Slot slot) {
        return requiredBits[slot.index()];
    }

    /** Returns the size of all values that were ever loaded into {@code slot}. */
    long getTotalRequiredBits(Slot slot) {
        return totalRequiredBits[slot.index()];
    }

    private int loadElements(Slot slot, long rowSeed) {
        GeneratedFeature feature = slot.feature();
        int length = feature.getDefinition().getElementCount();
        boolean isNull = feature.isNull(rowSeed);
        for (int index = 0; index < length; index++) {
            elements[slot.firstElement() + index] = isNull ? Float.NaN : feature.getFloat(rowSeed, index);
        }
        return isNull ? 0 : length * feature.getDefinition().type().getByteWidth();
    }

    private int loadList(Slot slot, long rowSeed) {
        GeneratedFeature feature = slot.feature();
        if (feature.isNull(rowSeed)) {
            lists[slot.index()] = null;
            return 0;
        }
        long[] ids = new long[feature.getLength(rowSeed)];
        Arrays.setAll(ids, index -> feature.getLong(rowSeed, index));
        lists[slot.index()] = ids;
        return Integer.BYTES + ids.length * Long.BYTES;
    }
}
