package io.trimfan.store.valkey;

import static io.trimfan.store.backend.StoreFutures.awaitResult;
import static io.trimfan.store.backend.StoreFutures.awaitSuccess;
import static io.trimfan.store.backend.StoreFutures.hasElapsed;
import static io.trimfan.store.valkey.ValkeyKeys.encodeText;
import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.collect.Lists;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.lettuce.core.ScoredValue;
import io.lettuce.core.ScriptOutputType;
import io.lettuce.core.ZAddArgs;
import io.trimfan.core.TrimfanException;
import io.trimfan.store.backend.CommitTracker.Position;
import io.trimfan.store.backend.StoreFutures;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Detects a server that has lost writes. The server counts its commits among its rows, so the count follows them through
 * replication and backups, and this process remembers the counts that it has seen. See record-commit.lua. Thread-safe.
 */
final class CommitHistory {
    private static final byte[] SCRIPT = LuaScripts.loadScript("record-commit.lua");
    private static final byte[] REPLICATION_SCRIPT = LuaScripts.loadScript("record-replication.lua");
    private static final int MAX_EPOCH_COUNT = 8;
    private static final Duration REFRESH_TIMEOUT = Duration.ofMillis(500);

    /**
     * @param lostEpoch the latest epoch of which the server lacks a commit, or 0
     * @param floor changes when an operator accepts a restore, or an import ends
     * @param noteError why the server has no note of the loss, as at {@code maxmemory}
     */
    record Comparison(long lostEpoch, long floor, @Nullable String noteError) {}

    /** An epoch is one term of one primary, as its start time in microseconds. */
    @GuardedBy("this")
    private final NavigableMap<Long, Long> commitCountsByEpoch = new TreeMap<>();

    /** The registry's position, until a comparison finds no loss. Epochs seen before that may belong to a regressed server. */
    @GuardedBy("this")
    private @Nullable Position unverifiedPosition;

    /** The latest epoch in which this process has acknowledged a commit. */
    @GuardedBy("this")
    private long acknowledgedEpoch;

    private record TimedCommit(long epoch, long nanoTime) {}

    /** The latest commit that this process saw happen. */
    private volatile @Nullable TimedCommit latestCommit;

    private volatile Supplier<Optional<Position>> positionSource = Optional::empty;

    /** The history's field with the epoch that a restore or copy began under this store name. */
    private final String importField;

    CommitHistory(String storeName) {
        importField = "import@" + storeName;
    }

    /**
     * Gives up the commits before {@code epoch}, but only for this store name. If the server's disk moves to another address,
     * the store there may have taken writes since the import, in an epoch that began before it.
     */
    CompletionStage<Boolean> recordImport(ValkeyConnection connection, long epoch) {
        return connection.getCommands().hset(ValkeyKeys.HISTORY, encodeText(importField), encodeText(epoch));
    }

    /**
     * Counts a commit of everything that was sent on {@code connection}. A positive {@code lostEpoch} gives up the commits up
     * to that epoch. Returns the epoch, its commit count, and the highest {@code replicaCount} of its commits.
     */
    static CompletionStage<List<Long>> recordCommit(
            ValkeyConnection connection, ServerInfo primary, int replicaCount, long lostEpoch) {
        return connection
                .getCommands()
                .eval(
                        SCRIPT,
                        ScriptOutputType.MULTI,
                        new byte[][] {ValkeyKeys.HISTORY},
                        encodeText(primary.getReplicationId()),
                        encodeText(replicaCount),
                        encodeText(lostEpoch));
    }

    /** Returns what {@link #setReplicaCount} or a commit has set, or 0. */
    static CompletionStage<Integer> fetchReplicaCount(ValkeyConnection connection) {
        return connection
                .getCommands()
                .hget(ValkeyKeys.HISTORY, encodeText("replicas"))
                .thenApply(count -> count == null ? 0 : Integer.parseInt(new String(count, US_ASCII)));
    }

