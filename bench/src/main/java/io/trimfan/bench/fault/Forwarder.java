package io.trimfan.bench.fault;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Copies one direction of a proxied connection, holding each chunk, and the end of the stream, for the link's current
 * delay. A blocked link has an infinite delay: as with dropped packets, nothing arrives, the sender's socket fills, and
 * everything arrives in order once the link is restored. Both channels share one event loop.
 */
@SuppressWarnings(
        "FutureReturnValueIgnored") // A failed write closes its channel, which the opposite Forwarder handles.
final class Forwarder extends ChannelInboundHandlerAdapter {
    static final long BLOCKED = Long.MAX_VALUE;
    static final long POLL_INTERVAL_MILLIS = 1;

    private static final int MAX_QUEUED_BYTES = 32 << 20;

    /** Null {@code bytes} mark the end of the stream. */
    private record Chunk(@Nullable ByteBuf bytes, long arrivalNanos) {}

    private final Channel source;
    private final Channel destination;
    private final LongSupplier delayNanos;
    private final Queue<Chunk> chunks = new ArrayDeque<>();
    private int queuedBytes;
    private boolean isPollScheduled;

    Forwarder(Channel source, Channel destination, LongSupplier delayNanos) {
        this.source = source;
        this.destination = destination;
        this.delayNanos = delayNanos;
    }

    void start() {
        source.pipeline().addLast(this);
        source.closeFuture().addListener(_ -> enqueueChunk(null));
        source.config().setAutoRead(true);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf bytes = (ByteBuf) message;
        queuedBytes += bytes.readableBytes();
        enqueueChunk(bytes);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        context.close();
    }

    private void enqueueChunk(@Nullable ByteBuf bytes) {
        chunks.add(new Chunk(bytes, System.nanoTime()));
        forwardDueChunks();
    }

    private void forwardDueChunks() {
        long delay = delayNanos.getAsLong();
        while (!chunks.isEmpty() && System.nanoTime() - chunks.element().arrivalNanos() >= delay) {
            ByteBuf bytes = chunks.remove().bytes();
            if (bytes == null) {
                destination.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
            } else {
                queuedBytes -= bytes.readableBytes();
                destination.writeAndFlush(bytes);
            }
        }
        boolean canRead = delay != BLOCKED && queuedBytes < MAX_QUEUED_BYTES && destination.isWritable();
        source.config().setAutoRead(canRead);
        if (!isPollScheduled && (!chunks.isEmpty() || (!canRead && source.isOpen()))) {
            isPollScheduled = true;
            source.eventLoop().schedule(this::pollLink, POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    private void pollLink() {
        isPollScheduled = false;
        forwardDueChunks();
    }
}
