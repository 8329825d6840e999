package io.trimfan.root.api.http;

import static java.util.Objects.requireNonNull;

import com.linecorp.armeria.common.HttpHeaders;
import com.linecorp.armeria.common.RequestHeaders;
import com.linecorp.armeria.common.stream.ClosedStreamException;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2ConnectionEncoder;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.util.AsciiString;
import io.trimfan.root.api.call.DelayReporter;
import io.trimfan.root.api.call.EncodedResponse;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** A gRPC call directly on a stream of Netty's HTTP/2 codec. See {@link StreamDispatcher}. */
final class StreamExchange implements Exchange {
    private final ChannelHandlerContext context;
    private final Http2ConnectionEncoder encoder;
    private final int streamId;
    private final RequestHeaders headers;
    private final Executor blockingExecutor;
    private final Http2Headers responseHeaders = createHeaders();
    private final CompletableFuture<Boolean> completion = new CompletableFuture<>();

    /** Null once the body has ended. */
    private @Nullable BodyReader reader;

    private boolean isStreamClosed;
    private boolean isResponseFinished;

    StreamExchange(
            ChannelHandlerContext context,
            Http2ConnectionEncoder encoder,
            int streamId,
            RequestHeaders headers,
            Executor blockingExecutor) {
        this.context = context;
        this.encoder = encoder;
        this.streamId = streamId;
        this.headers = headers;
        this.blockingExecutor = blockingExecutor;
    }

    /** Does not take ownership of {@code chunk}. */
    void readChunk(ByteBuf chunk, boolean isLast) {
        BodyReader currentReader = requireNonNull(reader);
        currentReader.addChunk(chunk.retainedSlice());
        if (isLast) {
            reader = null;
            currentReader.finishBody();
        }
    }

    void onStreamClosed() {
        isStreamClosed = true;
        if (reader != null) {
            reader.abortBody(ClosedStreamException.get());
        }
        completeIfFinished();
    }

    /** Thread-safe. */
    void sendResponse(EncodedResponse response) {
        if (!context.executor().inEventLoop()) {
            context.executor().execute(() -> sendResponse(response));
        } else if (isStreamClosed || encoder.connection().stream(streamId).isResetSent()) {
            response.content().close();
            finishResponse();
        } else {
            var _ = writeFrames(response).addListener(_ -> finishResponse());
            context.channel().flush();
        }
    }

    private ChannelFuture writeFrames(EncodedResponse response) {
        boolean hasOnlyHeaders = response.headers().isEndOfStream();
        DelayReporter reporter = DelayReporter.of(context.channel());
        responseHeaders.add(DelayReporter.DELAY_HEADER, reporter.formatDelayHeader());
        ChannelFuture headersWritten = writeHeaders(response.headers(), responseHeaders, hasOnlyHeaders);
        if (hasOnlyHeaders) {
            return headersWritten;
        }
        var _ = encoder.writeData(context, streamId, response.content().byteBuf(), 0, false, context.newPromise());
        return writeHeaders(
                response.trailers(),
                createHeaders().add(DelayReporter.ORCA_TRAILER, reporter.formatOrcaTrailer()),
                true);
    }

    private ChannelFuture writeHeaders(HttpHeaders source, Http2Headers target, boolean endsStream) {
        source.forEach((name, value) -> target.add(name, value));
        return encoder.writeHeaders(context, streamId, target, 0, endsStream, context.newPromise());
    }

    private static Http2Headers createHeaders() {
        return new DefaultHttp2Headers(/* validate= */ false, /* arraySizeHint= */ 4);
    }

    private void finishResponse() {
        isResponseFinished = true;
        completeIfFinished();
    }

    private void completeIfFinished() {
        if (isStreamClosed && isResponseFinished) {
            completion.complete(true);
        }
    }

    @Override
    public RequestHeaders getHeaders() {
        return headers;
    }

    @Override
    public Channel getChannel() {
        return context.channel();
    }

    @Override
    public Executor getBlockingExecutor() {
        return blockingExecutor;
    }

    @Override
    public void addResponseHeader(AsciiString name, String value) {
        responseHeaders.add(name, value);
    }

    @Override
    public void startBody(BodyReader bodyReader) {
        reader = bodyReader;
    }

    @Override
    public void abortUpload() {
        var _ = encoder.writeRstStream(context, streamId, Http2Error.CANCEL.code(), context.newPromise());
        context.channel().flush();
    }

    @Override
    public boolean isCancelled() {
        return isStreamClosed;
    }

    @Override
    public boolean isMultiplexed() {
        return true;
    }

    @Override
    public CompletableFuture<?> getCompletion() {
        return completion;
    }
}
