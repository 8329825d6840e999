package io.trimfan.root.api.http;

import com.linecorp.armeria.common.HttpHeaderNames;
import com.linecorp.armeria.common.RequestHeaders;
import com.linecorp.armeria.common.RequestHeadersBuilder;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.handler.codec.http2.Http2ConnectionAdapter;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameListenerDecorator;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Stream;
import io.netty.util.AsciiString;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Takes an HTTP/2 connection's gRPC scoring calls from Netty's codec, and leaves its other streams to Armeria, whose routing, context,
 * log and reactive streams cost as much as the rest of a call. See journal/root-request-path.md.
 */
final class StreamDispatcher extends Http2FrameListenerDecorator {
    private static final AsciiString POST = AsciiString.cached("POST");

    /** What a dispatcher needs of its port. */
    interface Port {
        /** Returns null for a path whose calls Armeria serves. */
        @Nullable
        UnaryEndpoint findEndpoint(CharSequence path);

        /** Returns false if the connection must end, which Armeria arranges when it serves the call. */
        boolean tryStartCall(Channel channel);

        void finishCall();

        Executor getBlockingExecutor();
    }

    private final Http2ConnectionHandler codec;
    private final Port port;
    private final Http2Connection.PropertyKey exchangeKey;

    private StreamDispatcher(Http2ConnectionHandler codec, Port port) {
        super(codec.decoder().frameListener());
        this.codec = codec;
        this.port = port;
        exchangeKey = codec.connection().newKey();
        codec.connection().addListener(new Http2ConnectionAdapter() {
            @Override
            public void onStreamClosed(Http2Stream stream) {
                StreamExchange exchange = stream.getProperty(exchangeKey);
                if (exchange != null) {
                    exchange.onStreamClosed();
                }
            }
        });
    }

    /** Armeria adds the codec once it has detected HTTP/2, and the codec flushes its settings before it reads a stream. */
    static void registerConnection(ChannelPipeline pipeline, Port port) {
        pipeline.addFirst(new ChannelOutboundHandlerAdapter() {
            @Override
            public void flush(ChannelHandlerContext context) {
                Http2ConnectionHandler codec = pipeline.get(Http2ConnectionHandler.class);
                if (codec != null) {
                    codec.decoder().frameListener(new StreamDispatcher(codec, port));
                    pipeline.remove(this);
                }
                context.flush();
            }
        });
    }

    @Override
    public void onHeadersRead(
            ChannelHandlerContext context, int streamId, Http2Headers headers, int padding, boolean endsStream)
            throws Http2Exception {
        Http2Stream stream = codec.connection().stream(streamId);
        StreamExchange exchange = stream.getProperty(exchangeKey);
        if (exchange == null && !stream.isTrailersReceived()) {
            exchange = startCall(context, stream, headers);
        }
        if (exchange == null) {
            super.onHeadersRead(context, streamId, headers, padding, endsStream);
        } else if (endsStream) {
            exchange.readChunk(Unpooled.EMPTY_BUFFER, true);
        }
    }

    @Override
    public void onHeadersRead(
            ChannelHandlerContext context,
            int streamId,
            Http2Headers headers,
            int streamDependency,
            short weight,
            boolean exclusive,
            int padding,
            boolean endsStream)
            throws Http2Exception {
        onHeadersRead(context, streamId, headers, padding, endsStream);
    }

    @Override
    public int onDataRead(ChannelHandlerContext context, int streamId, ByteBuf data, int padding, boolean endsStream)
            throws Http2Exception {
        StreamExchange exchange = findExchange(streamId);
        if (exchange == null) {
            return super.onDataRead(context, streamId, data, padding, endsStream);
        }
        exchange.readChunk(data, endsStream);
        return data.readableBytes() + padding;
    }

    @Override
    public void onRstStreamRead(ChannelHandlerContext context, int streamId, long errorCode) throws Http2Exception {
        // The codec then closes the stream.
        if (findExchange(streamId) == null) {
            super.onRstStreamRead(context, streamId, errorCode);
        }
    }

    private @Nullable StreamExchange findExchange(int streamId) {
        return codec.connection().stream(streamId).getProperty(exchangeKey);
    }

    /** Returns null if Armeria must serve the call. */
    private @Nullable StreamExchange startCall(
            ChannelHandlerContext context, Http2Stream stream, Http2Headers headers) {
        UnaryEndpoint endpoint = headers.path() == null ? null : port.findEndpoint(headers.path());
        if (endpoint == null || !POST.contentEquals(headers.method()) || headers.contains(HttpHeaderNames.EXPECT)) {
            return null;
        }
        RequestHeadersBuilder requestHeaders = RequestHeaders.builder();
        headers.forEach(
                header -> requestHeaders.add(header.getKey(), header.getValue().toString()));
        StreamExchange exchange = new StreamExchange(
                context, codec.encoder(), stream.id(), requestHeaders.build(), port.getBlockingExecutor());
        if (!port.tryStartCall(context.channel())) {
            return null;
        }
        stream.setProperty(exchangeKey, exchange);
        var _ = exchange.getCompletion().thenRun(port::finishCall);
        UnsentResponses.reserveCall(exchange);
        var _ = endpoint.serveCall(exchange).thenAccept(exchange::sendResponse);
        return exchange;
    }
}
