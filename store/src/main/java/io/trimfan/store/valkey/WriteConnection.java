package io.trimfan.store.valkey;

import static io.trimfan.store.backend.StoreFutures.awaitSuccess;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lettuce.core.api.async.RedisAsyncCommands;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.store.backend.StoreFutures;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import org.jspecify.annotations.Nullable;

/** The connection of one commit, which waits for no reply after its timeout, or once the primary has been replaced. */
record WriteConnection(ValkeyNode node, ValkeyConnection connection, long startNanos) {
    static final Duration TIMEOUT = Duration.ofSeconds(30);

    private static final Duration REPLACEMENT_CHECK_INTERVAL = Duration.ofSeconds(1);

    RedisAsyncCommands<byte[], byte[]> getCommands() {
        return connection.getCommands();
    }

    @CanIgnoreReturnValue
    <T extends @Nullable Object> T awaitReply(CompletionStage<T> command) {
        CompletableFuture<T> reply = command.toCompletableFuture();
        while (!awaitSuccess(reply, REPLACEMENT_CHECK_INTERVAL) && !reply.isDone()) {
            boolean replaced = node.hasOtherPrimary(connection);
            if (replaced || hasTimedOut()) {
                connection.close();
                throw createFailure(
                        replaced
                                ? "was replaced before it answered a write"
                                : "did not answer a write within %d s".formatted(TIMEOUT.toSeconds()));
            }
        }
        return StoreFutures.awaitResult(reply);
    }

    boolean hasTimedOut() {
        return StoreFutures.hasElapsed(startNanos, TIMEOUT);
    }

    TrimfanException createFailure(String problem) {
        return new TrimfanException(Code.UNAVAILABLE, "the feature store's server %s %s", node.getAddress(), problem);
    }
}
