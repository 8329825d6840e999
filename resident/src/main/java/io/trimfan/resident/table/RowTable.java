package io.trimfan.resident.table;

import static com.google.common.base.Preconditions.checkArgument;
import static io.trimfan.core.NativeMemory.ALL;
import static io.trimfan.core.NativeMemory.INT;
import static io.trimfan.core.NativeMemory.LONG;
import static io.trimfan.core.TrimfanException.invalidArgument;

import com.google.common.primitives.Ints;
import io.trimfan.core.Bytes;
import io.trimfan.core.LruCache;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.feature.Scope;
import io.trimfan.resident.ConvertedRows;
import io.trimfan.resident.ResidentFormat;
import io.trimfan.resident.RowBlock;
import io.trimfan.resident.RowCopies;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;

/**
 * The rows of one set of candidate features, by ordinal. Any number of {@link ResidentDecoder}s read it without a lock. A
 * method that modifies it may block until their current frames have finished, so a scorer must not call one.
 */
public final class RowTable implements AutoCloseable {
    /*
     * A write empties its slots' tags, waits for the frames in progress, overwrites the slots, and publishes their tags. A frame
     * reads a slot's tag before anything else in it. So a row that a frame has verified stays unchanged until that frame ends.
     */

    private static final int MAX_CONVERTER_COUNT = 16;

    /** A larger buffer is dropped after its block. */
    private static final int MAX_RETAINED_SIZE = 8 << 20;

    private record Format(int tag, RowConverter converter, RowValidator validator) {}

    private final Signature features;
    private final TableMemory memory;
    private final RowLayout layout;
    private final SlotStore slots;
    private final StrideSelector strides;
    private final RowTags tags;
    private final RowExporter exporter;
    private final LruCache<Signature, Format> formats = new LruCache<>(MAX_CONVERTER_COUNT, this::createFormat);

    private final RowKeys importedKeys = new RowKeys();
    private int reservedOrdinalCount;
    private boolean closed;

    // The rows to write: the tag of each, and in the buffer those that are not empty.
    private int[] pendingTags = new int[0];
    private RowBuffer buffer = new RowBuffer();

    public RowTable(Signature candidateFeatures, TableMemory memory) {
        checkArgument(
                candidateFeatures.getFeaturesExcept(Scope.CANDIDATE).isEmpty(),
                "candidateFeatures=%s has features of other scopes",
                candidateFeatures);
        this.features = candidateFeatures;
        this.memory = memory;
        layout = new RowLayout(features.getFeatures());
        slots = new SlotStore(layout, memory);
        strides = new StrideSelector(layout);
        tags = new RowTags(features);
        exporter = new RowExporter(slots, tags);
    }

    public Signature getFeatures() {
        return features;
    }

    /** Returns this table's part of {@link TableMemory#getUsedBytes}. */
    public long getByteSize() {
        return slots.getByteSize();
    }

    /** Returns the memory that an ordinal takes, or else would take by the rows that the table has seen. A closed table answers too. */
    public synchronized double estimateBytesPerOrdinal() {
        return slots.getDirectory().getOrdinalCount() > 0 ? slots.computeBytesPerOrdinal() : strides.estimateRowBytes();
    }

    /** Drops the rows from a positive {@code ordinalCount} on, and frees their memory, apart from up to 3% of the rest. */
    public synchronized void truncateOrdinals(int ordinalCount) {
        checkOpen();
        checkArgument(ordinalCount > 0, "ordinalCount=%s, expected at least 1", ordinalCount);
        slots.truncateTo(ordinalCount);
        reservedOrdinalCount = Math.min(reservedOrdinalCount, ordinalCount);
    }

    /**
     * Makes the ordinals below {@code ordinalCount} writable. The size of a slot follows the rows, so a table without any
     * allocates its memory in the first {@link #writeRows}. If that fails, it has seen enough for {@link #estimateBytesPerOrdinal}.
     *
     * @throws TrimfanException {@code RESOURCE_EXHAUSTED}, which leaves the table unchanged
     */
    public synchronized void reserveOrdinals(int ordinalCount) {
        checkOpen();
        if (ordinalCount < 0 || ordinalCount > SlotDirectory.MAX_ORDINAL_COUNT) {
            throw invalidArgument("ordinalCount=%d, expected 0 to %d", ordinalCount, SlotDirectory.MAX_ORDINAL_COUNT);
        }
        if (slots.getDirectory().getOrdinalCount() > 0) {
            slots.growTo(ordinalCount, strides.selectStride());
        }
        reservedOrdinalCount = Math.max(reservedOrdinalCount, ordinalCount);
    }

