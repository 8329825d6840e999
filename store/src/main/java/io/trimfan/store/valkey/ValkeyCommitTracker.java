package io.trimfan.store.valkey;

import static io.trimfan.store.backend.StoreFutures.awaitResult;
import static io.trimfan.store.backend.StoreFutures.awaitSuccess;

import io.trimfan.store.backend.CommitTracker;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Exposes the {@link CommitHistory} of a node. */
record ValkeyCommitTracker(ValkeyNode node, @Nullable AofSyncer aofSyncer, AtomicBoolean sweepsEnabled)
        implements CommitTracker {
    @Override
    public String getStoreName() {
        return node.getUri().getStoreName();
    }

    @Override
    public Position getLatestPosition() {
        return node.getHistory().getLatestPosition();
    }

    @Override
    public long getGeneration() {
        return node.getMonitor().getGeneration();
    }

    /** Without {@code aof_directory}, the server syncs a commit before any reply shows it. */
    @Override
    public void awaitDurability() {
        if (aofSyncer != null) {
            var _ = awaitResult(aofSyncer.requestSync());
        }
    }

    @Override
    public void requirePosition(Position position) {
        node.getHistory().requirePosition(position);
        // Without an answer, the last proof expires.
        awaitSuccess(node.getMonitor().requestPoll(), ReadLimiter.TIMEOUT);
    }

    @Override
    public void setPositionSource(Supplier<Optional<Position>> source) {
        node.getHistory().setPositionSource(source);
    }

    @Override
    public void checkPollSucceeds() {
        NodeMonitor.PollResult pollResult = awaitResult(node.getMonitor().requestPoll());
        if (pollResult.info() == null) {
            pollResult.checkProven();
        }
    }

    @Override
    public boolean hasHistory() {
        return awaitResult(
                        awaitResult(node.getControlConnection()).getCommands().exists(ValkeyKeys.HISTORY))
                > 0;
    }

    @Override
    public void startNewHistory() {
        awaitResult(node.getMonitor().requestPoll()).checkProven();
        ValkeyConnection connection = awaitResult(node.getControlConnection());
        long epoch = awaitResult(CommitHistory.recordCommit(connection, awaitResult(connection.fetchInfo()), 0, 0))
                .getFirst();
        awaitResult(node.getHistory().recordImport(connection, epoch));
        awaitDurability();
    }

    @Override
    public void enableSweeps() {
        sweepsEnabled.set(true);
    }
}
