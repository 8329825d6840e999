package io.trimfan.core.row;

import static io.trimfan.core.TrimfanException.invalidArgument;

import io.trimfan.core.value.FeatureValue;
import java.util.Arrays;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One entity's values of one group. The array is shared, not copied, and nobody modifies it. */
@SuppressWarnings("ArrayRecordComponent") // A copy per row would slow loading; equals and hashCode compare content.
public record PackedGroup(GroupLayout layout, byte[] bytes) {
    public PackedGroup {
        if (!layout.isWellFormed(bytes, 0, bytes.length)) {
            throw invalidArgument("%d bytes are not a packed row of %s", bytes.length, layout);
        }
    }

    /** Packs the group's features from {@code values}, ignoring other keys. An omitted nullable feature is null. */
    public static PackedGroup of(GroupLayout layout, Map<String, FeatureValue> values) {
        GroupWriter writer = new GroupWriter(layout);
        values.forEach((name, value) -> {
            int index = layout.indexOf(name);
            if (index >= 0) {
                writer.setValue(index, value);
            }
        });
        return writer.finish();
    }

    /** Returns a copy with {@code newValues}, which are features of this group. The others are decoded only if a size may change. */
    public PackedGroup withValues(Map<String, FeatureValue> newValues) {
        byte[] copy = bytes.clone();
        GroupReader reader = GroupReader.of(layout, copy, 0);
        for (Map.Entry<String, FeatureValue> value : newValues.entrySet()) {
            if (!reader.tryOverwriteValue(layout.indexOf(value.getKey()), value.getValue())) {
                Map<String, FeatureValue> values = toValues();
                values.putAll(newValues);
                return of(layout, values);
            }
        }
        return new PackedGroup(layout, copy);
    }

    public Map<String, FeatureValue> toValues() {
        return GroupReader.of(layout, bytes, 0).toValues();
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof PackedGroup group && layout.equals(group.layout) && Arrays.equals(bytes, group.bytes);
    }

    @Override
    public int hashCode() {
        return 31 * layout.hashCode() + Arrays.hashCode(bytes);
    }

    @Override
    public String toString() {
        return "%d bytes of %s".formatted(bytes.length, layout);
    }
}
