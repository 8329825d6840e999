package io.trimfan.store;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.lettuce.core.protocol.CommandHandler;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import java.time.Duration;

/**
 * Closes a channel that has pending commands and receives no bytes for {@code timeout}. Lettuce then reconnects and
 * fails those commands. TCP does not detect a peer that acknowledges bytes and never responds.
 */
final class ResponseTimeoutHandler extends ChannelDuplexHandler {
    /** Silence is counted in checks, so that a pause of this process does not count as the server's. */
    private static final int CHECKS_PER_TIMEOUT = 4;

    private final long checkIntervalNanos;
    private int silentCheckCount;

    /** An idle channel has no timer, because a root has hundreds of channels to a large cluster. */
    private boolean checkScheduled;

    ResponseTimeoutHandler(Duration timeout) {
        checkIntervalNanos = timeout.toNanos() / CHECKS_PER_TIMEOUT;
    }

    @Override
    public void flush(ChannelHandlerContext context) {
        if (!checkScheduled) {
            scheduleCheck(context);
        }
        context.flush();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        silentCheckCount = 0;
        context.fireChannelRead(message);
    }

    private void scheduleCheck(ChannelHandlerContext context) {
        checkScheduled = true;
        var _ = context.executor().schedule(() -> checkSilence(context), checkIntervalNanos, NANOSECONDS);
    }

    private void checkSilence(ChannelHandlerContext context) {
        checkScheduled = false;
        if (!context.channel().isOpen()
                || context.pipeline().get(CommandHandler.class).getStack().isEmpty()) {
            return;
        }
        if (++silentCheckCount > CHECKS_PER_TIMEOUT) {
            var _ = context.close();
        } else {
            scheduleCheck(context);
        }
    }
}
