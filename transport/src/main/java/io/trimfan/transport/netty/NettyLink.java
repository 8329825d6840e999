package io.trimfan.transport.netty;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslHandler;
import io.trimfan.transport.Frame;
import io.trimfan.transport.Link;
import io.trimfan.transport.LinkListener;
import io.trimfan.transport.Message;
import io.trimfan.transport.MessageCodec;
import io.trimfan.transport.Scheduler;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A {@link Link} over a Netty channel, and that channel's last handler. */
final class NettyLink extends ByteToMessageDecoder implements Link {
    private static final WriteBufferWaterMark SEND_QUEUE_LIMITS = new WriteBufferWaterMark(2 << 20, 4 << 20);

    private final Channel channel;
    private final LinkListener listener;
    private final Scheduler scheduler;
    private int maxBodyLength = Frame.MAX_HANDSHAKE_BODY_LENGTH;

    private boolean closed;
    private @Nullable Throwable failure;

    private NettyLink(Channel channel, LinkListener listener) {
        this.channel = channel;
        this.listener = listener;
        scheduler = new EventLoopScheduler(channel.eventLoop());
    }

    /** Attaches {@code listener}. Without TLS, a frame of up to {@code readSize} bytes is decoded where it was read. */
    static void install(Channel channel, LinkListener listener, int readSize) {
        NettyLink link = new NettyLink(channel, listener);
        channel.config()
                .setAllocator(Frame.ALLOCATOR)
                .setRecvByteBufAllocator(
                        channel.pipeline().get(SslHandler.class) == null
                                ? new AppendingReadAllocator(readSize, link::internalBuffer)
                                : new FixedRecvByteBufAllocator(readSize))
                .setWriteBufferWaterMark(SEND_QUEUE_LIMITS);
        channel.pipeline().addLast(link);
    }

    @Override
    public int send(Message message) {
        Frame frame = MessageCodec.encode(message);
        int frameLength = frame.getLength();
        var _ = channel.writeAndFlush(frame.joinBuffers(), channel.voidPromise());
        return frameLength;
    }

    @Override
    public boolean isWritable() {
        return channel.isWritable();
    }

    @Override
    public Scheduler getScheduler() {
        return scheduler;
    }

    @Override
    public void close() {
        closed = true;
        var _ = channel.close();
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        listener.onOpen(this);
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
        if (closed) {
            input.skipBytes(input.readableBytes());
            return;
        }
        Frame frame = Frame.read(input, maxBodyLength);
        if (frame != null) {
            listener.onMessage(MessageCodec.decode(frame), frame.getLength());
            maxBodyLength = Frame.MAX_BODY_LENGTH;
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (!closed) {
            failure = cause instanceof DecoderException ? cause.getCause() : cause;
            close();
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        closed = true;
        listener.onClose(failure);
    }
}
