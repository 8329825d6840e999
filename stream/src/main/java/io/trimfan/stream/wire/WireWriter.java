package io.trimfan.stream.wire;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.trimfan.core.Bytes;
import io.trimfan.core.Json;
import io.trimfan.transport.Link;
import io.trimfan.transport.Message;
import io.trimfan.transport.Payload;
import java.util.BitSet;

/** Builds the payload of a frame, which {@link WireReader} reads. Not thread-safe. */
public final class WireWriter {
    private static final int MAX_VARINT_SIZE = 10;

    private byte[] bytes = new byte[0];
    private int size;

    /** Writes an unsigned LEB128 integer. */
    @CanIgnoreReturnValue
    public WireWriter writeVarint(long value) {
        byte[] target = reserveBytes(MAX_VARINT_SIZE);
        int offset = size;
        long rest = value;
        for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
            target[offset++] = (byte) (rest | 0x80);
        }
        target[offset] = (byte) rest;
        size = offset + 1;
        return this;
    }

    /** Writes a zigzag varint, which is short for a small value of either sign. */
    @CanIgnoreReturnValue
    public WireWriter writeSigned(long value) {
        return writeVarint((value << 1) ^ (value >> (Long.SIZE - 1)));
    }

    @CanIgnoreReturnValue
    public WireWriter writeBoolean(boolean value) {
        return writeVarint(value ? 1 : 0);
    }

    /** Writes a time, or {@link Long#MAX_VALUE} for none, rounded down to a whole number of milliseconds from {@code nowNanos}. */
    @CanIgnoreReturnValue
    public WireWriter writeExpiry(long expiryNanos, long nowNanos) {
        if (expiryNanos == Long.MAX_VALUE) {
            return writeSigned(0);
        }
        long millis = Math.floorDiv(expiryNanos - nowNanos, 1_000_000L);
        return writeSigned(millis < 0 ? millis : millis + 1);
    }

    /** Writes {@code length}, and then the bytes. */
    @CanIgnoreReturnValue
    public WireWriter writeBytes(byte[] source, int offset, int length) {
        writeVarint(length);
        return appendBytes(source, offset, length);
    }

    @CanIgnoreReturnValue
    public WireWriter writeBytes(byte[] source) {
        return writeBytes(source, 0, source.length);
    }

    /** Writes the content of {@code section} as {@link #writeBytes} would, and clears it. */
    @CanIgnoreReturnValue
    public WireWriter moveBytes(WireWriter section) {
        writeBytes(section.bytes, 0, section.size);
        section.size = 0;
        return this;
    }

    /** Appends the content of {@code section} without a length, and clears it. */
    @CanIgnoreReturnValue
    public WireWriter moveFields(WireWriter section) {
        appendBytes(section.bytes, 0, section.size);
        section.size = 0;
        return this;
    }

    /** Appends {@code length} bytes of {@code section} without a length. */
    @CanIgnoreReturnValue
    public WireWriter copyFields(WireWriter section, int offset, int length) {
        return appendBytes(section.bytes, offset, length);
    }

    @CanIgnoreReturnValue
    public WireWriter writeJson(Object value) {
        return writeBytes(Json.toBytes(value));
    }

    @CanIgnoreReturnValue
    public WireWriter writeBitSet(BitSet bits) {
        return writeBytes(bits.toByteArray());
    }

    /** Returns the array, with room for {@code byteCount} bytes from {@link #getSize}. The caller then calls {@link #setSize}. */
    public byte[] reserveBytes(int byteCount) {
        if (byteCount > bytes.length - size) {
            bytes = Bytes.ensureCapacity(bytes, (long) size + byteCount);
        }
        return bytes;
    }

    public int getSize() {
        return size;
    }

    public void setSize(int newSize) {
        size = newSize;
    }

    /** Sends the content, clears it, and returns the frame's length on the wire. */
    @CanIgnoreReturnValue
    public int sendFrame(Link link, FrameKind kind) {
        Payload payload =
                Payload.of(Payload.allocateBuffer(Payload.checkSize(size)).writeBytes(bytes, 0, size));
        size = 0;
        try {
            return link.send(new Message.StreamFrame(kind.getCode(), payload));
        } finally {
            payload.release();
        }
    }

    @CanIgnoreReturnValue
    private WireWriter appendBytes(byte[] source, int offset, int length) {
        System.arraycopy(source, offset, reserveBytes(length), size, length);
        size += length;
        return this;
    }
}
