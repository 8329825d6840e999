package io.trimfan.store.replicated;

import static io.trimfan.store.backend.StoreFutures.awaitResult;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.change.ChangeBatch;
import io.trimfan.core.change.ChangeOutcome;
import io.trimfan.core.change.ChangeResult;
import io.trimfan.core.change.EntityChange;
import io.trimfan.core.change.EntityKey;
import io.trimfan.core.change.ImportPart;
import io.trimfan.core.change.StoredEntity;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.store.EntityWrite;
import io.trimfan.store.backend.ChangeWriter;
import io.trimfan.store.backend.LayoutCache;
import io.trimfan.store.backend.RowChange;
import io.trimfan.store.backend.StoreBackend.Commit;
import io.trimfan.store.backend.StoreFutures;
import io.trimfan.store.backend.WriteQueue;
import io.trimfan.store.wire.Reply;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Gives each shard a queue of its own, so that a stalled shard delays only the calls that write to it. */
final class ReplicatedWriter implements ChangeWriter {
    private static final int BATCH_BYTES = 1 << 20;

    private final NodeConnector connector;
    private final NodeConnectionPool pool;
    private final LayoutCache layouts;
    private final List<ShardWriter> writers = new ArrayList<>();
    private final List<WriteQueue> queues = new ArrayList<>();
    private final AtomicIntegerArray pendingWriteCounts;
    private volatile boolean closed;

    ReplicatedWriter(
            NodeConnector connector,
            NodeConnectionPool pool,
            List<ShardClient> shards,
            LayoutCache layouts,
            IntFunction<ShardWriter> writerFactory) {
        this.connector = connector;
        this.pool = pool;
        this.layouts = layouts;
        pendingWriteCounts = new AtomicIntegerArray(shards.size());
        for (ShardClient shard : shards) {
            ShardWriter writer = writerFactory.apply(shard.getShard());
            Map<GroupLayout, Long> storedLayouts = new HashMap<>();
            writers.add(writer);
            ChangePacer pacer = new ChangePacer(
                    (slice, continuesPrevious) -> sendSlice(shard, writer, storedLayouts, slice, continuesPrevious),
                    System::nanoTime);
            queues.add(new WriteQueue(changes -> commitSupportedChanges(writer, changes, pacer::commitChanges)));
        }
    }

    @Override
    public synchronized CompletableFuture<Commit> submitChanges(List<RowChange> changes) {
        Map<Integer, List<Integer>> indexesByShard = IntStream.range(0, changes.size())
                .boxed()
                .collect(Collectors.groupingBy(
                        index -> changes.get(index).getKey().computeShard(queues.size())));
        changes.forEach(change -> checkSize(change.change()));
        indexesByShard.keySet().forEach(shard -> writers.get(shard).checkAvailable());
        CompletableFuture<ChangeResult[]> results = completedFuture(new ChangeResult[changes.size()]);
        for (int shard = 0; shard < queues.size(); shard++) {
            List<Integer> indexes = indexesByShard.getOrDefault(shard, List.of());
            // An empty call waits for all earlier ones, as in the other backends.
            if (!indexes.isEmpty() || changes.isEmpty()) {
                results = results.thenCombine(
                        submitToShard(shard, indexes.stream().map(changes::get).toList()), (all, commit) -> {
                            for (int position = 0; position < indexes.size(); position++) {
                                all[indexes.get(position)] = commit.results().get(position);
                            }
                            return all;
                        });
            }
        }
        return results.thenApply(all -> new Commit(List.of(all), completedFuture(true)));
    }

    private CompletableFuture<Commit> submitToShard(int shard, List<RowChange> changes) {
        // A full queue must not fail the call while its changes in other shards can still apply.
        CompletableFuture<Commit> commit =
                StoreFutures.startOperation(() -> queues.get(shard).submitChanges(changes));
        pendingWriteCounts.incrementAndGet(shard);
        return commit.whenComplete((_, _) -> pendingWriteCounts.decrementAndGet(shard));
    }

    @Override
    public int getPendingWriteCount(int shard) {
        return pendingWriteCounts.get(shard);
    }

    /** Another kind of store may hold a larger entity from an earlier release, but a node could not send it. */
    private static void checkSize(EntityChange change) {
        if (change.content().getByteCount() > StoredEntity.MAX_TRANSFER_BYTES) {
            throw new TrimfanException(
                    Code.TOO_LARGE,
                    "%s id=%d has %d bytes, above the replicated store's limit of %d",
                    change.scope(),
                    change.id(),
                    change.content().getByteCount(),
                    StoredEntity.MAX_TRANSFER_BYTES);
        }
    }

    /** Returns the rule version that an event needs. The node checks the other kinds, which have their batches to themselves. */
    private static int getMinRuleVersion(RowChange change) {
        EntityChange.Kind kind = change.change().kind();
        // Rule version 1 takes a row that omits retired features for another group, and would lose that group's
        // updates.
        return Math.max(
                kind.isWrite() || kind.isUpdate() ? kind.getMinRuleVersion() : 1,
                change.layouts().stream().anyMatch(GroupLayout::isOmittingForm) ? 2 : 1);
    }

