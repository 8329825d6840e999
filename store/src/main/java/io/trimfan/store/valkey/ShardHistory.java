package io.trimfan.store.valkey;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;

import io.lettuce.core.ScriptOutputType;
import io.trimfan.store.backend.StoreFutures;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * The count of commits that a shard keeps among its rows. It follows the rows through replication, append-only files
 * and backups, so it tells which commits any copy of the shard has. See record-commit.lua.
 */
final class ShardHistory {
    private static final byte[] SCRIPT = LuaScripts.loadScript("record-commit.lua");
    private static final String FLOOR_FIELD = "floor";
    private static final String REPLICAS_FIELD = "replicas";

    /** {@code replicaCount} is the most replicas that were online at any commit of this epoch. */
    record RecordedCommit(CommitPosition position, int replicaCount) {}

    /** {@code floor} changes when an operator accepts a restore. */
    record Comparison(List<CommitPosition> missingCommits, long floor) {}

    private ShardHistory() {}

    /** Counts a commit of everything that was sent on {@code connection} before this call. */
    static CompletableFuture<RecordedCommit> recordCommit(
            ValkeyConnection connection, int anchorSlot, ServerInfo primary) {
        return runScript(connection, anchorSlot, primary, 0);
    }

    /** Starts an epoch which requires no earlier commit, up to and including those of {@code lostCommit}'s epoch. */
    static CompletableFuture<RecordedCommit> acceptLoss(
            ValkeyConnection connection, CommitPosition lostCommit, ServerInfo primary) {
        return runScript(connection, lostCommit.anchorSlot(), primary, lostCommit.epoch());
    }

    static CompletableFuture<?> forgetReplicas(ValkeyConnection connection, int anchorSlot) {
        return connection
                .getCommands()
                .hset(ValkeyKeys.encodeHistoryKey(anchorSlot), encodeText(REPLICAS_FIELD), encodeText(0))
                .toCompletableFuture();
    }

    private static CompletableFuture<RecordedCommit> runScript(
            ValkeyConnection connection, int anchorSlot, ServerInfo primary, long lostEpoch) {
        return connection
                .getCommands()
                .<List<Long>>eval(
                        SCRIPT,
                        ScriptOutputType.MULTI,
                        new byte[][] {ValkeyKeys.encodeHistoryKey(anchorSlot)},
                        encodeText(primary.getReplicationId()),
                        encodeText(primary.getOnlineReplicaCount()),
                        encodeText(lostEpoch))
                .thenApply(reply -> new RecordedCommit(
                        new CommitPosition(anchorSlot, reply.get(0), reply.get(1)),
                        reply.get(2).intValue()))
                .toCompletableFuture();
    }

    /** Finds those of {@code requiredCommits} that the server lacks. */
    static CompletableFuture<Comparison> compareHistory(
            ValkeyConnection connection, List<CommitPosition> requiredCommits) {
        List<CompletableFuture<Comparison>> comparisons = new ArrayList<>();
        requiredCommits.stream()
                .collect(groupingBy(CommitPosition::anchorSlot))
                .forEach((slot, commits) -> comparisons.add(compareKey(connection, slot, commits)));
        return StoreFutures.combineAll(comparisons.stream())
                .thenApply(_ -> new Comparison(
                        comparisons.stream()
                                .flatMap(comparison -> comparison.resultNow().missingCommits.stream())
                                .toList(),
                        comparisons.stream()
                                .mapToLong(comparison -> comparison.resultNow().floor)
                                .max()
                                .orElse(0)));
    }

    private static CompletableFuture<Comparison> compareKey(
            ValkeyConnection connection, int anchorSlot, List<CommitPosition> requiredCommits) {
        return connection
                .getCommands()
                .hgetall(ValkeyKeys.encodeHistoryKey(anchorSlot))
                .toCompletableFuture()
                .handle((reply, failure) -> {
                    if (failure == null) {
                        return compareFields(reply, requiredCommits);
                    }
                    Rejection rejection = Rejection.parse(failure, connection.getAddress());
                    if (rejection == null || !rejection.asking()) {
                        throw StoreFutures.translateFailure(failure);
                    }
                    // The key has migrated, and its new shard answers for it.
                    return new Comparison(List.of(), 0);
                });
    }

    private static Comparison compareFields(Map<byte[], byte[]> reply, List<CommitPosition> requiredCommits) {
        Map<String, String> fields = reply.entrySet().stream()
                .collect(toMap(
                        entry -> new String(entry.getKey(), US_ASCII),
                        entry -> new String(entry.getValue(), US_ASCII)));
        long floor = Long.parseLong(fields.getOrDefault(FLOOR_FIELD, "0"));
        return new Comparison(
                requiredCommits.stream()
                        .filter(commit -> commit.epoch() >= floor
                                && commit.number()
                                        > Long.parseLong(fields.getOrDefault(Long.toString(commit.epoch()), "0")))
                        .toList(),
                floor);
    }

    private static byte[] encodeText(Object value) {
        return value.toString().getBytes(US_ASCII);
    }
}