    /** Sets the number of replicas that the commits of this epoch wait for, at least. */
    static CompletionStage<Boolean> setReplicaCount(ValkeyConnection connection, int replicaCount) {
        return connection.getCommands().hset(ValkeyKeys.HISTORY, encodeText("replicas"), encodeText(replicaCount));
    }

    synchronized void rememberCommits(long epoch, long commitCount) {
        commitCountsByEpoch.merge(epoch, commitCount, Math::max);
        if (commitCountsByEpoch.size() > MAX_EPOCH_COUNT) {
            commitCountsByEpoch.pollFirstEntry();
        }
    }

    synchronized void rememberAcknowledgedCommit(long epoch, long commitCount) {
        acknowledgedEpoch = Math.max(acknowledgedEpoch, epoch);
        latestCommit = new TimedCommit(epoch, System.nanoTime());
        rememberCommits(epoch, commitCount);
    }

    /** Polls before the comparison with {@code position} may have seen these in a regressed server, such as an unfinished restore. */
    private synchronized void forgetLaterEpochs(Position position) {
        commitCountsByEpoch
                .tailMap(Math.max(position.epoch(), acknowledgedEpoch), false)
                .clear();
    }

    synchronized void requirePosition(Position position) {
        // Every poll compares a known position anyway, and later ones must be reported even if the server is down.
        if (!isKnown(position.epoch(), position.commitCount())) {
            rememberCommits(position.epoch(), position.commitCount());
            unverifiedPosition = position;
        }
    }

    void setPositionSource(Supplier<Optional<Position>> source) {
        positionSource = source;
    }

    /** Requires the recorded position. Blocks only briefly, so that a slow registry does not stop the store. */
    void refreshRequiredPosition() {
        awaitSuccess(
                CompletableFuture.runAsync(
                        () -> positionSource.get().ifPresent(this::requirePosition), Thread::startVirtualThread),
                REFRESH_TIMEOUT);
    }

    private synchronized boolean isKnown(long epoch, long commitCount) {
        return commitCountsByEpoch.getOrDefault(epoch, 0L) >= commitCount;
    }

    /** The first poll of an epoch does not show when its commits were made. */
    private synchronized void rememberPolledCommits(long epoch, long commitCount) {
        if (commitCountsByEpoch.containsKey(epoch) && !isKnown(epoch, commitCount)) {
            latestCommit = new TimedCommit(epoch, System.nanoTime());
        }
        rememberCommits(epoch, commitCount);
    }

    /** Whether another server took a commit after an import began {@code importEpoch}, so that the import did not replace it. */
    private boolean hasCommitAfterImport(ValkeyConnection connection, long importEpoch) {
        TimedCommit commit = latestCommit;
        if (commit == null || commit.epoch() >= importEpoch) {
            return false;
        }
        // This compares ages, since the server's clock may differ from that of this process.
        List<Long> serverTime = Lists.transform(
                awaitResult(connection.getCommands().time()), part -> Long.parseLong(new String(part, US_ASCII)));
        Duration importAge =
                Duration.ofSeconds(serverTime.getFirst()).plus(serverTime.getLast() - importEpoch, ChronoUnit.MICROS);
        if (hasElapsed(commit.nanoTime(), importAge)) {
            // A later correction of the server's clock must not change the result.
            latestCommit = null;
            return false;
        }
        return true;
    }

    private synchronized @Nullable Position getUnverifiedPosition() {
        return unverifiedPosition;
    }

    private synchronized void markVerified(@Nullable Position position) {
        if (position != null && position.equals(unverifiedPosition)) {
            unverifiedPosition = null;
        }
    }

    /** Whether {@code epoch} is the latest that this process has found to follow all others. */
    synchronized boolean isLatestEpoch(long epoch) {
        return !commitCountsByEpoch.isEmpty() && commitCountsByEpoch.lastKey() == epoch;
    }

    /** Returns the latest epoch if the server's history must have it, and otherwise 0. */
    synchronized long getRequiredEpoch() {
        var latest = commitCountsByEpoch.lastEntry();
        return latest != null && latest.getValue() > 0 ? latest.getKey() : 0;
    }

