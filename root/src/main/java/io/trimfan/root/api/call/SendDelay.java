package io.trimfan.root.api.call;

import static java.util.Objects.requireNonNull;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.ChannelPromise;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.LongSupplier;

/**
 * Measures how long a client connection's oldest unsent bytes have waited, which a new response would wait too. Only the
 * connection's event loop accesses it.
 */
public final class SendDelay extends ChannelOutboundHandlerAdapter {
    /** By default the kernel accepts megabytes that it cannot send yet, which would hide the backlog. */
    private static final long MAX_KERNEL_UNSENT_BYTES = 128 << 10;

    private final LongSupplier clock;

    /** The start times of the writes in progress, which complete in order. */
    private final Queue<Long> writeNanos = new ArrayDeque<>();

    SendDelay(LongSupplier clock) {
        this.clock = clock;
    }

    public static void registerConnection(ChannelPipeline pipeline) {
        if (pipeline.channel() instanceof EpollSocketChannel channel) {
            channel.config().setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, MAX_KERNEL_UNSENT_BYTES);
        }
        pipeline.addFirst(new SendDelay(System::nanoTime));
    }

    /** Returns 0 if nothing is waiting, or the connection has closed. */
    static long getDelayNanos(Channel channel) {
        SendDelay delay = channel.pipeline().get(SendDelay.class);
        return delay == null || delay.writeNanos.isEmpty()
                ? 0
                : delay.clock.getAsLong() - requireNonNull(delay.writeNanos.peek());
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        writeNanos.add(clock.getAsLong());
        var _ = context.write(message, promise.unvoid().addListener(_ -> writeNanos.remove()));
    }
}
