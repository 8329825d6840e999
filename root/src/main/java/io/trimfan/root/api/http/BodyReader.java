package io.trimfan.root.api.http;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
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

/**
 * Buffers one request body, within limits on its size, its upload time, and the bytes of all calls in progress.
 * Armeria's own aggregation has no shared limit. Used only on the connection's event loop.
 */
final class BodyReader {
    private final CompletableFuture<byte[]> body = new CompletableFuture<>();
    private final List<ByteBuf> chunks = new ArrayList<>();
    private final Exchange exchange;
    private final EventLoop eventLoop;
    private final MemoryBudget byteBudget;
    private final MemoryBudget.Reservation reservation;
    private @Nullable Future<?> timeout;
    private int byteCount;

    BodyReader(Exchange exchange, MemoryBudget byteBudget) {
        this.exchange = exchange;
        eventLoop = exchange.getChannel().eventLoop();
        this.byteBudget = byteBudget;
        reservation =
                byteBudget.openRevocableReservation(() -> eventLoop.execute(() -> failRead(createExhaustedError())));
    }

    /** Returns the body. After a failure, the rest of it is discarded. */
    CompletableFuture<byte[]> readBody() {
        if (exchange.getHeaders().contentLength() > ApiLimits.MAX_BODY_BYTES) {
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
        exchange.startBody(this);
    }

    private void abortUpload() {
        failRead(new TrimfanException(
                Code.DEADLINE_EXCEEDED,
                "the request body was incomplete after %d s, at %d bytes",
                ApiLimits.BODY_TIMEOUT.toSeconds(),
                byteCount));
        exchange.abortUpload();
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

    /** Takes ownership of {@code chunk}. */
    void addChunk(ByteBuf chunk) {
        if (body.isDone()) {
            chunk.release();
            return;
        }
        chunks.add(chunk);
        if (chunk.readableBytes() > ApiLimits.MAX_BODY_BYTES - byteCount) {
            failRead(createTooLargeError());
        } else if (reservation.tryAdd(chunk.readableBytes())) {
            byteCount += chunk.readableBytes();
        } else {
            failRead(createExhaustedError());
        }
    }

    void finishBody() {
        cancelTimeout();
        if (body.isDone()) {
            return;
        }
        reservation.pin();
        byte[] bytes = new byte[byteCount];
        int offset = 0;
        for (ByteBuf chunk : chunks) {
            chunk.getBytes(chunk.readerIndex(), bytes, offset, chunk.readableBytes());
            offset += chunk.readableBytes();
        }
        releaseChunks();
        body.complete(bytes);
    }

    void abortBody(Throwable cause) {
        cancelTimeout();
        failRead(new TrimfanException(Code.INVALID_ARGUMENT, cause, "the request was aborted at %d bytes", byteCount));
    }

    private void failRead(TrimfanException error) {
        releaseChunks();
        body.completeExceptionally(error);
    }

    private void releaseChunks() {
        chunks.forEach(ByteBuf::release);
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
