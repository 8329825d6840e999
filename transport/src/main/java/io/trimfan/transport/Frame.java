package io.trimfan.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import org.jspecify.annotations.Nullable;

/**
 * The envelope of every message, as two buffers so that a shared body is never copied.
 *
 * <pre>
 * [0,4) CRC32C of the rest of the header   [4] header length   [5] message type
 * [6,10) body length   [10,14) CRC32C of the body   [14,header length) the message's fixed fields
 * </pre>
 *
 * The header has its own checksum so that a corrupt length is detected at once, not after waiting for that many bytes.
 */
public record Frame(ByteBuf header, Payload body) {
    public static final int MAX_BODY_LENGTH = 128 << 20;

    /** The limit before the handshake, which keeps a peer without credentials from reserving memory. */
    public static final int MAX_HANDSHAKE_BODY_LENGTH = 16 << 10;

    /** Has 16 MiB chunks: with the default 4 MiB, one request's payloads would allocate and free a whole chunk. */
    public static final ByteBufAllocator ALLOCATOR =
            new PooledByteBufAllocator(true, 1, Runtime.getRuntime().availableProcessors(), 8192, 11, 256, 64, false);

    private static final int HEADER_LENGTH_OFFSET = 4;
    private static final int TYPE_OFFSET = 5;
    private static final int BODY_LENGTH_OFFSET = 6;
    private static final int BODY_CHECKSUM_OFFSET = 10;
    private static final int FIELDS_OFFSET = 14;
    static final int MAX_HEADER_LENGTH = 64;

    /** Returns an empty header, positioned for the message's fixed fields. */
    public static ByteBuf allocateHeader() {
        return ALLOCATOR.directBuffer(MAX_HEADER_LENGTH, MAX_HEADER_LENGTH).writerIndex(FIELDS_OFFSET);
    }

    /** Completes {@code header}. The frame takes ownership of both buffers. */
    public static Frame of(int type, ByteBuf header, Payload body) {
        int headerLength = header.writerIndex();
        header.setByte(HEADER_LENGTH_OFFSET, headerLength)
                .setByte(TYPE_OFFSET, type)
                .setIntLE(BODY_LENGTH_OFFSET, body.getSize())
                .setIntLE(BODY_CHECKSUM_OFFSET, body.checksum())
                .setIntLE(0, computeHeaderChecksum(header, 0, headerLength));
        return new Frame(header, body);
    }

    /** Consumes and verifies the next frame, as a view of {@code input}. Returns null if it is still incomplete. */
    public static @Nullable Frame read(ByteBuf input, int maxBodyLength) {
        if (input.readableBytes() < FIELDS_OFFSET) {
            return null;
        }
        int offset = input.readerIndex();
        int headerLength = input.getUnsignedByte(offset + HEADER_LENGTH_OFFSET);
        if (headerLength < FIELDS_OFFSET || headerLength > MAX_HEADER_LENGTH) {
            throw new ProtocolException(
                    "frame header length is %d, expected %d to %d", headerLength, FIELDS_OFFSET, MAX_HEADER_LENGTH);
        }
        if (input.readableBytes() < headerLength) {
            return null;
        }
        if (input.getIntLE(offset) != computeHeaderChecksum(input, offset, headerLength)) {
            throw new ProtocolException("frame header of %d bytes does not match its checksum", headerLength);
        }
        long bodyLength = input.getUnsignedIntLE(offset + BODY_LENGTH_OFFSET);
        if (bodyLength > maxBodyLength) {
            throw new ProtocolException("frame body length is %d, above the limit of %d", bodyLength, maxBodyLength);
        }
        if (input.readableBytes() < headerLength + bodyLength) {
            return null;
        }
        Frame frame = new Frame(input.readSlice(headerLength), Payload.of(input.readSlice((int) bodyLength)));
        if (frame.body.checksum() != frame.header.getIntLE(BODY_CHECKSUM_OFFSET)) {
            throw new ProtocolException("frame body of %d bytes does not match its checksum", bodyLength);
        }
        return frame;
    }

    /**
     * Returns the frame as one buffer, which takes over both references. If the body has room before it that no other
     * frame is using, the result is contiguous. Netty would otherwise send the header alone, which wakes the peer twice.
     */
    public ByteBuf joinBuffers() {
        ByteBuf buffer = body.buffer();
        int start = buffer.readerIndex() - header.readableBytes();
        // The two references are the payload creator's and this frame's.
        if (start < 0 || buffer.refCnt() > 2) {
            return ALLOCATOR.compositeDirectBuffer(2).addComponents(true, header, buffer);
        }
        buffer.readerIndex(start).setBytes(start, header);
        header.release();
        return buffer;
    }

    public void release() {
        header.release();
        body.release();
    }

    public int getLength() {
        return header.readableBytes() + body.getSize();
    }

    public int getType() {
        return header.getUnsignedByte(TYPE_OFFSET);
    }

    public ByteBuf sliceFields() {
        return header.slice(FIELDS_OFFSET, header.readableBytes() - FIELDS_OFFSET);
    }

    private static int computeHeaderChecksum(ByteBuf buffer, int offset, int headerLength) {
        return Payload.computeChecksum(buffer, offset + HEADER_LENGTH_OFFSET, headerLength - HEADER_LENGTH_OFFSET);
    }
}
