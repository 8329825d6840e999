package io.trimfan.reuse.root;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.trimfan.core.catalog.SignatureId;
import io.trimfan.core.snapshot.Projection;
import io.trimfan.reuse.ReuseFormat;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;

/** Writes the {@linkplain ReuseFormat delta} of a reuse payload, for one projection and one set of added features. */
public final class DeltaWriter {
    private final Projection projection;
    private final RowKeys keys;
    private final RowTrimmer trimmer;
    private final TrimmedRows rows;
    private final double meanRowSize;

    DeltaWriter(ReusePayload payload, RowTrimmer trimmer, TrimmedRows rows) {
        projection = payload.getProjection();
        keys = payload.getKeys();
        this.trimmer = trimmer;
        this.rows = rows;
        rows.reset(projection.getRowCount());
        meanRowSize = payload.getSample().estimateTotal(this::trimRow) / projection.getRowCount();
    }

    /** Estimates {@link #getSize} without the rows' values. */
    public long estimateSize(RowDelta delta) {
        return getPrefixSize(delta) + Math.round(meanRowSize * delta.rows().cardinality());
    }

    public long getSize(RowDelta delta) {
        long size = getPrefixSize(delta);
        BitSet deltaRows = delta.rows();
        for (int row = deltaRows.nextSetBit(0); row >= 0; row = deltaRows.nextSetBit(row + 1)) {
            size += trimRow(row);
        }
        return size;
    }

    /** Writes {@link #getSize} bytes at offset 0 of {@code target}. */
    public void writeDelta(RowDelta delta, MemorySegment target) {
        SignatureId baseId = delta.base().getSignature().getId();
        BitSet deltaRows = delta.rows();
        ByteBuffer buffer = target.asByteBuffer()
                .order(LITTLE_ENDIAN)
                .putLong(baseId.high())
                .putLong(baseId.low())
                .putLong(delta.basePosition())
                .put(Arrays.copyOf(deltaRows.toByteArray(), ReuseFormat.getBitSetSize(projection.getRowCount())));
        RowKeys baseKeys = delta.baseKeys();
        if (baseKeys != null) {
            byte[] keyPair = new byte[2 * ReuseFormat.KEY_SIZE];
            for (int row = deltaRows.nextSetBit(0); row >= 0; row = deltaRows.nextSetBit(row + 1)) {
                baseKeys.writeKey(row, keyPair, 0);
                keys.writeKey(row, keyPair, ReuseFormat.KEY_SIZE);
                buffer.put(keyPair);
            }
        }
        for (int row = deltaRows.nextSetBit(0); row >= 0; row = deltaRows.nextSetBit(row + 1)) {
            int size = trimRow(row);
            buffer.put(rows.bytes, rows.offsets[row], size);
        }
    }

    boolean matchesInput(Projection otherProjection, RowTrimmer otherTrimmer) {
        return projection.equals(otherProjection) && trimmer.equals(otherTrimmer);
    }

    private int getPrefixSize(RowDelta delta) {
        int keyCount = delta.baseKeys() == null ? 0 : 2 * delta.rows().cardinality();
        return keyCount * ReuseFormat.KEY_SIZE
                + ReuseFormat.DELTA_HEADER_SIZE
                + ReuseFormat.getBitSetSize(projection.getRowCount());
    }

    /** Trims a row unless that has been done, and returns its size. */
    private int trimRow(int row) {
        if (rows.sizes[row] == 0) {
            rows.offsets[row] = rows.end;
            trimmer.trimDeltaRow(projection.getSnapshot(), projection.getCandidateIndex(row), rows);
            rows.sizes[row] = rows.end - rows.offsets[row];
        }
        return rows.sizes[row];
    }
}
