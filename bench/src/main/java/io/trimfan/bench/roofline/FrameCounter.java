package io.trimfan.bench.roofline;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.channel.SimpleChannelInboundHandler;

/** Discards what a connection receives, and reports each {@code frameSize} bytes. */
final class FrameCounter extends SimpleChannelInboundHandler<ByteBuf> {
    static final RecvByteBufAllocator READ_BUFFERS = new FixedRecvByteBufAllocator(128 << 10);

    private final int frameSize;
    private final Runnable frameListener;
    private long pendingByteCount;

    FrameCounter(int frameSize, Runnable frameListener) {
        this.frameSize = frameSize;
        this.frameListener = frameListener;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
        for (pendingByteCount += bytes.readableBytes(); pendingByteCount >= frameSize; pendingByteCount -= frameSize) {
            frameListener.run();
        }
        // Replies to the frames of one read share a system call.
        context.flush();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        var _ = context.close();
    }
}
