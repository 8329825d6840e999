package io.trimfan.store.move;

import static io.trimfan.store.backend.StoreFutures.awaitResult;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.change.ChangeOutcome;
import io.trimfan.core.change.ChangeRule;
import io.trimfan.core.change.EntityChange;
import io.trimfan.core.change.EntityKey;
import io.trimfan.core.change.StoredEntity;
import io.trimfan.store.backend.ChangeWriter;
import io.trimfan.store.backend.LayoutCache;
import io.trimfan.store.backend.MoveAccess;
import io.trimfan.store.backend.RowChange;
import io.trimfan.store.backend.StoreBackend;
import io.trimfan.store.backend.StoreFutures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Makes entities of a move's target equal to the source's. One thread calls it, and every method blocks. */
final class EntityCopier implements AutoCloseable {
    private static final int KEYS_PER_TASK = 512;

    /** Each task holds about a megabyte of either store. */
    private static final int THREAD_COUNT = 32;

    /** Both stores keep removing what expires, each by its own clock, so entities are compared as they will be this much later. */
    private static final Duration COMPARISON_HORIZON = Duration.ofMinutes(1);

    private final MoveAccess source;
    private final MoveAccess target;
    private final LayoutCache layouts;
    private final ChangeWriter writer;
    private final ExecutorService executor = Executors.newFixedThreadPool(
            THREAD_COUNT, Thread.ofVirtual().name("move-copy-", 0).factory());
    private final LongAdder copiedCount = new LongAdder();
    private final LongAdder copiedBytes = new LongAdder();

    EntityCopier(StoreBackend sourceStore, StoreBackend targetStore) {
        source = sourceStore.getMoveAccess();
        target = targetStore.getMoveAccess();
        layouts = new LayoutCache(sourceStore);
        writer = targetStore.createWriter(layouts);
    }

    long getCopiedCount() {
        return copiedCount.sum();
    }

    long getCopiedBytes() {
        return copiedBytes.sum();
    }

    /**
     * Copies all {@code changedKeys}, and those of {@code comparedKeys} that differ, which it adds to {@code differences}. The sets
     * are disjoint, and no task outlasts the call, so an older state of an entity never follows a newer one.
     */
    void copyEntities(Set<EntityKey> changedKeys, Set<EntityKey> comparedKeys, Set<EntityKey> differences) {
        Queue<EntityKey> differentKeys = new ConcurrentLinkedQueue<>();
        try {
            awaitResult(StoreFutures.combineAll(Stream.concat(
                    startTasks(changedKeys, this::writeEntities), startTasks(comparedKeys, entities -> {
                        removeEqualEntities(entities, differentKeys);
                        writeEntities(entities);
                    }))));
        } finally {
            differences.addAll(differentKeys);
        }
    }

    private Stream<CompletableFuture<?>> startTasks(
            Set<EntityKey> keys, Consumer<Map<EntityKey, StoredEntity>> pageHandler) {
        return splitKeys(keys, source).stream()
                .map(part -> CompletableFuture.runAsync(() -> readPages(source, part, pageHandler), executor));
    }

    /** Returns lists of one shard each. */
    private static List<List<EntityKey>> splitKeys(Set<EntityKey> keys, MoveAccess store) {
        return keys.stream()
                .collect(Collectors.groupingBy(key -> key.computeShard(store.getShardCount())))
                .values()
                .stream()
                .flatMap(shardKeys -> Lists.partition(shardKeys, KEYS_PER_TASK).stream())
                .toList();
    }

    private static void readPages(
            MoveAccess store, List<EntityKey> keys, Consumer<Map<EntityKey, StoredEntity>> pageHandler) {
        for (int offset = 0; offset < keys.size(); ) {
            Map<EntityKey, StoredEntity> page = new HashMap<>();
            for (StoredEntity entity : store.readEntities(keys.subList(offset, keys.size()))) {
                page.put(keys.get(offset++), entity);
            }
            pageHandler.accept(page);
        }
    }

    /** An entity that an expiry may have changed is copied again, but is no difference. */
    private void removeEqualEntities(Map<EntityKey, StoredEntity> entities, Queue<EntityKey> differentKeys) {
        for (List<EntityKey> keys : splitKeys(entities.keySet(), target)) {
            readPages(
                    target,
                    keys,
                    copies -> copies.forEach((key, copy) -> {
                        StoredEntity entity = requireNonNull(entities.get(key));
                        if (entity.hasSameBytes(copy)) {
                            entities.remove(key);
                        } else if (!differsByExpiry(key, entity, copy)) {
                            differentKeys.add(key);
                        }
                    }));
        }
    }

    private boolean differsByExpiry(EntityKey key, StoredEntity entity, StoredEntity copy) {
        ChangeRule rule = layouts.createRule();
        long timeMillis = System.currentTimeMillis() + COMPARISON_HORIZON.toMillis();
        return describeFailure(
                key,
                () -> Math.min(entity.getExpiryMillis(), copy.getExpiryMillis()) <= timeMillis
                        && rule.computeRemainder(entity, timeMillis)
                                .hasSameBytes(rule.computeRemainder(copy, timeMillis)));
    }

    private void writeEntities(Map<EntityKey, StoredEntity> entities) {
        if (entities.isEmpty()) {
            return;
        }
        List<RowChange> changes = new ArrayList<>();
        entities.forEach((key, entity) -> changes.add(describeFailure(
                key, () -> RowChange.ofImport(EntityChange.ofReplacement(key, entity), layouts::awaitLayout))));
        List<ChangeOutcome> outcomes =
                awaitResult(writer.submitChanges(changes)).outcomes();
        if (outcomes.stream().anyMatch(ChangeOutcome::isSkipped)) {
            throw new TrimfanException(
                    Code.FAILED_PRECONDITION,
                    "the move's target has skipped a change, with the outcomes %s",
                    Set.copyOf(outcomes));
        }
        copiedCount.add(entities.size());
        copiedBytes.add(
                entities.values().stream().mapToLong(StoredEntity::getByteCount).sum());
    }

    private static <T> T describeFailure(EntityKey key, Supplier<T> decoder) {
        try {
            return decoder.get();
        } catch (TrimfanException e) {
            throw new TrimfanException(e.getCode(), e, "%s id=%d: %s", key.scope(), key.id(), e.getMessage());
        }
    }

    @Override
    public void close() {
        executor.close();
        writer.close();
    }
}
