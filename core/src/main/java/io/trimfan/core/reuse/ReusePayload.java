package io.trimfan.core.reuse;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.trimfan.core.Bytes;
import io.trimfan.core.Prefetch;
import io.trimfan.core.column.PayloadColumns;
import io.trimfan.core.row.GroupTrimmer;
import io.trimfan.core.row.PackedRows;
import io.trimfan.core.snapshot.FetchedRows;
import io.trimfan.core.snapshot.Projection;
import io.trimfan.core.snapshot.Unscored;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;

/**
 * The reuse payloads of one projection. A leaf's payload is the shared part, followed directly by an inline part with
 * the rows that this leaf is expected to lack. A row is trimmed when a first inline part needs it. Row numbers are those
 * of the projection. Every inline part also has the rows with cold-start values, which no leaf caches.
 */
public final class ReusePayload {
    private static final int SAMPLE_ROW_COUNT = 16;

    record Group(PackedRows source, GroupTrimmer trimmer) {}

    private final List<Group> groups;
    private final RowBatch rows;
    private final Consumer<RowBatch> recycler;
    private final int rowCount;
    private final int plainSize;
    private final List<Unscored> unscored;
    private final BitSet uncacheableRows = new BitSet(0);
    private boolean released;

    ReusePayload(Projection projection, List<Group> groups, RowBatch rows, Consumer<RowBatch> recycler) {

        this.groups = groups;
        this.rows = rows;
        this.recycler = recycler;
        unscored = projection.getUnscored();
        rowCount = projection.getRowCount();
        PayloadColumns plain = projection.getNonCandidatePayload();
        plainSize = plain.getSize();
        rows.plainColumns = Bytes.ensureCapacity(rows.plainColumns, plainSize);
        plain.writeTo(MemorySegment.ofArray(rows.plainColumns));

        FetchedRows candidates = projection.getSnapshot().candidates();
        BitSet coldStart = projection.getSnapshot().findColdStartCandidates(List.of(projection.getSignature()));
        rows.reset(rowCount);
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
        return rowCount;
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
        return plainSize + Math.round(rowSize * getRowCount());
    }

    public int getSharedSize() {
        return Integer.BYTES + plainSize + getRowCount() * ReuseFormat.KEY_SIZE;
    }

    /** Writes {@link #getSharedSize} bytes at offset 0 of {@code target}. */
    public void writeSharedPart(MemorySegment target) {
        checkNotReleased();

        target.asByteBuffer()
                .order(LITTLE_ENDIAN)
                .putInt(plainSize)
                .put(rows.plainColumns, 0, plainSize)
                .put(rows.keys, 0, rows.getKeySize());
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

    /**
     * Converts the candidate indexes that answer a {@link RowQuery} to rows. They differ if a candidate is unscored.
     */
    public BitSet toRows(BitSet candidateIndexes) {
        BitSet selectedRows = new BitSet(rowCount);
        int skippedCount = 0;
        for (int index = candidateIndexes.nextSetBit(0); index >= 0; index = candidateIndexes.nextSetBit(index + 1)) {
            while (skippedCount < unscored.size() && unscored.get(skippedCount).index() < index) {
                skippedCount++;
            }
            if (skippedCount == unscored.size() || unscored.get(skippedCount).index() != index) {
                selectedRows.set(index - skippedCount);
            }
        }
        return selectedRows;
    }

    /** Returns this payload's memory to its encoder, on the encoder's thread. Omitting the call only causes garbage. */
    public void release() {
        if (!released) {
            released = true;
            recycler.accept(rows);
        }
    }

    private BitSet addUncacheable(BitSet inlineRows) {
        BitSet included = inlineRows.get(0, getRowCount());
        included.or(uncacheableRows);
        return included;
    }

    /** Makes the rows available, and returns their total size. */
    private int trimRows(BitSet included) {
        checkNotReleased();
        for (Group group : groups) {
            long sum = 0;
            for (int row = included.nextSetBit(0); row >= 0; row = included.nextSetBit(row + 1)) {
                sum += rows.isAvailable(row) ? 0 : group.source().touchRow(row);
            }
            Prefetch.consumeSum(sum);
        }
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

    private void checkNotReleased() {
        checkState(!released, "the reuse payload has been released");
    }
}
