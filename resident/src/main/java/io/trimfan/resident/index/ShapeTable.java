package io.trimfan.resident.index;

import io.trimfan.core.catalog.Signature;
import io.trimfan.core.row.Row;
import io.trimfan.resident.RowShape;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Numbers the shapes of a {@link ResidentIndex}. Its owner excludes readers from {@link #findIndex}. */
final class ShapeTable {
    /** {@code template} is null unless the shape covers all of {@code signatures}. */
    private record Coverage(
            List<Signature> signatures, @Nullable Row template) {}

    private static final class Entry {
        final RowShape shape;

        /** Readers may replace it concurrently, which is safe since it is immutable. */
        @Nullable
        Coverage coverage;

        Entry(RowShape shape) {
            this.shape = shape;
        }
    }

    private final Map<RowShape, Integer> indexByShape = new HashMap<>();
    private final List<Entry> entries = new ArrayList<>();

    /** Returns the index of {@code shape}, which it adds if necessary, or -1 if the table is full. */
    int findIndex(RowShape shape) {
        if (entries.size() < IndexEntries.MAX_SHAPE_COUNT && !indexByShape.containsKey(shape)) {
            indexByShape.put(shape, entries.size());
            entries.add(new Entry(shape));
        }
        return indexByShape.getOrDefault(shape, -1);
    }

    /** Returns a row of the shape without values, or null unless it has every candidate feature of {@code signatures}. */
    @SuppressWarnings(
            "ReferenceEquality") // The list is replaced when it changes; comparing it for each row would be slow.
    @Nullable
    Row findTemplate(int shapeIndex, List<Signature> signatures) {
        Entry entry = entries.get(shapeIndex);
        Coverage coverage = entry.coverage;
        if (coverage == null || coverage.signatures != signatures) {
            // A rollout replaces one of many signatures, each of which has hundreds of features.
            List<Signature> covered = coverage == null || coverage.template == null ? List.of() : coverage.signatures;
            boolean isCovered = signatures.stream()
                    .allMatch(signature -> covered.contains(signature) || entry.shape.coversSignature(signature));
            coverage = new Coverage(signatures, isCovered ? Row.ofLayouts(entry.shape.layouts()) : null);
            entry.coverage = coverage;
        }
        return coverage.template;
    }
}
