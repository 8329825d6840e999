package io.trimfan.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import java.lang.foreign.MemorySegment;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/**
 * The body of a frame, with its checksum. Frames to several leaves share one payload, and so one checksum pass.
 *
 * <p>Its creator releases {@code buffer}. {@link Link#send} retains it for as long as the socket needs it.
 */
public record Payload(ByteBuf buffer, int checksum) {
    public static final Payload EMPTY = of(Unpooled.EMPTY_BUFFER);

    public static Payload of(ByteBuf buffer) {
        return new Payload(buffer, computeChecksum(buffer, buffer.readerIndex(), buffer.readableBytes()));
    }

    /** Returns a pooled off-heap payload of {@code size} bytes, which {@code writer} fills. */
    public static Payload create(int size, Consumer<MemorySegment> writer) {
        ByteBuf buffer = allocateBuffer(checkSize(size));
        return fillBuffer(buffer.writerIndex(buffer.writerIndex() + size), writer);
    }

    /** Returns a payload that owns {@code buffer}, after {@code writer} has filled its readable bytes. */
    public static Payload fillBuffer(ByteBuf buffer, Consumer<MemorySegment> writer) {
        try {
            writer.accept(MemorySegment.ofBuffer(buffer.nioBuffer()));
            return of(buffer.retain());
        } finally {
            buffer.release();
        }
    }

    /** Returns an empty buffer with room for a frame header before it. */
    public static ByteBuf allocateBuffer(int capacity) {
        int start = Frame.MAX_HEADER_LENGTH;
        return Frame.ALLOCATOR.directBuffer(start + capacity).setIndex(start, start);
    }

    public static int checkSize(long size) {
        if (size > Frame.MAX_BODY_LENGTH) {
            throw new TrimfanException(
                    Code.TOO_LARGE, "a payload of %d bytes exceeds the limit of %d", size, Frame.MAX_BODY_LENGTH);
        }
        return (int) size;
    }

    public int getSize() {
        return buffer.readableBytes();
    }

    /** Returns a view that is valid until the buffer is released. */
    public MemorySegment asSegment() {
        return MemorySegment.ofBuffer(buffer.nioBuffer());
    }

    /** Returns a payload with the same memory, which must be released separately. */
    Payload retainView() {
        return new Payload(buffer.retain().duplicate(), checksum);
    }

    public void release() {
        buffer.release();
    }

    static int computeChecksum(ByteBuf buffer, int offset, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(buffer.nioBuffer(offset, length));
        return (int) checksum.getValue();
    }
}