    /**
     * Replaces the rows at the block's reserved ordinals. A block without features empties them.
     *
     * @throws TrimfanException {@code INVALID_ARGUMENT} or {@code RESOURCE_EXHAUSTED}, which leave all rows unchanged
     */
    public synchronized void writeRows(RowBlock block) {
        int rowCount = block.rowCount();
        checkKeys(rowCount, block.ordinals(), block.ids(), block.revisions());
        if (block.valueSize() < 0 || block.valueSize() > block.values().length - RowBlock.PADDING_SIZE) {
            throw invalidArgument(
                    "row block has valueSize=%d, expected 0 to %d",
                    block.valueSize(), block.values().length - RowBlock.PADDING_SIZE);
        }
        Format format = formats.getValue(block.features());
        format.converter.convertRows(block.values(), block.valueSize(), rowCount, RowLayout.EMPTY_TAG, buffer);
        writeBuffer(format, rowCount, block.ordinals(), block.ids(), block.revisions());
    }

    /** Like {@link #writeRows}, for the result of {@link #exportRows} of a table with the same features. */
    public synchronized void importRows(ConvertedRows rows) {
        int rowCount = rows.rowCount();
        Format format = formats.getValue(rows.features());
        format.validator.copyRows(rows, buffer);
        importedKeys.reserveRows(rowCount);
        for (int row = 0; row < rowCount; row++) {
            int header = buffer.getRowOffset(row) + layout.getHeaderOffset();
            importedKeys.ids[row] = Bytes.getLong(buffer.getBytes(), header);
            importedKeys.revisions[row] = Bytes.getLong(buffer.getBytes(), header + RowLayout.REVISION_OFFSET);
        }
        checkKeys(rowCount, rows.ordinals(), importedKeys.ids, importedKeys.revisions);
        writeBuffer(format, rowCount, rows.ordinals(), importedKeys.ids, importedKeys.revisions);
    }

    /**
     * Passes about 128 KiB of the rows from {@code fromOrdinal} to {@code sink}, grouped by their features.
     *
     * @param selector returns the first ordinal to export from its argument on, which may be {@code toOrdinal} or more
     * @return the ordinal to continue at, which is above {@code fromOrdinal} and at most the larger {@code toOrdinal}
     */
    public synchronized int exportRows(
            int fromOrdinal, int toOrdinal, IntUnaryOperator selector, Consumer<ConvertedRows> sink) {
        checkOpen();
        return exporter.exportRows(fromOrdinal, toOrdinal, selector, sink);
    }

    private void writeBuffer(Format format, int rowCount, int[] ordinals, long[] ids, long[] revisions) {
        pendingTags = Ints.ensureCapacity(pendingTags, rowCount, 0);
        Arrays.fill(pendingTags, 0, rowCount, format.tag);
        if (format.tag != RowLayout.EMPTY_TAG && rowCount > 0) {
            for (int row = 0; row < rowCount; row++) {
                strides.addRow(buffer.getRowSize(row));
            }
            slots.growTo(reservedOrdinalCount, strides.selectStride());
        }
        replaceRows(rowCount, ordinals, ids, revisions);
    }

    /** Fails like {@link #writeRows}. */
    public synchronized void copyRows(RowCopies copies) {
        int rowCount = copies.rowCount();
        checkKeys(rowCount, copies.ordinals(), copies.ids(), copies.revisions());
        checkLength(rowCount, Math.min(copies.sourceOrdinals().length, copies.sourceRevisions().length));
        pendingTags = Ints.ensureCapacity(pendingTags, rowCount, 0);
        buffer.clear();
        for (int row = 0; row < rowCount; row++) {
            int source = copies.sourceOrdinals()[row];
            pendingTags[row] = findTag(source, copies.ids()[row], copies.sourceRevisions()[row]);
            if (pendingTags[row] != RowLayout.EMPTY_TAG) {
                slots.readRow(source, buffer);
            }
        }
        replaceRows(rowCount, copies.ordinals(), copies.ids(), copies.revisions());
    }

    /** Frees the memory once the frames in progress have finished. Later frames find no row, and later writes fail. */
    @Override
    public synchronized void close() {
        closed = true;
        slots.freeMemory();
        formats.clear();
        dropBuffers();
    }

    TableMemory getMemory() {
        return memory;
    }

    RowLayout getLayout() {
        return layout;
    }

    RowTags getTags() {
        return tags;
    }

    SlotDirectory getDirectory() {
        return slots.getDirectory();
    }

    private Format createFormat(Signature rowFeatures) {
        if (!features.containsAll(rowFeatures)) {
            throw invalidArgument("row block has features %s, expected a subset of %s", rowFeatures, features);
        }
        return new Format(
                tags.registerFeatures(rowFeatures),
                new RowConverter(ResidentFormat.createLayouts(rowFeatures), layout),
                new RowValidator(rowFeatures, layout));
    }

