package io.trimfan.store.valkey;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.base.Splitter;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.lettuce.core.ScoredValue;
import io.lettuce.core.ZAddArgs;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.store.backend.StoreFutures;
import io.trimfan.store.valkey.ValkeyTopology.Shard;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Each primary is a witness of every shard: it keeps a sorted set with the member {@code ANCHOR_SLOT:EPOCH} and the
 * latest commit's number as its score. A write is acknowledged once a majority has its commit, so a shard that loses
 * it cannot hide the loss. Thread-safe; never blocks. See journal/store-safety.md.
 */
final class Witnesses {
    /** Each round costs every primary an fsync, so the commits of this long share one. */
    private static final Duration MIN_ROUND_INTERVAL = Duration.ofMillis(20);

    private static final Duration RETRY_DELAY = Duration.ofMillis(100);
    private static final int MAX_ATTEMPT_COUNT = 100;

    private record Round(List<CommitPosition> commits, CompletableFuture<Void> result) {}

    private final Supplier<List<Shard>> shards;
    private final KnownCommits knownCommits = new KnownCommits();

    @GuardedBy("this")
    private @Nullable Round unstartedRound;

    @GuardedBy("this")
    private long roundStartNanos = System.nanoTime() - MIN_ROUND_INTERVAL.toNanos();

    Witnesses(Supplier<List<Shard>> shards) {
        this.shards = shards;
    }

    /** Returns the commits that the owner of {@code slots} must have, as far as this process has heard. */
    List<CommitPosition> getRequiredCommits(BitSet slots) {
        return knownCommits.getCommits(slots);
    }

    /** Completes when a majority has {@code commit}. The commit must be durable on every electable copy. */
    synchronized CompletableFuture<Void> publishCommit(CommitPosition commit) {
        knownCommits.addCommits(List.of(commit));
        if (unstartedRound != null) {
            unstartedRound.commits.add(commit);
            return unstartedRound.result;
        }
        List<CommitPosition> commits = new ArrayList<>(List.of(commit));
        Duration delay = MIN_ROUND_INTERVAL.minusNanos(System.nanoTime() - roundStartNanos);
        unstartedRound = new Round(commits, startAfter(delay, () -> startRound(commits)));
        return unstartedRound.result;
    }

    private CompletableFuture<Void> startRound(List<CommitPosition> commits) {
        synchronized (this) {
            unstartedRound = null;
            roundStartNanos = System.nanoTime();
        }
        return storeOnMajority(commits, 1);
    }

    private CompletableFuture<Void> storeOnMajority(List<CommitPosition> commits, int attemptCount) {
        long startNanos = System.nanoTime();
        return askMajority(shard -> storeCommits(shard, commits)).exceptionallyCompose(failure -> {
            // A slow failure is a timeout, which another attempt would only repeat.
            if (attemptCount == MAX_ATTEMPT_COUNT || StoreFutures.hasElapsed(startNanos, ReadLimiter.TIMEOUT)) {
                throw new TrimfanException(
                        Code.UNAVAILABLE,
                        failure,
                        "a majority of the feature store's primaries did not record a write: %s",
                        StoreFutures.describeCause(failure));
            }
            return startAfter(RETRY_DELAY, () -> storeOnMajority(commits, attemptCount + 1));
        });
    }

    /** Completes if a majority reaches the primary {@code primaryId}, so that no replica is about to replace it. */
    CompletableFuture<Void> confirmPrimary(String primaryId) {
        return askMajority(shard -> shard.primary()
                .getControlConnection()
                .thenCompose(ValkeyConnection::fetchView)
                .thenAccept(view -> {
                    if (view.streamPrimaries()
                            .noneMatch(member -> member.id().equals(primaryId) && !member.isSuspected())) {
                        throw new TrimfanException(
                                Code.UNAVAILABLE, "the feature store's primary %s is being replaced", primaryId);
                    }
                }));
    }

    private CompletableFuture<Void> askMajority(Function<Shard, CompletableFuture<?>> request) {
        List<Shard> allShards = shards.get();
        if (allShards.isEmpty()) {
            return CompletableFuture.failedFuture(
                    new TrimfanException(Code.UNAVAILABLE, "the feature store has no primary"));
        }
        return StoreFutures.combineQuorum(allShards.stream().map(request).toList(), allShards.size() / 2 + 1);
    }

