package io.trimfan.core.reuse;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.trimfan.core.Bytes;
import io.trimfan.core.column.PayloadColumns;
import io.trimfan.core.row.GroupTrimmer;
import io.trimfan.core.row.PackedRows;
import io.trimfan.core.snapshot.FetchedRows;
import io.trimfan.core.snapshot.Projection;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * The reuse payloads of one projection. A leaf's payload is the shared part, followed directly by an inline part with
 * the rows that this leaf is expected to lack. A row is trimmed when a first inline part needs it. Row numbers are those
 * of the projection.
 */
public final class ReusePayload {
    private static final int SAMPLE_ROW_COUNT = 16;

    record Group(PackedRows source, GroupTrimmer trimmer) {}

    private final Projection projection;
    private final List<Group> groups;
    private final RowBatch rows;
    private final BooleanSupplier isLatest;
    private final PayloadColumns plainColumns;
    private final BitSet uncacheableRows = new BitSet(0);

    ReusePayload(Projection projection, List<Group> groups, RowBatch rows, BooleanSupplier isLatest) {
        this.projection = projection;
        this.groups = groups;
        this.rows = rows;
        this.isLatest = isLatest;
        plainColumns = projection.getNonCandidatePayload();
        FetchedRows candidates = projection.getSnapshot().candidates();
        BitSet coldStart = projection.getSnapshot().findColdStartCandidates(List.of(projection.getSignature()));
        rows.reset(projection.getRowCount());
        for (int row = 0; row < rows.rowCount; row++) {
            int candidate = projection.getCandidateIndex(row);
            long revision = coldStart.get(candidate) ? ReuseFormat.NO_REVISION : candidates.getRevision(candidate);
            rows.setKey(row, candidates.ids()[candidate], revision);
            if (revision == ReuseFormat.NO_REVISION) {
                uncacheableRows.set(row);
            }
        }
    }

    public int getRowCount() {
        return projection.getRowCount();
    }

    public long getEntityId(int row) {
        return rows.getEntityId(row);
    }

    /** Returns 0 for a row with cold-start values, which every inline part includes and no leaf caches. */
    public long getRevision(int row) {
        return rows.getRevision(row);
    }

    /** Estimates the plain payload's size from a sample of rows. Measuring it would read every row. */
    public long estimateRequiredBytes() {
        BitSet sample = new BitSet(getRowCount());
        for (int index = 0; index < SAMPLE_ROW_COUNT; index++) {
            sample.set((2 * index + 1) * getRowCount() / (2 * SAMPLE_ROW_COUNT));
        }
        double rowSize = (double) trimRows(sample) / sample.cardinality();
        for (Group group : groups) {
            rowSize -= Integer.BYTES + (double) group.trimmer().getPaddingBitCount() / Byte.SIZE;
        }
        return plainColumns.getSize() + Math.round(rowSize * getRowCount());
    }

    public int getSharedSize() {
        return Integer.BYTES + plainColumns.getSize() + getRowCount() * ReuseFormat.KEY_SIZE;
    }

    /** Writes {@link #getSharedSize} bytes at offset 0 of {@code target}. */
    public void writeSharedPart(MemorySegment target) {
        checkLatest();
        plainColumns.writeTo(target.asSlice(Integer.BYTES));
        target.asByteBuffer()
                .order(LITTLE_ENDIAN)
                .putInt(0, plainColumns.getSize())
                .put(Integer.BYTES + plainColumns.getSize(), rows.keys, 0, rows.getKeySize());
    }

    public int getInlineSize(BitSet inlineRows) {
        return ReuseFormat.getBitSetSize(getRowCount()) + trimRows(addUncacheable(inlineRows));
    }

    /** Writes {@link #getInlineSize} bytes at offset 0 of {@code target}. */
    public void writeInlinePart(BitSet inlineRows, MemorySegment target) {
        BitSet included = addUncacheable(inlineRows);
        trimRows(included);
        ByteBuffer buffer = target.asByteBuffer();
        buffer.put(Arrays.copyOf(included.toByteArray(), ReuseFormat.getBitSetSize(getRowCount())));
        for (int row = included.nextSetBit(0); row >= 0; row = included.nextSetBit(row + 1)) {
            buffer.put(rows.bytes, rows.offsets[row], rows.sizes[row]);
        }
    }

    private BitSet addUncacheable(BitSet inlineRows) {
        BitSet included = inlineRows.get(0, getRowCount());
        included.or(uncacheableRows);
        return included;
    }

    /** Makes the rows available, and returns their total size. */
    private int trimRows(BitSet included) {
        checkLatest();
        int size = 0;
        for (int row = included.nextSetBit(0); row >= 0; row = included.nextSetBit(row + 1)) {
            if (!rows.isAvailable(row)) {
                trimRow(row);
            }
            size += rows.sizes[row];
        }
        return size;
    }

    private void trimRow(int row) {
        int size = 0;
        for (Group group : groups) {
            byte[] input = group.source().arrays()[row];
            int inputOffset = group.source().offsets()[row];
            rows.reserveBytes((long) size + Integer.BYTES + GroupTrimmer.getOutputCapacity(input, inputOffset));
            int groupSize = group.trimmer().trimGroup(input, inputOffset, rows.bytes, rows.end + size + Integer.BYTES);
            Bytes.setInt(rows.bytes, rows.end + size, groupSize);
            size += Integer.BYTES + groupSize;
        }
        rows.commitRow(row, size);
    }

    private void checkLatest() {
        projection.checkLatest();
        checkState(isLatest.getAsBoolean(), "a later call of preparePayload has reused this payload's rows");
    }
}
