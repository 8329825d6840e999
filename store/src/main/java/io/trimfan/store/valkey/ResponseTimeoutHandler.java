package io.trimfan.store.valkey;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.lettuce.core.protocol.CommandHandler;
import io.lettuce.core.protocol.RedisCommand;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import java.time.Duration;

/**
 * Closes a channel that has pending commands and receives no bytes until a timeout. Lettuce then fails those
 * commands. TCP does not detect a peer that acknowledges bytes and never responds.
 */
final class ResponseTimeoutHandler extends ChannelDuplexHandler {
    /** Longer than a read's timeout, so that a reconnection does not fail a read that is merely slow. */
    private static final Duration TIMEOUT = ReadLimiter.TIMEOUT.plusSeconds(1);

    /** Silence is counted in checks, so that a pause of this process does not count as the server's. */
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(250);

    private int silentCheckCount;

    /** An idle channel has no timer, because a root has hundreds of channels to a large cluster. */
    private boolean checkScheduled;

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
        var _ = context.executor().schedule(() -> checkSilence(context), CHECK_INTERVAL.toNanos(), NANOSECONDS);
    }

    private void checkSilence(ChannelHandlerContext context) {
        checkScheduled = false;
        RedisCommand<?, ?, ?> oldest = context.channel().isOpen()
                ? context.pipeline().get(CommandHandler.class).getStack().peek()
                : null;
        if (oldest == null) {
            return;
        }
        if (++silentCheckCount > TIMEOUT.dividedBy(CHECK_INTERVAL)) {
            var _ = context.close();
        } else {
            scheduleCheck(context);
        }
    }
}
