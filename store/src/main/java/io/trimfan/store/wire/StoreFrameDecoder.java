package io.trimfan.store.wire;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.trimfan.transport.Frame;
import java.util.List;
import java.util.function.IntSupplier;

/** Turns the bytes of a connection into {@link StoreMessage.Envelope}s. */
public final class StoreFrameDecoder extends ByteToMessageDecoder {
    private static final int READ_SIZE = 256 << 10;

    /** Netty enlarges a larger buffer by 4 MiB at a time, so receiving a frame would take quadratic time. */
    private static final int MAX_LINEAR_GROWTH_BYTES = 8 << 20;

    private final IntSupplier maxBodyLength;

    private StoreFrameDecoder(IntSupplier maxBodyLength) {
        this.maxBodyLength = maxBodyLength;
    }

    /** Passes each message of {@code channel} to {@code handler}, which must close the channel after an exception. */
    public static void install(Channel channel, IntSupplier maxBodyLength, ChannelHandler handler) {
        channel.config().setRecvByteBufAllocator(new FixedRecvByteBufAllocator(READ_SIZE));
        channel.pipeline().addLast(new StoreFrameDecoder(maxBodyLength), handler);
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
        if (!context.channel().isActive()) {
            input.skipBytes(input.readableBytes());
            return;
        }
        Frame frame = Frame.read(input, maxBodyLength.getAsInt());
        if (frame != null) {
            output.add(StoreCodec.decode(frame));
        } else if (input.readableBytes() > MAX_LINEAR_GROWTH_BYTES && input.writableBytes() < READ_SIZE) {
            input.ensureWritable(input.readableBytes() / 2);
        }
    }
}
