package io.trimfan.resident.warmup;

import static io.trimfan.core.NativeMemory.INT;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import com.google.common.primitives.ImmutableIntArray;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.column.PayloadBuilder;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.core.row.PackedGroup;
import io.trimfan.core.value.FeatureValue;
import io.trimfan.resident.ResidentFormat;
import io.trimfan.resident.RowBlock;
import io.trimfan.resident.RowDigest;
import java.io.ByteArrayOutputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/**
 * One candidate, and the reference encoders of its forms, for JIT warm-up and tests. They are slow.
 *
 * @param ordinal may be {@link ResidentFormat#INLINE} in a payload
 */
public record SampleRow(int ordinal, long id, long revision, Map<String, FeatureValue> values) {
    public SampleRow withOrdinal(int newOrdinal) {
        return new SampleRow(newOrdinal, id, revision, values);
    }

    public static RowBlock buildBlock(Signature features, List<SampleRow> rows) {
        byte[] values = packRows(features, rows);
        return new RowBlock(
                features,
                rows.size(),
                rows.stream().mapToInt(SampleRow::ordinal).toArray(),
                rows.stream().mapToLong(SampleRow::id).toArray(),
                rows.stream().mapToLong(SampleRow::revision).toArray(),
                Arrays.copyOf(values, values.length + RowBlock.PADDING_SIZE),
                values.length);
    }

    /** Returns a resident payload in garbage-collected native memory. User and context values are those of the first row. */
    public static MemorySegment buildPayload(Signature signature, List<SampleRow> rows) {
        return buildPayload(signature, ImmutableIntArray.of(), rows);
    }

    /** The payload has columns of the candidate features at {@code suppliedIndexes}. */
    public static MemorySegment buildPayload(
            Signature signature, ImmutableIntArray suppliedIndexes, List<SampleRow> rows) {
        Signature stored = ResidentFormat.selectStoredFeatures(signature, suppliedIndexes);
        byte[] columns = PayloadBuilder.buildPayload(
                Signature.of(signature.getFeatures().stream()
                        .filter(feature -> stored.indexOf(feature.name()) < 0)
                        .toList()),
                rows.stream().map(SampleRow::values).toList());
        byte[] inlineRows =
                packRows(stored, rows.stream().filter(SampleRow::isInline).toList());
        long columnOffset = ResidentFormat.HEADER_SIZE + (long) rows.size() * Integer.BYTES;
        long suppliedOffset = columnOffset + columns.length + inlineRows.length;
        MemorySegment payload =
                Arena.ofAuto().allocate(suppliedOffset + (long) Integer.BYTES * suppliedIndexes.length());
        payload.set(INT, ResidentFormat.SUPPLIED_COUNT_OFFSET, suppliedIndexes.length());
        MemorySegment.copy(suppliedIndexes.toArray(), 0, payload, INT, suppliedOffset, suppliedIndexes.length());
        RowDigest digest = new RowDigest();
        digest.computeDigest(
                rows.stream().mapToLong(row -> row.isInline() ? 0 : row.id).toArray(),
                rows.stream()
                        .mapToLong(row -> row.isInline() ? 0 : row.revision)
                        .toArray(),
                rows.size());
        digest.writeTo(payload, 0);
        payload.set(INT, ResidentFormat.COLUMN_SIZE_OFFSET, columns.length);
        int[] ordinals = rows.stream().mapToInt(SampleRow::ordinal).toArray();
        MemorySegment.copy(ordinals, 0, payload, INT, ResidentFormat.HEADER_SIZE, ordinals.length);
        MemorySegment.copy(columns, 0, payload, JAVA_BYTE, columnOffset, columns.length);
        MemorySegment.copy(inlineRows, 0, payload, JAVA_BYTE, columnOffset + columns.length, inlineRows.length);
        return payload;
    }

    private boolean isInline() {
        return ordinal == ResidentFormat.INLINE;
    }

    private static byte[] packRows(Signature signature, List<SampleRow> rows) {
        List<GroupLayout> layouts = ResidentFormat.createLayouts(signature);
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        for (SampleRow row : rows) {
            layouts.forEach(layout ->
                    bytes.writeBytes(PackedGroup.of(layout, row.values).bytes()));
        }
        return bytes.toByteArray();
    }
}
