package io.trimfan.publisher.source;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.trimfan.publisher.table.PublishedRowTable;
import io.trimfan.publisher.table.RowState;
import io.trimfan.stream.subscriber.BatchIndex;
import io.trimfan.stream.subscriber.SubscriberState;
import io.trimfan.stream.wire.EpochHistory;
import io.trimfan.stream.wire.Position;
import io.trimfan.transport.Scheduler;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One epoch of an active publisher, which turns the store's changes into batches. Only the publisher's thread uses it. */
public final class StoreFollower {
    /**
     * A batch waits this long per changed row, and then withdraws the rows that it lacks. A large batch, as after a failover, takes longer
     * to fetch and has all of the most requested rows, so withdrawing it would multiply every frame's size.
     */
    private static final long FETCH_TIMEOUT_NANOS_PER_ROW = MICROSECONDS.toNanos(500);

    /** Shorter than a tick. */
    private static final long MIN_FETCH_TIMEOUT_NANOS = MILLISECONDS.toNanos(200);

    /** Two such timeouts in a row, the feed's delay and the roots' still add up to less than 2 s. */
    private static final long MAX_FETCH_TIMEOUT_NANOS = MILLISECONDS.toNanos(490);

    /** Each batch searches this share of the ordinals for expired rows. Roots apply the expiry times themselves. */
    private static final int EXPIRY_SCAN_DIVISOR = 8;

    private final SourceContext context;
    private final PublishedRowTable table;
    private final TableEditor editor;
    private final List<ShardFollower> shards;
    private final SetEditor setEditor;
    private Scheduler.@Nullable ScheduledTask batchTimeout;
    private int nextExpiryOrdinal;

    /**
     * Begins an epoch with whatever the table has. The caller is inside {@link PublishedRowTable#applyChange}.
     *
     * @param isRecovered whether the table has only the keys of an {@link OrdinalRecovery}
     */
    public StoreFollower(SourceContext context, int epochNumber, long epochId, boolean isRecovered) {
        this.context = context;
        table = context.table();
        int firstBatch = Math.max(table.getBatch(), table.getStateBatches().findLastBatch()) + 1;
        BitSet partialOrdinals = startEpoch(new EpochHistory.Epoch(epochNumber, epochId, table.getBatch()), firstBatch);
        for (int ordinal = 0; isRecovered && ordinal < table.getOrdinalCount(); ordinal++) {
            // Every root gets every entry again, so no index depends on what another root has supplied.
            table.getReplication().recordEntry(ordinal, firstBatch);
        }
        editor = new TableEditor(
                table, context.limits(), context.residentSet(), firstBatch, isRecovered ? table.getBatch() : 0);
        shards = IntStream.range(0, context.store().getShardCount())
                .mapToObj(shard -> new ShardFollower(shard, context, editor, this::closeFetchedBatch))
                .toList();
        setEditor = new SetEditor(context, editor, this::getShardOfId);
        long[] provenNanos = table.getProvenNanos();
        for (int shard = 0; provenNanos != null && shard < shards.size(); shard++) {
            shards.get(shard).inheritProof(provenNanos[shard]);
        }
        for (int ordinal = 0; ordinal < table.getOrdinalCount(); ordinal++) {
            RowState state = table.getState(ordinal);
            if (state == RowState.STALE) {
                getShard(ordinal).addPendingOrdinal(ordinal);
            } else if (provenNanos != null && state == RowState.SUPERSEDED && partialOrdinals.get(ordinal)) {
                // The rest of that batch, which never arrived, may have had the entity's next row.
                getShard(ordinal).addChangedId(table.getId(ordinal));
            }
        }
    }

    /** Opens the next batch, unless one is still waiting for its rows. */
    public void handleTick() {
        if (batchTimeout != null) {
            return;
        }
        context.applyChange(() -> {
            setEditor.editSet();
            findExpiredRows();
            shards.forEach(ShardFollower::openBatch);
            long timeoutNanos = Math.clamp(
                    FETCH_TIMEOUT_NANOS_PER_ROW
                            * shards.stream()
                                    .mapToInt(ShardFollower::countAwaitedRows)
                                    .sum(),
                    MIN_FETCH_TIMEOUT_NANOS,
                    MAX_FETCH_TIMEOUT_NANOS);
            batchTimeout = context.scheduler().schedule(timeoutNanos, () -> context.applyChange(this::closeBatch));
            closeFetchedBatch();
        });
    }

    public void stopFollowing() {
        shards.forEach(ShardFollower::stopReading);
        setEditor.stopEditing();
        if (batchTimeout != null) {
            batchTimeout.cancel();
            batchTimeout = null;
        }
    }

    /** Returns the ordinals of batches that the table has only in part. They count as changes of this epoch. */
    private BitSet startEpoch(EpochHistory.Epoch epoch, int firstBatch) {
        SubscriberState replication = table.getReplication();
        replication.adoptHistory(replication.getHistory().appendEpoch(epoch));
        replication.setPosition(Position.ofBatch(epoch.inheritedBatch()));
        BitSet partialOrdinals = (BitSet) replication.getForkedOrdinals().clone();
        BatchIndex contentBatches = table.getContentBatches();
        partialOrdinals.stream().forEach(ordinal -> {
            replication.recordEntry(ordinal, firstBatch);
            contentBatches.setBatch(ordinal, firstBatch);
        });
        return partialOrdinals;
    }

    private void closeFetchedBatch() {
        if (shards.stream().allMatch(ShardFollower::isBatchFetched)) {
            closeBatch();
        }
    }

    private void closeBatch() {
        if (batchTimeout == null) {
            return;
        }
        batchTimeout.cancel();
        batchTimeout = null;
        shards.forEach(ShardFollower::closeBatch);
        editor.closeBatch();
        if (shards.stream().allMatch(shard -> shard.getProvenNanos() != null)) {
            table.setProvenNanos(shards.stream()
                    .mapToLong(shard -> Objects.requireNonNull(shard.getProvenNanos()))
                    .toArray());
        }
        context.batchListener().run();
    }

    private void findExpiredRows() {
        long nowNanos = context.scheduler().getNanoTime();
        int ordinalCount = table.getOrdinalCount();
        int end = Math.min(ordinalCount, nextExpiryOrdinal + Math.ceilDiv(ordinalCount, EXPIRY_SCAN_DIVISOR));
        for (int ordinal = nextExpiryOrdinal; ordinal < end; ordinal++) {
            if (table.getExpiryNanos(ordinal) <= nowNanos && table.getState(ordinal) == RowState.CURRENT) {
                getShard(ordinal).addChangedId(table.getId(ordinal));
            }
        }
        nextExpiryOrdinal = end == ordinalCount ? 0 : end;
    }

    private ShardFollower getShard(int ordinal) {
        return getShardOfId(table.getId(ordinal));
    }

    private ShardFollower getShardOfId(long id) {
        return shards.get(StoreFeed.computeShard(id, shards.size()));
    }
}
