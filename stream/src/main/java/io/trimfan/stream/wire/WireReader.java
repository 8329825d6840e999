package io.trimfan.stream.wire;

import io.netty.buffer.ByteBuf;
import io.trimfan.core.Bytes;
import io.trimfan.core.Json;
import io.trimfan.core.TrimfanException;
import io.trimfan.transport.Message;
import io.trimfan.transport.ProtocolException;
import java.util.Arrays;
import java.util.BitSet;

/** Reads what {@link WireWriter} wrote, one frame after another. Malformed input throws {@link ProtocolException}. */
public final class WireReader {
    private byte[] bytes = new byte[0];
    private int offset;
    private int size;

    /** Starts reading {@code message}, and returns its kind. */
    public FrameKind openFrame(Message message) {
        FrameKind kind = FrameKind.of(message);
        ByteBuf buffer = ((Message.StreamFrame) message).payload().buffer();
        size = buffer.readableBytes();
        offset = 0;
        bytes = Bytes.ensureCapacity(bytes, size);
        buffer.getBytes(buffer.readerIndex(), bytes, 0, size);
        return kind;
    }

    public long readVarint() {
        long value = 0;
        for (int shift = 0; shift < Long.SIZE && offset < size; shift += 7) {
            byte next = bytes[offset++];
            value |= (next & 0x7FL) << shift;
            if (next >= 0) {
                return value;
            }
        }
        throw new ProtocolException(
                "a stream frame of %d bytes has a malformed integer before offset %d", size, offset);
    }

    /** Reads a varint that must be less than {@code limit}. */
    public int readIndex(int limit) {
        long value = readVarint();
        if (value < 0 || value >= limit) {
            throw new ProtocolException("a stream frame has the value %d, expected less than %d", value, limit);
        }
        return (int) value;
    }

    public int readInt() {
        return readIndex(Integer.MAX_VALUE);
    }

    /** Reads a number of items that follow, each of at least one byte. */
    public int readCount() {
        int count = readInt();
        if (count > size - offset) {
            throw new ProtocolException("a stream frame announces %d items in %d bytes", count, size - offset);
        }
        return count;
    }

    public long readSigned() {
        long value = readVarint();
        return (value >>> 1) ^ -(value & 1);
    }

    public boolean readBoolean() {
        return readIndex(2) == 1;
    }

    /** {@code nowNanos} is the writer's argument, converted to the reader's clock. */
    public long readExpiry(long nowNanos) {
        long millis = readSigned();
        return millis == 0 ? Long.MAX_VALUE : nowNanos + (millis < 0 ? millis : millis - 1) * 1_000_000L;
    }

    /** Skips {@code length} bytes, as returned by {@link #readCount}, and returns their offset in {@link #getBytes}. */
    public int skipBytes(int length) {
        offset += length;
        return offset - length;
    }

    /** Returns the array that holds the frame, until the next one is opened. */
    public byte[] getBytes() {
        return bytes;
    }

    public byte[] readBytes() {
        int start = skipBytes(readCount());
        return Arrays.copyOfRange(bytes, start, offset);
    }

    public <T> T readJson(Class<T> type) {
        try {
            return Json.parse(readBytes(), type, type.getSimpleName());
        } catch (TrimfanException e) {
            throw new ProtocolException("a stream frame is malformed: %s", e.getMessage());
        }
    }

    public BitSet readBitSet() {
        return BitSet.valueOf(readBytes());
    }
}
