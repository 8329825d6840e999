package io.trimfan.root.api.http;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.linecorp.armeria.common.logging.RequestLogProperty;
import com.linecorp.armeria.server.ServiceRequestContext;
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
    static CompletableFuture<?> appendCall(ServiceRequestContext context, CompletableFuture<?> submitted) {
        if (context.sessionProtocol().isMultiplex()) {
            return completedFuture(true);
        }
        Attribute<CompletableFuture<?>> attribute = requireNonNull(context.log()
                        .ensureAvailable(RequestLogProperty.SESSION)
                        .channel())
                .attr(SUBMITTED);
        CompletableFuture<?> earlier = requireNonNullElse(attribute.get(), completedFuture(true));
        attribute.set(CompletableFuture.allOf(earlier, submitted));
        return earlier;
    }
}