    private int findTag(int ordinal, long id, long revision) {
        if (!slots.getDirectory().containsOrdinal(ordinal)) {
            return RowLayout.EMPTY_TAG;
        }
        long header = slots.getHeader(ordinal);
        return ALL.get(LONG, header) == id && ALL.get(LONG, header + RowLayout.REVISION_OFFSET) == revision
                ? ALL.get(INT, header + RowLayout.TAG_OFFSET)
                : RowLayout.EMPTY_TAG;
    }

    /** Writes the pending rows. Of rows with equal ordinals, the last stays. */
    private void replaceRows(int rowCount, int[] ordinals, long[] ids, long[] revisions) {
        // Without slots, every ordinal and every pending row is empty.
        if (slots.getDirectory().getOrdinalCount() > 0) {
            slots.acquireBytes(measureOverflow(rowCount, ordinals));
            if (invalidateSlots(rowCount, ordinals)) {
                memory.awaitFrames();
            }
            writeSlots(rowCount, ordinals, ids, revisions);
        }
        if (buffer.getBytes().length > MAX_RETAINED_SIZE) {
            dropBuffers();
        }
    }

    private long measureOverflow(int rowCount, int[] ordinals) {
        long size = 0;
        int bufferRow = 0;
        for (int row = 0; row < rowCount; row++) {
            if (pendingTags[row] != RowLayout.EMPTY_TAG) {
                size += slots.measureOverflow(ordinals[row], buffer.getRowSize(bufferRow++));
            }
        }
        return size;
    }

    /** Returns whether any of the slots had a row. */
    private boolean invalidateSlots(int rowCount, int[] ordinals) {
        int tagBits = 0;
        for (int row = 0; row < rowCount; row++) {
            long tag = slots.getHeader(ordinals[row]) + RowLayout.TAG_OFFSET;
            tagBits |= ALL.get(INT, tag);
            ALL.set(INT, tag, RowLayout.EMPTY_TAG);
        }
        return tagBits != RowLayout.EMPTY_TAG;
    }

    private void writeSlots(int rowCount, int[] ordinals, long[] ids, long[] revisions) {
        byte[] bytes = buffer.getBytes();
        int bufferRow = 0;
        for (int row = 0; row < rowCount; row++) {
            long slotHeader = slots.getHeader(ordinals[row]);
            // The block has already published another row at this ordinal.
            if (ALL.get(INT, slotHeader + RowLayout.TAG_OFFSET) != RowLayout.EMPTY_TAG) {
                ALL.set(INT, slotHeader + RowLayout.TAG_OFFSET, RowLayout.EMPTY_TAG);
                memory.awaitFrames();
            }
            if (pendingTags[row] == RowLayout.EMPTY_TAG) {
                slots.freeOverflow(slotHeader);
                continue;
            }
            int offset = buffer.getRowOffset(bufferRow);
            int header = offset + layout.getHeaderOffset();
            Bytes.setLong(bytes, header, ids[row]);
            Bytes.setLong(bytes, header + RowLayout.REVISION_OFFSET, revisions[row]);
            Bytes.setInt(bytes, header + RowLayout.TAG_OFFSET, RowLayout.EMPTY_TAG);
            slots.writeRow(ordinals[row], bytes, offset, buffer.getRowSize(bufferRow++));
            VarHandle.releaseFence();
            ALL.set(INT, slotHeader + RowLayout.TAG_OFFSET, pendingTags[row]);
        }
    }

    private void dropBuffers() {
        exporter.dropBuffers();
        buffer = new RowBuffer();
        pendingTags = new int[0];
    }

    private void checkKeys(int rowCount, int[] ordinals, long[] ids, long[] revisions) {
        checkOpen();
        checkLength(rowCount, Ints.min(ordinals.length, ids.length, revisions.length));
        for (int row = 0; row < rowCount; row++) {
            if (ordinals[row] < 0 || ordinals[row] >= reservedOrdinalCount) {
                throw invalidArgument(
                        "row %d has ordinal=%d, but the table has %d ordinals",
                        row, ordinals[row], reservedOrdinalCount);
            }
        }
    }

    private static void checkLength(int rowCount, int arrayLength) {
        if (rowCount < 0 || rowCount > arrayLength) {
            throw invalidArgument("rowCount=%d, expected 0 to the arrays' length of %d", rowCount, arrayLength);
        }
    }

    private void checkOpen() {
        if (closed) {
            throw new TrimfanException(Code.FAILED_PRECONDITION, "the row table of %s is closed", features);
        }
    }
}
