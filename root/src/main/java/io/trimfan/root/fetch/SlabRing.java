package io.trimfan.root.fetch;

import static java.util.Objects.requireNonNull;

import io.trimfan.core.Bytes;
import io.trimfan.core.row.Row;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of cached rows, appended to large arrays of which the oldest is dropped whole. A slab is never overwritten,
 * so a request's views stay valid for as long as it holds them, and the garbage collector sees a few hundred objects
 * rather than millions. One thread at a time may write, and any number may call {@link #findBytes} meanwhile.
 */
final class SlabRing {
    /** No slab has this sequence number. */
    static final int NO_SEQUENCE = 0;

    /** With its array header, a slab fills one 4 MiB region of the collector exactly. */
    private static final int MAX_SLAB_SIZE = RowIndex.OFFSET_LIMIT - 64;

    private static final int MIN_SLAB_COUNT = 8;
    // Before each row: [0,8) its entity's ID, [8,12) its size.
    private static final int HEADER_SIZE = 16;
    private static final int SIZE_OFFSET = 8;

    /**
     * One array of the ring.
     *
     * @param content is cleared when the slab is dropped. This record is in the old generation by then, and even as garbage it would
     *     keep a young collection from freeing the array.
     */
    record Slab(int sequence, AtomicReference<byte @Nullable []> content, long openedNanos) {
        /** Returns the entity ID of each row of a slab that has not been dropped. */
        long[] listIds() {
            byte[] bytes = requireNonNull(content.get());
            long[] ids = new long[64];
            int count = 0;
            for (int offset = 0; offset < bytes.length - HEADER_SIZE; count++) {
                int size = Bytes.getInt(bytes, offset + SIZE_OFFSET);
                if (size == 0) {
                    break;
                }
                ids = count < ids.length ? ids : Arrays.copyOf(ids, 2 * count);
                ids[count] = Bytes.getLong(bytes, offset);
                offset += getOccupiedSize(size);
            }
            return Arrays.copyOf(ids, count);
        }
    }

    private final AtomicReferenceArray<@Nullable Slab> slabs;
    private final int slabCount;
    private final int slabSize;
    private int sequence = NO_SEQUENCE;
    private int writeOffset;

    SlabRing(long capacityBytes) {
        slabSize = Math.clamp(capacityBytes / MIN_SLAB_COUNT, 1, MAX_SLAB_SIZE);
        slabCount = (int) Math.max(1, capacityBytes / slabSize);
        slabs = new AtomicReferenceArray<>(2 * Integer.highestOneBit(slabCount));
        writeOffset = slabSize;
    }

    /** Returns null if the slab has been dropped. */
    byte @Nullable [] findBytes(int slabSequence) {
        Slab slab = slabs.getAcquire(getIndex(slabSequence));
        return slab != null && slab.sequence == slabSequence ? slab.content.get() : null;
    }

    int getSlabSize() {
        return slabSize;
    }

    /** Returns the sequence number of the slab that {@link #appendRow} writes to. */
    int getSequence() {
        return sequence;
    }

    int getFreeSize() {
        return slabSize - writeOffset;
    }

    /** Starts a new slab, and returns the one to drop with {@link #dropSlab}, if the ring is full. */
    @Nullable
    Slab openSlab(long nowNanos) {
        sequence++;
        slabs.set(getIndex(sequence), new Slab(sequence, new AtomicReference<>(new byte[slabSize]), nowNanos));
        writeOffset = 0;
        return slabs.get(getIndex(sequence - slabCount));
    }

    void dropSlab(Slab slab) {
        slabs.set(getIndex(slab.sequence), null);
        slab.content.set(null);
    }

    /** Copies a row whose {@link #getOccupiedSize} is at most {@link #getFreeSize}, and returns its offset. */
    int appendRow(long id, Row row) {
        byte[] bytes = requireNonNull(findBytes(sequence));
        Bytes.setLong(bytes, writeOffset, id);
        Bytes.setInt(bytes, writeOffset + SIZE_OFFSET, row.getByteSize());
        int rowOffset = writeOffset + HEADER_SIZE;
        row.copyTo(bytes, rowOffset);
        writeOffset += getOccupiedSize(row.getByteSize());
        return rowOffset;
    }

    static int getOccupiedSize(int rowSize) {
        return HEADER_SIZE + Math.ceilDiv(rowSize, RowIndex.OFFSET_ALIGNMENT) * RowIndex.OFFSET_ALIGNMENT;
    }

    private int getIndex(int slabSequence) {
        return slabSequence & (slabs.length() - 1);
    }
}
