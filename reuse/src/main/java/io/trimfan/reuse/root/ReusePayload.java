package io.trimfan.reuse.root;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.trimfan.core.column.PayloadColumns;
import io.trimfan.core.snapshot.Projection;
import io.trimfan.reuse.ReuseFormat;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;

/**
 * The reuse payloads of one projection, which differ between leaves in their inline rows. Row numbers are those of the
 * projection. Every {@code inlineRows} must include {@link RowKeys#getUncacheableRows}.
 */
public final class ReusePayload {

    private final Projection projection;
    private final RowKeys keys;
    private final RowSample sample;
    private final RowTrimmer trimmer;
    private final TrimmedRows rows;
    private final int sharedSize;
    private final double inlineRowSize;

    ReusePayload(Projection projection, RowKeys keys, RowSample sample, RowTrimmer trimmer, TrimmedRows rows) {
        this.projection = projection;
        this.keys = keys;
        this.sample = sample;
        this.trimmer = trimmer;
        this.rows = rows;
        rows.reset(keys.getRowCount());
        PayloadColumns columns = projection.getNonCandidatePayload();
        sharedSize = columns.getSize();
        rows.reserveBytes(sharedSize);
        columns.writeTo(MemorySegment.ofArray(rows.bytes));
        rows.end = sharedSize;
        inlineRowSize =
                sample.isEmpty() ? trimmer.getMinRowSize() : sample.estimateTotal(this::trimRow) / keys.getRowCount();
    }

    public RowKeys getKeys() {
        return keys;
    }

    /** Estimates the plain payload's size from a sample of rows. Measuring it would read every row. */
    public long estimateRequiredBytes() {
        return sharedSize + Math.round((inlineRowSize - trimmer.getOverheadSize()) * keys.getRowCount());
    }

    /** Returns a lower bound of the required bytes: exact for {@code inlineRows}, and the least possible size for the other rows. */
    public long getMinRequiredBytes(BitSet inlineRows) {
        long inlineSize =
                getSize(inlineRows) - getEmptySize() + (long) inlineRows.cardinality() * ReuseFormat.HASH_SIZE;
        long otherSize = (long) (keys.getRowCount() - inlineRows.cardinality()) * trimmer.getMinRowSize();
        return sharedSize + inlineSize + otherSize - (long) Math.ceil(trimmer.getOverheadSize() * keys.getRowCount());
    }

    /** Estimates {@link #getSize} without the rows' values. */
    public long estimateSize(double inlineCount) {
        return getEmptySize() + Math.round(inlineCount * (inlineRowSize - ReuseFormat.HASH_SIZE));
    }

    /** Returns the candidates of {@code inlineRows} whose values the snapshot lacks. */
    public BitSet findCandidatesWithoutValues(BitSet inlineRows) {
        BitSet candidates = new BitSet(0);
        for (int row = inlineRows.nextSetBit(0); row >= 0; row = inlineRows.nextSetBit(row + 1)) {
            if (!hasValues(row)) {
                candidates.set(projection.getCandidateIndex(row));
            }
        }
        return candidates;
    }

    public long getSize(BitSet inlineRows) {
        long size = getEmptySize();
        for (int row = inlineRows.nextSetBit(0); row >= 0; row = inlineRows.nextSetBit(row + 1)) {
            size += trimRow(row) - ReuseFormat.HASH_SIZE;
        }
        return size;
    }

    /** Writes {@link #getSize} bytes at offset 0 of {@code target}. */
    public void writePayload(BitSet inlineRows, long journalPosition, MemorySegment target) {
        ByteBuffer buffer = target.asByteBuffer().order(LITTLE_ENDIAN);
        keys.writeDigest(buffer);
        buffer.putLong(journalPosition)
                .putInt(sharedSize)
                .put(rows.bytes, 0, sharedSize)
                .put(Arrays.copyOf(inlineRows.toByteArray(), ReuseFormat.getBitSetSize(keys.getRowCount())));
        keys.writeHashes(inlineRows, buffer);
        for (int row = inlineRows.nextSetBit(0); row >= 0; row = inlineRows.nextSetBit(row + 1)) {
            int size = trimRow(row);
            buffer.put(rows.bytes, rows.offsets[row], size);
        }
    }

    RowSample getSample() {
        return sample;
    }

    Projection getProjection() {
        return projection;
    }

    private long getEmptySize() {
        return (long) ReuseFormat.HEADER_SIZE
                + sharedSize
                + ReuseFormat.getBitSetSize(keys.getRowCount())
                + keys.getRowCount() * (long) ReuseFormat.HASH_SIZE;
    }

    private boolean hasValues(int row) {
        return projection.getSnapshot().candidates().hasValues(projection.getCandidateIndex(row));
    }

    /** Trims a row unless that has been done, and returns its size. */
    private int trimRow(int row) {
        if (rows.sizes[row] == 0) {
            rows.offsets[row] = rows.end;
            rows.reserveBytes(ReuseFormat.KEY_SIZE);
            keys.writeKey(row, rows.bytes, rows.end);
            rows.end += ReuseFormat.KEY_SIZE;
            trimmer.trimRow(projection.getSnapshot(), projection.getCandidateIndex(row), rows);
            rows.sizes[row] = rows.end - rows.offsets[row];
        }
        return rows.sizes[row];
    }
}
