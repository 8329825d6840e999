package io.trimfan.resident.table;

import static io.trimfan.core.TrimfanException.invalidArgument;

import io.trimfan.core.Bytes;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.feature.Feature;
import io.trimfan.resident.ConvertedRows;

/** Checks that rows from another table follow a {@link RowLayout}, because frames read a row without bounds checks. Immutable. */
final class RowValidator {
    private final RowLayout layout;
    private final RowLayout.Section[] sparseSections;
    private final Feature[] variableFeatures;
    private final boolean[] allowsNull;

    RowValidator(Signature rowFeatures, RowLayout layout) {
        this.layout = layout;
        sparseSections = layout.getSparseSections().toArray(RowLayout.Section[]::new);
        variableFeatures = layout.getVariableFeatures().toArray(Feature[]::new);
        allowsNull = new boolean[variableFeatures.length];
        for (int index = 0; index < allowsNull.length; index++) {
            Feature feature = variableFeatures[index];
            allowsNull[index] = feature.nullable() || rowFeatures.indexOf(feature.name()) < 0;
        }
    }

    /** Replaces the content of {@code output} by {@code rows}, or fails with {@code INVALID_ARGUMENT}. */
    void copyRows(ConvertedRows rows, RowBuffer output) {
        output.clear();
        byte[] bytes = output.reserveRow(rows.size());
        System.arraycopy(rows.bytes(), rows.offset(), bytes, 0, rows.size());
        for (int row = 0; row < rows.rowCount(); row++) {
            int end = findRowEnd(bytes, output.getSize(), rows.size());
            if (end < 0) {
                throw invalidArgument(
                        "the bytes from offset %d to %d are no converted row of %s",
                        output.getSize(), rows.size(), rows.features());
            }
            output.finishRow(end);
        }
        if (output.getSize() != rows.size()) {
            throw invalidArgument(
                    "%d converted rows have %d bytes, expected %d", rows.rowCount(), rows.size(), output.getSize());
        }
    }

    /** Returns -1 if the row at {@code start} is malformed. So do the methods below. */
    private int findRowEnd(byte[] bytes, int start, int limit) {
        if (layout.getTailOffset() > limit - start
                || Bytes.getInt(bytes, start + layout.getHeaderOffset() + RowLayout.REQUIRED_BYTES_OFFSET) < 0) {
            return -1;
        }
        int offset = start + layout.getTailOffset();
        for (int index = 0; index < sparseSections.length && offset >= 0; index++) {
            offset = findSectionEnd(sparseSections[index], bytes, offset, limit);
        }
        for (int index = 0; index < variableFeatures.length && offset >= 0; index++) {
            offset = findValueEnd(index, bytes, offset, limit);
        }
        return offset;
    }

    private static int findSectionEnd(RowLayout.Section section, byte[] bytes, int start, int limit) {
        int featureCount = section.features().size();
        int count = Integer.BYTES > limit - start ? -1 : Bytes.getInt(bytes, start);
        int entrySize = Short.BYTES + section.width();
        int offset = start + Integer.BYTES;
        if (count < 0 || count > featureCount || RowLayout.padEntryCount(count) * entrySize > limit - offset) {
            return -1;
        }
        int step = 1 << RowLayout.INDEX_SHIFT;
        int previous = -step;
        // Becomes negative unless the indexes ascend, and the padding repeats the last.
        int errors = 0;
        for (int entry = 0; entry < RowLayout.padEntryCount(count); entry++, offset += entrySize) {
            int index = Short.toUnsignedInt(Bytes.getShort(bytes, offset));
            errors |= -(index & (step - 1)) | (entry < count ? index - previous - step : -(index ^ previous));
            previous = index;
        }
        return errors < 0 || previous >= featureCount * step ? -1 : offset;
    }

    private int findValueEnd(int index, byte[] bytes, int start, int limit) {
        if (Integer.BYTES > limit - start) {
            return -1;
        }
        int size = Bytes.getInt(bytes, start);
        int offset = start + Integer.BYTES;
        if (size == RowLayout.NULL_SIZE) {
            return allowsNull[index] ? offset : -1;
        }
        Feature feature = variableFeatures[index];
        int width = feature.type().getByteWidth();
        boolean isValidSize = feature.isVariableLength()
                ? size >= 0 && size % width == 0 && size / width <= feature.getMaxLength()
                : size == feature.getValueSize();
        return isValidSize && size <= limit - offset ? offset + size : -1;
    }
}
