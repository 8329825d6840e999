package io.trimfan.store.valkey;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.lettuce.core.cluster.SlotHash;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.store.backend.ChangeWriter;
import io.trimfan.store.backend.RowChange;
import io.trimfan.store.backend.StoreBackend.Commit;
import io.trimfan.store.backend.StoreFutures;
import io.trimfan.store.backend.WriteQueue;
import io.trimfan.store.valkey.ValkeyTopology.Shard;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Gives each shard of a cluster its own queue and thread, so that a stalled shard delays no other. Thread-safe. */
final class WriteLanes implements ChangeWriter {
    private final ValkeyTopology topology;
    private final Supplier<WriteQueue> laneFactory;

    /** A shard keeps its anchor slot through a failover. */
    @GuardedBy("this")
    private final Map<Integer, WriteQueue> lanesByAnchorSlot = new HashMap<>();

    /** A slot stays in its lane while it has unfinished changes, which keeps them in order if the slot migrates. */
    @GuardedBy("this")
    private final WriteQueue[] lanesBySlot = new WriteQueue[SlotHash.SLOT_COUNT];

    @GuardedBy("this")
    private final int[] unfinishedCountsBySlot = new int[SlotHash.SLOT_COUNT];

    @GuardedBy("this")
    private boolean closed;

    WriteLanes(ValkeyTopology topology, Supplier<WriteQueue> laneFactory) {
        this.topology = topology;
        this.laneFactory = laneFactory;
    }

    @Override
    public CompletableFuture<Commit> submitChanges(List<RowChange> changes) {
        int[] slots = changes.stream()
                .mapToInt(change -> ValkeyKeys.getSlot(change.scope(), change.id()))
                .toArray();
        Map<WriteQueue, List<Integer>> indexesByLane = new HashMap<>();
        Map<WriteQueue, CompletableFuture<Commit>> commitsByLane = new HashMap<>();
        synchronized (this) {
            if (closed) {
                throw new TrimfanException(Code.UNAVAILABLE, "the feature store is closed");
            }
            for (int index = 0; index < slots.length; index++) {
                indexesByLane
                        .computeIfAbsent(acquireLane(slots[index]), _ -> new ArrayList<>())
                        .add(index);
            }
            indexesByLane.forEach((lane, indexes) -> commitsByLane.put(
                    lane,
                    StoreFutures.startOperation(() -> lane.submitChanges(
                                    indexes.stream().map(changes::get).toList()))
                            .whenComplete((_, _) -> releaseLane(slots, indexes))));
        }
        return StoreFutures.combineAll(commitsByLane.values().stream()).thenApply(_ -> {
            BitSet existed = new BitSet();
            indexesByLane.forEach(
                    (lane, indexes) -> requireNonNull(commitsByLane.get(lane)).resultNow().existed().stream()
                            .forEach(laneIndex -> existed.set(indexes.get(laneIndex))));
            return new Commit(
                    existed,
                    StoreFutures.combineAll(commitsByLane.values().stream()
                            .map(commit -> commit.resultNow().synced())));
        });
    }

    @GuardedBy("this")
    private WriteQueue acquireLane(int slot) {
        if (unfinishedCountsBySlot[slot]++ == 0) {
            Shard shard = topology.findShard(slot);
            lanesBySlot[slot] = lanesByAnchorSlot.computeIfAbsent(
                    shard == null ? ValkeyKeys.NO_SLOT : shard.anchorSlot(), _ -> laneFactory.get());
        }
        return lanesBySlot[slot];
    }

    private synchronized void releaseLane(int[] slots, List<Integer> indexes) {
        for (int index : indexes) {
            unfinishedCountsBySlot[slots[index]]--;
        }
    }

    @Override
    public void close() {
        List<WriteQueue> lanes;
        synchronized (this) {
            closed = true;
            lanes = List.copyOf(lanesByAnchorSlot.values());
        }
        lanes.forEach(WriteQueue::close);
    }
}