    synchronized Position getLatestPosition() {
        if (unverifiedPosition != null) {
            return unverifiedPosition;
        }
        return commitCountsByEpoch.descendingMap().entrySet().stream()
                .filter(entry -> entry.getValue() > 0)
                .map(entry -> new Position(entry.getKey(), entry.getValue()))
                .findFirst()
                .orElse(Position.NONE);
    }

    private synchronized Map<Long, Long> copyCommitCounts() {
        return new TreeMap<>(commitCountsByEpoch);
    }

    /** Blocks. It notes what is missing on the server itself, for the processes that start later. */
    Comparison compareWithServer(ValkeyConnection connection) {
        Position comparedPosition = getUnverifiedPosition();
        var commands = connection.getCommands();
        for (ScoredValue<byte[]> missing : awaitResult(commands.zrangeWithScores(ValkeyKeys.MISSING_COMMITS, 0, -1))) {
            rememberCommits(Long.parseLong(new String(missing.getValue(), US_ASCII)), (long) missing.getScore());
        }
        Map<Long, Long> requiredCounts = copyCommitCounts();
        Map<String, String> fields = new HashMap<>();
        awaitResult(commands.hgetall(ValkeyKeys.HISTORY))
                .forEach((name, value) -> fields.put(new String(name, US_ASCII), new String(value, US_ASCII)));
        if (hasCommitAfterImport(connection, parseField(fields, importField))) {
            awaitResult(commands.hdel(ValkeyKeys.HISTORY, encodeText(importField)));
            fields.remove(importField);
        }
        long floor = Math.max(parseField(fields, "floor"), parseField(fields, importField));
        long lostEpoch = 0;
        String noteError = null;
        for (var required : requiredCounts.entrySet()) {
            if (required.getKey() >= floor && required.getValue() > parseField(fields, required.getKey())) {
                lostEpoch = required.getKey();
                noteError = recordMissingCommits(connection, lostEpoch, required.getValue());
            }
        }
        if (lostEpoch != 0) {
            if (comparedPosition != null && comparedPosition.epoch() == lostEpoch) {
                forgetLaterEpochs(comparedPosition);
            }
            return new Comparison(lostEpoch, floor, noteError);
        }
        markVerified(comparedPosition);
        // The latest commit may still be on its way to the replicas, and a failover may then discard it.
        long epoch = parseField(fields, "epoch");
        rememberPolledCommits(
                epoch,
                parseField(fields, "replicas") == 0 ? parseField(fields, epoch) : parseReplicatedCount(fields, epoch));
        return new Comparison(0, floor, null);
    }

    /** Returns null, or the cause of the failure. */
    private static @Nullable String recordMissingCommits(ValkeyConnection connection, long epoch, long commitCount) {
        try {
            awaitResult(connection
                    .getCommands()
                    .zadd(ValkeyKeys.MISSING_COMMITS, ZAddArgs.Builder.gt(), (double) commitCount, encodeText(epoch)));
            return null;
        } catch (TrimfanException e) {
            return StoreFutures.describeCause(e);
        }
    }

    /** Tells the other processes that every replica has a commit. */
    static CompletionStage<Boolean> recordReplication(ValkeyConnection connection, long epoch, long commitCount) {
        return connection
                .getCommands()
                .eval(
                        REPLICATION_SCRIPT,
                        ScriptOutputType.BOOLEAN,
                        new byte[][] {ValkeyKeys.HISTORY},
                        encodeText(epoch),
                        encodeText(commitCount));
    }

    private static long parseReplicatedCount(Map<String, String> fields, long epoch) {
        String prefix = epoch + ":";
        String commit = fields.getOrDefault("replicated", "");
        return commit.startsWith(prefix) ? Long.parseLong(commit.substring(prefix.length())) : 0;
    }

    private static long parseField(Map<String, String> fields, Object name) {
        return Long.parseLong(fields.getOrDefault(name.toString(), "0"));
    }
}
