package io.trimfan.store;

import io.lettuce.core.protocol.CommandHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * Closes a channel that has pending commands and receives no bytes for {@code timeout}. Lettuce then reconnects and
 * fails those commands. TCP does not detect a peer that acknowledges bytes and never responds.
 */
final class ResponseTimeoutHandler extends IdleStateHandler {
    /** Silence is counted in checks, so that a pause of this process does not count as the server's. */
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(250);

    private final long maxIdleCheckCount;
    private int idleCheckCount;

    ResponseTimeoutHandler(Duration timeout) {
        super(CHECK_INTERVAL.toMillis(), 0, 0, TimeUnit.MILLISECONDS);
        maxIdleCheckCount = timeout.dividedBy(CHECK_INTERVAL);
    }

    @Override
    protected void channelIdle(ChannelHandlerContext context, IdleStateEvent event) {
        if (event.isFirst()) {
            idleCheckCount = 0;
        }
        if (context.pipeline().get(CommandHandler.class).getStack().isEmpty()) {
            idleCheckCount = 0;
        } else if (++idleCheckCount > maxIdleCheckCount) {
            var _ = context.close();
        }
    }
}
