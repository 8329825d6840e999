package io.trimfan.root.api.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.CombinedChannelDuplexHandler;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;

/**
 * Keeps a request with {@code Expect: 100-continue} on HTTP/1.1. Armeria would answer 101 before 100, after which the client
 * never sends its body.
 */
final class UpgradeFilter extends ChannelInboundHandlerAdapter {
    /** Armeria selects the protocol, and adds its codec, once it has this many bytes. */
    private static final int DETECTION_BYTES = 4;

    private int passedBytes;

    /** Runs first in the pipeline, and holds back the rest of the first read until the filter is behind the codec. */
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf bytes = (ByteBuf) message;
        int length = Math.min(DETECTION_BYTES - passedBytes, bytes.readableBytes());
        passedBytes += length;
        context.fireChannelRead(bytes.readRetainedSlice(length));
        // The class of the HTTP/1.1 codec is not public.
        ChannelHandlerContext codec = context.pipeline().context(CombinedChannelDuplexHandler.class);
        if (codec != null) {
            context.pipeline().addAfter(codec.name(), null, new HeaderRemover());
        }
        context.fireChannelRead(bytes);
        if (passedBytes == DETECTION_BYTES && !context.isRemoved()) {
            context.pipeline().remove(this);
        }
    }

    private static final class HeaderRemover extends ChannelInboundHandlerAdapter {
        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            if (message instanceof HttpRequest request && HttpUtil.is100ContinueExpected(request)) {
                request.headers().remove(HttpHeaderNames.UPGRADE);
            }
            context.fireChannelRead(message);
        }
    }
}
