package io.trimfan.store.valkey;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Iterables;
import com.google.common.net.HostAndPort;
import io.lettuce.core.Range;
import io.lettuce.core.ScriptOutputType;
import io.trimfan.store.feed.FeedSource.Position;
import io.trimfan.store.feed.FeedSource.Sink;
import io.trimfan.store.feed.FeedSource.Subscription;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Reads a stream of changed keys, which writers append to together with each row. It continues after a lost connection.
 * Other writers do not append, so it also checks that the server has run no more row commands than the log has entries.
 */
final class LogSubscription implements Subscription {
    private static final byte[] HEAD_SCRIPT = LuaScripts.loadScript("read-log-head.lua");
    private static final int PAGE_SIZE = 2048;

    /** A log is complete between two heads that differ only in {@code sequence}. */
    private record Head(String runId, int anchorSlot, long unloggedCount, long sequence) {
        boolean follows(Head earlier) {
            return sequence >= earlier.sequence
                    && earlier.equals(new Head(runId, anchorSlot, unloggedCount, earlier.sequence));
        }
    }

    private final ValkeyTopology topology;
    private final HostAndPort address;
    private final Sink sink;
    private final ReconnectingConnection connections;
    private volatile @Nullable Head lastHead;

    private LogSubscription(ValkeyFeedSource source, HostAndPort address, Sink sink) {
        topology = source.topology();
        this.address = address;
        this.sink = sink;
        connections =
                new ReconnectingConnection(() -> source.openConnection(address).thenApply(connection -> {
                    if (topology.isCluster()) {
                        var _ = connection.getCommands().readOnly();
                    }
                    return connection;
                }));
    }

    static CompletableFuture<Subscription> open(ValkeyFeedSource source, HostAndPort address, Sink sink) {
        // The first synchronization reports a reset, and the subscription begins there.
        return completedFuture(new LogSubscription(source, address, sink));
    }

    @Override
    public CompletableFuture<Position> synchronize() {
        return connections
                .getConnection()
                .thenCompose(connection -> ValkeyFeedSource.fetchPosition(connection)
                        .thenCompose(position -> readLog(connection).thenApply(_ -> position)));
    }

    private CompletableFuture<Void> readLog(ValkeyConnection connection) {
        int anchorSlot = topology.getShardStates().stream()
                .filter(shard ->
                        shard.primary().equals(address) || shard.replicas().contains(address))
                .findFirst()
                .orElseThrow()
                .anchorSlot();
        return connection
                .getCommands()
                .<List<Long>>evalReadOnly(
                        HEAD_SCRIPT, ScriptOutputType.MULTI, new byte[][] {ValkeyKeys.encodeLogKey(anchorSlot)})
                .toCompletableFuture()
                .thenCompose(reply -> {
                    Head head = new Head(connection.getRunId(), anchorSlot, reply.getFirst(), reply.getLast());
                    Head previous = lastHead;
                    return (previous != null && head.follows(previous)
                                    ? readEntries(connection, previous.sequence, head)
                                    : completedFuture(false))
                            .thenAccept(complete -> {
                                if (!complete) {
                                    sink.onReset();
                                }
                                lastHead = head;
                            });
                });
    }

    /** Returns false if entries have been trimmed. */
    private CompletableFuture<Boolean> readEntries(ValkeyConnection connection, long afterSequence, Head head) {
        long lastSequence = Math.min(head.sequence, afterSequence + PAGE_SIZE);
        if (lastSequence == afterSequence) {
            return completedFuture(true);
        }
        return connection
                .getCommands()
                .xrange(
                        ValkeyKeys.encodeLogKey(head.anchorSlot),
                        Range.create("0-" + (afterSequence + 1), "0-" + lastSequence))
                .toCompletableFuture()
                .thenCompose(entries -> {
                    ChangedKeys.reportKeys(
                            entries.stream()
                                    .map(entry -> Iterables.getOnlyElement(
                                            entry.getBody().values()))
                                    .toList(),
                            sink);
                    return entries.size() == lastSequence - afterSequence
                            ? readEntries(connection, lastSequence, head)
                            : completedFuture(false);
                });
    }

    @Override
    public boolean isOpen() {
        return true;
    }

    @Override
    public void close() {
        connections.close();
    }
}
