package io.trimfan.root.api.http;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.netty.util.Attribute;
import io.netty.util.AttributeKey;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps the changes that a client pipelines on one HTTP/1.1 connection in order, although large and compressed bodies are
 * decoded on other threads. HTTP/2 streams have no order.
 */
final class PipelineOrder {
    private static final AttributeKey<CompletableFuture<?>> SUBMITTED =
            AttributeKey.valueOf(PipelineOrder.class, "submitted");

    private PipelineOrder() {}

    /**
     * Appends a call, which completes {@code submitted} once it has reached the store's queue or has failed. Returns a future
     * that completes when all earlier calls have. The caller must continue asynchronously, or a long pipeline becomes a deep recursion.
     */
    static CompletableFuture<?> appendCall(Exchange exchange, CompletableFuture<?> submitted) {
        if (exchange.isMultiplexed()) {
            return completedFuture(true);
        }
        Attribute<CompletableFuture<?>> attribute = exchange.getChannel().attr(SUBMITTED);
        CompletableFuture<?> earlier = requireNonNullElse(attribute.get(), completedFuture(true));
        attribute.set(CompletableFuture.allOf(earlier, submitted));
        return earlier;
    }
}
