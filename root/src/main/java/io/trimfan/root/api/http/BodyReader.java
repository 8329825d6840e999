package io.trimfan.root.api.http;

import static java.util.Objects.requireNonNull;

import com.linecorp.armeria.common.HttpData;
import com.linecorp.armeria.common.HttpObject;
import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.common.stream.SubscriptionOption;
import io.netty.channel.EventLoop;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.root.admission.MemoryBudget;
import io.trimfan.root.api.call.ApiLimits;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.reactivestreams.Subscriber;
import org.reactivestreams.Subscription;

/**
 * Buffers one request body, within limits on its size, its upload time, and the bytes of all calls in progress.
 * Armeria's own aggregation has no shared limit. Used only on the connection's event loop.
 */
final class BodyReader implements Subscriber<HttpObject> {
    private final CompletableFuture<byte[]> body = new CompletableFuture<>();
    private final List<HttpData> chunks = new ArrayList<>();
    private final HttpRequest request;
    private final EventLoop eventLoop;
    private final MemoryBudget byteBudget;
    private final MemoryBudget.Reservation reservation;
    private @Nullable Future<?> timeout;
    private int byteCount;

    BodyReader(HttpRequest request, EventLoop eventLoop, MemoryBudget byteBudget) {
        this.request = request;
        this.eventLoop = eventLoop;
        this.byteBudget = byteBudget;
        reservation =
                byteBudget.openRevocableReservation(() -> eventLoop.execute(() -> failRead(createExhaustedError())));
    }

    /** Returns the body. After a failure, the rest of it is discarded. */
    CompletableFuture<byte[]> readBody() {
        if (request.headers().contentLength() > ApiLimits.MAX_BODY_BYTES) {
            failRead(createTooLargeError());
        }
        consumeChunks();
        return body;
    }

    /** Drops the body as it arrives. Unread bytes would use up the flow-control window of the whole connection. */
    void discardBody() {
        releaseBudget();
        body.complete(new byte[0]);
        consumeChunks();
    }

    private void consumeChunks() {
        timeout = eventLoop.schedule(this::abortUpload, ApiLimits.BODY_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
        request.subscribe(this, eventLoop, SubscriptionOption.WITH_POOLED_OBJECTS);
    }

    private void abortUpload() {
        failRead(new TrimfanException(
                Code.DEADLINE_EXCEEDED,
                "the request body was incomplete after %d s, at %d bytes",
                ApiLimits.BODY_TIMEOUT.toSeconds(),
                byteCount));
        request.abort();
    }

    private void cancelTimeout() {
        requireNonNull(timeout).cancel(false);
    }

    /** Counts the bytes that decompression adds to the body. Thread-safe. */
    void reserveBytes(int addedBytes) {
        if (!reservation.tryAdd(addedBytes)) {
            throw createExhaustedError();
        }
    }

    /** Returns the body's bytes to the budget. Thread-safe. */
    void releaseBudget() {
        reservation.close();
    }

    @Override
    public void onSubscribe(Subscription subscription) {
        subscription.request(Long.MAX_VALUE);
    }

    @Override
    public void onNext(HttpObject object) {
        if (!(object instanceof HttpData chunk)) {
            return;
        }
        if (body.isDone()) {
            chunk.close();
            return;
        }
        chunks.add(chunk);
        if (chunk.length() > ApiLimits.MAX_BODY_BYTES - byteCount) {
            failRead(createTooLargeError());
        } else if (reservation.tryAdd(chunk.length())) {
            byteCount += chunk.length();
        } else {
            failRead(createExhaustedError());
        }
    }

    @Override
    public void onComplete() {
        cancelTimeout();
        if (body.isDone()) {
            return;
        }
        reservation.pin();
        byte[] bytes = new byte[byteCount];
        int offset = 0;
        for (HttpData chunk : chunks) {
            chunk.byteBuf().readBytes(bytes, offset, chunk.length());
            offset += chunk.length();
        }
        releaseChunks();
        body.complete(bytes);
    }

    @Override
    public void onError(Throwable cause) {
        cancelTimeout();
        failRead(new TrimfanException(Code.INVALID_ARGUMENT, cause, "the request was aborted at %d bytes", byteCount));
    }

    private void failRead(TrimfanException error) {
        releaseChunks();
        body.completeExceptionally(error);
    }

    private void releaseChunks() {
        chunks.forEach(HttpData::close);
        chunks.clear();
    }

    private TrimfanException createExhaustedError() {
        return new TrimfanException(
                Code.RESOURCE_EXHAUSTED,
                "the requests in progress have reached the limit of %d bytes; retry later",
                byteBudget.getCapacity());
    }

    private static TrimfanException createTooLargeError() {
        return new TrimfanException(
                Code.TOO_LARGE, "the request body exceeds the limit of %d bytes", ApiLimits.MAX_BODY_BYTES);
    }
}
