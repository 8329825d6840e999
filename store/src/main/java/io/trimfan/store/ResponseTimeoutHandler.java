package io.trimfan.store;

import io.lettuce.core.protocol.CommandHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import java.time.Duration;

/**
 * Closes a channel that has pending commands and receives no bytes for {@code timeout}, checked once a second. Lettuce
 * then reconnects and fails those commands. TCP does not detect a peer that acknowledges bytes and never responds.
 */
final class ResponseTimeoutHandler extends IdleStateHandler {
    private final Duration timeout;
    private int idleSeconds;

    ResponseTimeoutHandler(Duration timeout) {
        super(1, 0, 0);
        this.timeout = timeout;
    }

    @Override
    protected void channelIdle(ChannelHandlerContext context, IdleStateEvent event) {
        if (event.isFirst()) {
            idleSeconds = 0;
        }
        if (context.pipeline().get(CommandHandler.class).getStack().isEmpty()) {
            idleSeconds = 0;
        } else if (++idleSeconds > timeout.toSeconds()) {
            var _ = context.close();
        }
    }
}