    /**
     * Learns every commit of the owner of {@code slots} that was acknowledged before this call. That shard's own word
     * does not count, so this needs enough of the others to overlap each majority.
     */
    CompletableFuture<Void> fetchFromQuorum(BitSet slots) {
        List<Shard> allShards = shards.get();
        List<CompletableFuture<Void>> votes = allShards.stream()
                .filter(shard -> !shard.slots().intersects(slots))
                .map(this::exchangeCommits)
                .toList();
        return StoreFutures.combineQuorum(votes, Math.min(votes.size(), Math.ceilDiv(allShards.size(), 2)));
    }

    /** Learns the commits that {@code shard} has witnessed, and tells it those that it lacks. */
    CompletableFuture<Void> exchangeCommits(Shard shard) {
        List<CommitPosition> expectedCommits = knownCommits.getCommits();
        byte[] key = ValkeyKeys.encodeWitnessKey(shard.anchorSlot());
        return sendRequest(
                shard,
                connection -> connection
                        .getCommands()
                        .zrangeWithScores(key, 0, -1)
                        .toCompletableFuture()
                        .thenAccept(members -> {
                            List<CommitPosition> commits = members.stream()
                                    .map(Witnesses::decodeCommit)
                                    .toList();
                            knownCommits.addCommits(commits);
                            repairWitness(shard, connection, commits, expectedCommits);
                        }));
    }

    private void repairWitness(
            Shard shard,
            ValkeyConnection connection,
            List<CommitPosition> storedCommits,
            List<CommitPosition> expectedCommits) {
        KnownCommits stored = new KnownCommits();
        stored.addCommits(storedCommits);
        List<CommitPosition> missingCommits = expectedCommits.stream()
                .filter(commit -> stored.getNumber(commit) < commit.number())
                .toList();
        if (!missingCommits.isEmpty()) {
            var _ = storeCommits(shard, missingCommits);
        }
        for (CommitPosition commit : storedCommits) {
            if (stored.getNumber(commit) == 0) {
                var _ = connection
                        .getCommands()
                        .zrem(ValkeyKeys.encodeWitnessKey(shard.anchorSlot()), encodeMember(commit));
            }
        }
    }

    private static CompletableFuture<Void> storeCommits(Shard shard, List<CommitPosition> commits) {
        Object[] scoresAndMembers = commits.stream()
                .map(commit -> ScoredValue.just((double) commit.number(), encodeMember(commit)))
                .toArray();
        return sendRequest(
                shard,
                connection -> connection
                        .getCommands()
                        .zadd(ValkeyKeys.encodeWitnessKey(shard.anchorSlot()), ZAddArgs.Builder.gt(), scoresAndMembers)
                        .toCompletableFuture()
                        .thenAccept(_ -> {}));
    }

    private static CompletableFuture<Void> sendRequest(
            Shard shard, Function<ValkeyConnection, CompletableFuture<Void>> request) {
        return shard.primary().getControlConnection().thenCompose(request).whenComplete((_, failure) -> {
            if (failure != null && Rejection.parse(failure, shard.primary().getAddress()) != null) {
                shard.primary().invalidateView();
            }
        });
    }

    private static byte[] encodeMember(CommitPosition commit) {
        return (commit.anchorSlot() + ":" + commit.epoch()).getBytes(US_ASCII);
    }

    private static CommitPosition decodeCommit(ScoredValue<byte[]> member) {
        List<String> parts = Splitter.on(':').splitToList(new String(member.getValue(), US_ASCII));
        return new CommitPosition(
                Integer.parseInt(parts.getFirst()), Long.parseLong(parts.getLast()), (long) member.getScore());
    }

    /** Avoids the common pool, which callers that wait for their writes may have filled. */
    private static CompletableFuture<Void> startAfter(Duration delay, Supplier<CompletableFuture<Void>> operation) {
        return CompletableFuture.runAsync(
                        () -> Uninterruptibles.sleepUninterruptibly(delay), Thread::startVirtualThread)
                .thenComposeAsync(_ -> operation.get(), Thread::startVirtualThread);
    }
}
