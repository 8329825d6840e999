package io.trimfan.transport.netty;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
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
import io.trimfan.transport.MovableLinkListener;
import io.trimfan.transport.Scheduler;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** A {@link Link} over a Netty channel, and that channel's last handler. */
final class NettyLink extends ByteToMessageDecoder implements Link, LinkBalancer.Member<EventLoop> {
    private static final WriteBufferWaterMark SEND_QUEUE_LIMITS = new WriteBufferWaterMark(2 << 20, 4 << 20);

    /** How long the answer to one frame of a read may wait for the answers to the next. */
    private static final long MAX_FLUSH_DELAY_NANOS = MILLISECONDS.toNanos(2);

    private final Channel channel;
    private final DeferredFlushes flushes;
    private final LinkListener listener;
    private final ChannelScheduler scheduler;
    private final AtomicLong busyNanos = new AtomicLong();
    private int maxBodyLength = Frame.MAX_HANDSHAKE_BODY_LENGTH;

    private long lastFlushNanos;
    private boolean local;
    private boolean compressesSignatures;
    private boolean closed;
    private boolean closeReported;
    private @Nullable Throwable failure;

    private NettyLink(Channel channel, LinkListener listener, DeferredFlushes flushes) {
        this.flushes = flushes;
        this.channel = channel;
        this.listener = listener;
        scheduler = new ChannelScheduler(channel);
    }

    /** Attaches {@code listener}. Without TLS, a frame of up to {@code readSize} bytes is decoded where it was read. */
    @CanIgnoreReturnValue
    static NettyLink install(Channel channel, LinkListener listener, DeferredFlushes flushes, int readSize) {
        NettyLink link = new NettyLink(channel, listener, flushes);
        channel.config()
                .setAllocator(Frame.ALLOCATOR)
                .setRecvByteBufAllocator(
                        channel.pipeline().get(SslHandler.class) == null
                                ? new AppendingReadAllocator(readSize, link::internalBuffer)
                                : new FixedRecvByteBufAllocator(readSize))
                .setWriteBufferWaterMark(SEND_QUEUE_LIMITS);
        channel.pipeline().addLast(link);
        return link;
    }

    @Override
    public int send(Message message) {
        Frame frame = MessageCodec.encode(message, compressesSignatures);
        int frameLength = frame.getLength();
        flushes.writeFrame(channel, frame.joinBuffers());
        return frameLength;
    }

    @Override
    public void enableCompression() {
        compressesSignatures = true;
    }

    @Override
    public void flush() {
        flushes.flushChannels();
    }

    @Override
    public boolean isLocal() {
        return local;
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
        var _ = channel.flush().close();
    }

    @Override
    public EventLoop getThread() {
        return channel.eventLoop();
    }

    @Override
    public long getBusyNanos() {
        return busyNanos.get();
    }

    /** Requires a {@link MovableLinkListener}, and {@link DeferredFlushes} of its own. */
    @Override
    public void moveToThread(EventLoop target) {
        MovableLinkListener movable = (MovableLinkListener) listener;
        scheduler.execute(() -> {
            if (closed || !channel.isActive()) {
                return;
            }
            scheduler.moveChannel(
                    target,
                    movable::onThreadExit,
                    () -> {
                        movable.onThreadEntry();
                        // The old thread was waiting for room in the socket, if any bytes are queued.
                        channel.flush();
                    },
                    this::reportClose);
        });
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        InetAddress peer = ((InetSocketAddress) channel.remoteAddress()).getAddress();
        local = peer.isLoopbackAddress() || peer.equals(((InetSocketAddress) channel.localAddress()).getAddress());
        listener.onOpen(this);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) throws Exception {
        long startNanos = System.nanoTime();
        lastFlushNanos = startNanos;
        try {
            super.channelRead(context, bytes);
        } finally {
            flushes.flushChannels();
            busyNanos.addAndGet(System.nanoTime() - startNanos);
        }
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
        if (closed) {
            input.skipBytes(input.readableBytes());
            return;
        }
        Frame frame = Frame.read(input, maxBodyLength);
        if (frame != null) {
            flushes.runDeferring(() -> listener.onMessage(MessageCodec.decode(frame), frame.getLength()));
            if (input.isReadable() && System.nanoTime() - lastFlushNanos > MAX_FLUSH_DELAY_NANOS) {
                flushes.flushChannels();
                lastFlushNanos = System.nanoTime();
            }
            maxBodyLength = Frame.MAX_BODY_LENGTH;
        } else {
            listener.onPartialFrame();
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
        reportClose();
    }

    private void reportClose() {
        closed = true;
        if (!closeReported) {
            closeReported = true;
            listener.onClose(failure);
        }
    }
}
