package io.trimfan.core.column;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.trimfan.core.Bytes;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;

/** Appends columns to a payload, with one cursor in its presence bits and one in its values. */
public final class PayloadWriter {
    private final ByteBuffer payload;
    private int valueOffset;
    private int presenceOffset;
    private long pendingBits;
    private int pendingBitCount;

    /** Starts a payload that fills {@code target}, which is native or backed by a byte array. */
    PayloadWriter(MemorySegment target, long presenceBitCount) {
        payload = target.asByteBuffer().order(LITTLE_ENDIAN);
        valueOffset = computeSize(presenceBitCount, 0);
    }

    /** Returns the size of a payload, or refuses one that is too large. */
    static int computeSize(long presenceBitCount, long valueSize) {
        return Bytes.checkSize(Math.ceilDiv(presenceBitCount, Byte.SIZE) + valueSize);
    }

    public void appendValues(byte[] source, int offset, int size) {
        // Most columns of one row fit in a word. Later columns overwrite its surplus bytes.
        if (size <= Long.BYTES && offset <= source.length - Long.BYTES && valueOffset <= payload.limit() - Long.BYTES) {
            payload.putLong(valueOffset, Bytes.getLong(source, offset));
        } else {
            payload.put(valueOffset, source, offset, size);
        }
        valueOffset += size;
    }

    public void appendPresence(boolean present) {
        appendBits(present ? 1 : 0, 1);
    }

    public void appendPresence(byte[] source, int offset, int bitCount) {
        int wordCount = bitCount >>> 6;
        int shift = pendingBitCount;
        int targetOffset = presenceOffset;
        long carry = pendingBits;
        for (int index = 0; index < wordCount; index++) {
            long word = Bytes.getLong(source, offset + index * Long.BYTES);
            payload.putLong(targetOffset + index * Long.BYTES, carry | (word << shift));
            carry = Bytes.getShiftedOut(word, shift);
        }
        pendingBits = carry;
        presenceOffset += wordCount * Long.BYTES;
        int tailBitCount = bitCount % Long.SIZE;
        appendBits(Bytes.getBits(source, offset + wordCount * Long.BYTES, tailBitCount), tailBitCount);
    }

    /** Writes the last presence bits. Call it once, after the last column. */
    void flushPresence() {
        for (int bit = 0; bit < pendingBitCount; bit += Byte.SIZE) {
            payload.put(presenceOffset++, (byte) (pendingBits >>> bit));
        }
    }

    // Requires bitCount < 64, and no higher bit set in bits.
    private void appendBits(long bits, int bitCount) {
        pendingBits |= bits << pendingBitCount;
        pendingBitCount += bitCount;
        if (pendingBitCount >= Long.SIZE) {
            payload.putLong(presenceOffset, pendingBits);
            presenceOffset += Long.BYTES;
            pendingBitCount -= Long.SIZE;
            pendingBits = bits >>> (bitCount - pendingBitCount);
        }
    }
}
