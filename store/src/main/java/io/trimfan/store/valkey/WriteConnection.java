package io.trimfan.store.valkey;

import static io.trimfan.store.backend.StoreFutures.awaitSuccess;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.store.backend.StoreFutures;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import org.jspecify.annotations.Nullable;

/** The connection of one commit, which waits for no reply after its timeout, or once the primary has been replaced. */
record WriteConnection(ValkeyTopology topology, ValkeyNode node, ValkeyConnection connection, long startNanos) {
    static final Duration TIMEOUT = Duration.ofSeconds(30);

    private static final Duration REPLACEMENT_CHECK_INTERVAL = Duration.ofSeconds(1);

    @CanIgnoreReturnValue
    <T extends @Nullable Object> T awaitReply(CompletionStage<T> reply) {
        awaitCompletion(reply.toCompletableFuture());
        return StoreFutures.awaitResult(reply);
    }

    /** Returns once {@code reply} has succeeded or failed. */
    void awaitCompletion(CompletableFuture<?> reply) {
        while (!awaitSuccess(reply, REPLACEMENT_CHECK_INTERVAL) && !reply.isDone()) {
            boolean replaced = isReplaced();
            if (replaced || hasTimedOut()) {
                connection.close();
                throw createFailure(
                        replaced
                                ? "was replaced before it answered a write"
                                : "did not answer a write within %d s".formatted(TIMEOUT.toSeconds()));
            }
        }
    }

    boolean isReplaced() {
        return topology.isReplaced(node, connection);
    }

    boolean hasTimedOut() {
        return StoreFutures.hasElapsed(startNanos, TIMEOUT);
    }

    TrimfanException createFailure(String problem) {
        return new TrimfanException(Code.UNAVAILABLE, "the feature store's server %s %s", node.getAddress(), problem);
    }
}
