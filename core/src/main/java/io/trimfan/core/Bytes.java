package io.trimfan.core;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.trimfan.core.TrimfanException.Code;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;

/** Unaligned little-endian access to byte arrays. Bit 0 of a bit set is the lowest bit of its first byte. */
public final class Bytes {
    /** The largest payload, and the largest scratch array from which one is built. */
    public static final int MAX_BUFFER_SIZE = 256 << 20;

    private static final VarHandle SHORT = MethodHandles.byteArrayViewVarHandle(short[].class, LITTLE_ENDIAN);
    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, LITTLE_ENDIAN);
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, LITTLE_ENDIAN);

    private Bytes() {}

    public static short getShort(byte[] bytes, int offset) {
        return (short) SHORT.get(bytes, offset);
    }

    public static void setShort(byte[] bytes, int offset, short value) {
        SHORT.set(bytes, offset, value);
    }

    public static int getInt(byte[] bytes, int offset) {
        return (int) INT.get(bytes, offset);
    }

    public static void setInt(byte[] bytes, int offset, int value) {
        INT.set(bytes, offset, value);
    }

    public static long getLong(byte[] bytes, int offset) {
        return (long) LONG.get(bytes, offset);
    }

    public static void setLong(byte[] bytes, int offset, long value) {
        LONG.set(bytes, offset, value);
    }

    /** Returns the sign-extended integer of {@code width} bytes: 1, 2, 4 or 8. */
    public static long getElement(byte[] bytes, int offset, int width) {
        return switch (width) {
            case 1 -> bytes[offset];
            case 2 -> getShort(bytes, offset);
            case 4 -> getInt(bytes, offset);
            default -> getLong(bytes, offset);
        };
    }

    /** Stores the low {@code width} bytes of {@code value}: 1, 2, 4 or 8. */
    public static void setElement(byte[] bytes, int offset, int width, long value) {
        switch (width) {
            case 1 -> bytes[offset] = (byte) value;
            case 2 -> setShort(bytes, offset, (short) value);
            case 4 -> setInt(bytes, offset, (int) value);
            default -> setLong(bytes, offset, value);
        }
    }

    /** Returns the long at {@code offset}, with zeros for any of its bytes that are past the array's end. */
    public static long getPaddedLong(byte[] bytes, int offset) {
        if (offset <= bytes.length - Long.BYTES) {
            return getLong(bytes, offset);
        }
        long word = 0;
        for (int index = bytes.length - 1; index >= offset; index--) {
            word = (word << Byte.SIZE) | Byte.toUnsignedLong(bytes[index]);
        }
        return word;
    }

    /** Returns the first {@code min(bitCount, 64)} bits at {@code offset}. */
    public static long getBits(byte[] bytes, int offset, int bitCount) {
        return bitCount >= Long.SIZE ? getLong(bytes, offset) : getPaddedLong(bytes, offset) & getLowMask(bitCount);
    }

    /** Returns a word whose lowest {@code min(bitCount, 64)} bits are set. */
    public static long getLowMask(int bitCount) {
        return bitCount >= Long.SIZE ? -1L : (1L << bitCount) - 1;
    }

    /** Returns the bits that {@code word << shift} discards, for a shift of 0 to 63. */
    public static long getShiftedOut(long word, int shift) {
        return (word >>> 1) >>> (Long.SIZE - 1 - shift);
    }

    /** Returns how many of the first {@code bitCount} bits at {@code offset} are set. */
    public static int countBits(byte[] bytes, int offset, int bitCount) {
        int wordCount = bitCount >>> 6;
        int count = Long.bitCount(getBits(bytes, offset + wordCount * Long.BYTES, bitCount & 63));
        for (int word = 0; word < wordCount; word++) {
            count += Long.bitCount(getLong(bytes, offset + word * Long.BYTES));
        }
        return count;
    }

    public static boolean isBitSet(byte[] bytes, int offset, int bit) {
        return (bytes[offset + (bit >>> 3)] & (1 << (bit & 7))) != 0;
    }

    public static void setBit(byte[] bytes, int bit) {
        bytes[bit >>> 3] |= (byte) (1 << (bit & 7));
    }

    public static void clearBit(byte[] bytes, int bit) {
        bytes[bit >>> 3] &= (byte) ~(1 << (bit & 7));
    }

    /** Returns {@code bytes}, or a larger copy if it is shorter than {@code capacity}. */
    public static byte[] ensureCapacity(byte[] bytes, long capacity) {
        return capacity <= bytes.length ? bytes : Arrays.copyOf(bytes, checkSize(capacity) + bytes.length / 4);
    }

    /** Returns {@code size}, or refuses it if it exceeds {@link #MAX_BUFFER_SIZE}. */
    public static int checkSize(long size) {
        if (size > MAX_BUFFER_SIZE) {
            throw new TrimfanException(
                    Code.TOO_LARGE, "feature values need %d bytes, above the limit of %d", size, MAX_BUFFER_SIZE);
        }
        return (int) size;
    }
}