    /** Withholds the changes that the shard cannot apply yet, for which a node would refuse the other calls in their batch too. */
    private Commit commitSupportedChanges(
            ShardWriter writer, List<RowChange> changes, Function<List<RowChange>, Commit> committer) {
        int minVersion = changes.stream()
                .mapToInt(ReplicatedWriter::getMinRuleVersion)
                .max()
                .orElse(1);
        int version =
                minVersion == 1 ? 1 : awaitResult(connector.submitOperation(() -> writer.probeRuleVersion(minVersion)));
        if (version >= minVersion) {
            return committer.apply(changes);
        }
        Predicate<RowChange> isWithheld = change -> getMinRuleVersion(change) > version;
        Commit commit =
                committer.apply(changes.stream().filter(isWithheld.negate()).toList());
        Iterator<ChangeResult> committed = commit.results().iterator();
        List<ChangeResult> results = new ArrayList<>();
        changes.forEach(change -> results.add(
                isWithheld.test(change) ? ChangeResult.of(ChangeOutcome.OLD_RULE_VERSION) : committed.next()));
        return new Commit(results, commit.synced());
    }

    private Supplier<Commit> sendSlice(
            ShardClient shard,
            ShardWriter writer,
            Map<GroupLayout, Long> storedLayouts,
            List<RowChange> changes,
            boolean continuesPrevious) {
        if (closed) {
            // The remaining slices of a commit could take minutes.
            throw WriteQueue.createClosedError();
        }
        // Nodes that have restarted since a layout was stored may have old disks, which lack it.
        long startNanos = System.nanoTime();
        long handshakeNanos = pool.getLastHandshakeNanos();
        storedLayouts.values().removeIf(storedNanos -> handshakeNanos - storedNanos > 0);
        List<GroupLayout> newLayouts = layouts.addLayouts(changes).stream()
                .filter(layout -> !storedLayouts.containsKey(layout))
                .toList();
        List<EntityChange> parts = new ArrayList<>();
        List<Integer> lastPartIndexes = new ArrayList<>();
        for (RowChange change : changes) {
            parts.addAll(splitIfLarge(change.change()));
            lastPartIndexes.add(parts.size() - 1);
        }
        List<ShardWriter.Batch> batches = splitChanges(newLayouts, parts);
        CompletableFuture<List<Reply.Committed>> futureReplies = connector.submitOperation(
                () -> continuesPrevious ? writer.continueBatches(batches) : writer.commitBatches(batches));
        return () -> {
            List<Reply.Committed> replies = awaitResult(futureReplies);
            newLayouts.forEach(layout -> storedLayouts.put(layout, startNanos));
            shard.getOwnWrites()
                    .recordChanges(
                            changes.stream().map(RowChange::getKey).toList(),
                            replies.stream()
                                    .mapToLong(Reply.Committed::index)
                                    .max()
                                    .orElse(0));
            List<ChangeResult> results =
                    replies.stream().flatMap(reply -> reply.results().stream()).toList();
            return new Commit(lastPartIndexes.stream().map(results::get).toList(), completedFuture(true));
        };
    }

    /** An entity can be larger than any one write, and so than a batch. */
    private static List<EntityChange> splitIfLarge(EntityChange change) {
        if (change.content().getByteCount() <= EntityWrite.MAX_BYTES) {
            return List.of(change);
        }
        return switch (change.kind()) {
            case IMPORT -> ImportPart.splitImport(change, BATCH_BYTES);
            // Parts make an import, which needs an absent entity.
            case REPLACE ->
                Stream.concat(
                                Stream.of(EntityChange.ofReplacement(
                                        new EntityKey(change.scope(), change.id()), StoredEntity.ABSENT)),
                                ImportPart.splitImport(change, BATCH_BYTES).stream())
                        .toList();
            default -> List.of(change);
        };
    }

    /** The first batch carries the layouts, since a shard applies the batches in order. */
    private static List<ShardWriter.Batch> splitChanges(List<GroupLayout> newLayouts, List<EntityChange> changes) {
        List<ShardWriter.Batch> batches = new ArrayList<>();
        int byteCount = 0;
        for (EntityChange change : changes) {
            int size = ChangeBatch.getEncodedSize(change);
            if (batches.isEmpty() || byteCount + size > BATCH_BYTES) {
                batches.add(new ShardWriter.Batch(
                        batches.isEmpty()
                                ? newLayouts.stream().map(GroupLayout::toJson).toList()
                                : List.of(),
                        new ArrayList<>()));
                byteCount = 0;
            }
            batches.getLast().changes().add(change);
            byteCount += size;
        }
        return batches;
    }

    @Override
    public void close() {
        closed = true;
        queues.forEach(WriteQueue::close);
    }
}
