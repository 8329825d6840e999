package io.trimfan.store.valkey;

import static io.trimfan.store.valkey.ValkeyKeys.encodeText;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import io.lettuce.core.RedisCommandExecutionException;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.store.backend.StoreFutures;
import io.trimfan.store.backend.StoreUri;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletionStage;
import org.jspecify.annotations.Nullable;

/** Checks before a commit that the server will have it on disk, and keep it. */
record DurabilityCheck(WriteConnection server, StoreUri.Valkey uri) {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    /** Returns the INFO of a server that is durable, and throws otherwise. */
    ServerInfo awaitDurableServer() {
        while (true) {
            var infoReply = server.connection().fetchInfo();
            var generationReply = server.getCommands().get(ValkeyKeys.COMPLETE_AOF);
            CompletionStage<Map<String, String>> settings =
                    uri.checksConfig() ? fetchSettings() : completedFuture(Map.of());
            ServerInfo info = server.awaitReply(infoReply);
            info.findDurabilityProblem()
                    .or(() -> uri.checksConfig() ? findFsyncProblem(server.awaitReply(settings)) : Optional.empty())
                    .ifPresent(problem -> {
                        throw createRefusal(problem);
                    });
            if (isAofComplete(info, server.awaitReply(generationReply))) {
                return info;
            }
            if (server.hasTimedOut()) {
                throw server.createFailure(
                        "is still writing what may be its first append-only file, so a crash would lose"
                                + " a write; repeat it when aof_rewrite_in_progress and aof_rewrite_scheduled are 0");
            }
            Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
        }
    }

    private CompletionStage<Map<String, String>> fetchSettings() {
        return server.getCommands()
                .configGet("appendfsync", "no-appendfsync-on-rewrite")
                .exceptionally(failure -> {
                    if (Throwables.getRootCause(failure) instanceof RedisCommandExecutionException refusal
                            && String.valueOf(refusal.getMessage()).matches("(?s)(NOPERM|ERR) .*")) {
                        throw createRefusal(
                                ("refuses CONFIG GET (%s), so its appendfsync is unknown; grant its user '+config|get', or"
                                                + " check the setting yourself and add config_check=off to the store's URI")
                                        .formatted(refusal.getMessage()));
                    }
                    throw StoreFutures.translateFailure(failure);
                });
    }

    /** WAITAOF cannot replace this: Redis 7.0 lacks it, and Valkey 9.1 answers it before the fsync. */
    private Optional<String> findFsyncProblem(Map<String, String> settings) {
        String policy = settings.getOrDefault("appendfsync", "");
        if (uri.aofDirectory() != null) {
            // With everysec, the server keeps writes in memory while its own fsync runs, where the writer's cannot
            // reach them.
            return policy.equals("no") || policy.equals("always")
                    ? Optional.empty()
                    : Optional.of("has appendfsync=%s, so it delays writes to its file; set 'appendfsync no'"
                            .formatted(policy));
        }
        if (!policy.equals("always")) {
            return Optional.of(
                    "has appendfsync=%s, so a power loss drops rows; set 'appendfsync always'".formatted(policy));
        }
        return "yes".equals(settings.get("no-appendfsync-on-rewrite"))
                ? Optional.of(
                        "skips fsync during a rewrite, so a power loss drops rows; set 'no-appendfsync-on-rewrite no'")
                : Optional.empty();
    }

    /**
     * A server that has just enabled its append-only file has no valid one until a rewrite ends, and INFO does not tell that
     * rewrite from a later one. So writers note on the server each generation that they have seen without a rewrite.
     */
    private boolean isAofComplete(ServerInfo info, byte @Nullable [] completeGeneration) {
        byte[] generation = encodeText(info.getAofGeneration());
        if (generation.length == 0 || Arrays.equals(generation, completeGeneration)) {
            return true;
        }
        if (info.isRewritingAof()) {
            return false;
        }
        server.awaitReply(server.getCommands().set(ValkeyKeys.COMPLETE_AOF, generation));
        return true;
    }

    private TrimfanException createRefusal(String problem) {
        return new TrimfanException(
                Code.FAILED_PRECONDITION,
                "the feature store's server %s %s, or add durability=rebuildable to the store's URI if your"
                        + " pipeline can write every row again",
                server.node().getAddress(),
                problem);
    }
}
