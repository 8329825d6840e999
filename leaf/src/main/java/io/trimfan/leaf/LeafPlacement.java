package io.trimfan.leaf;

import io.trimfan.core.deployment.ClusterState;
import io.trimfan.core.pool.LeafReport.State;
import io.trimfan.leaf.table.TableLoader;
import io.trimfan.resident.table.TableMemory;
import io.trimfan.transport.LeafIdentity;
import io.trimfan.transport.Message.DesiredState;
import io.trimfan.transport.Scheduler;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The partition that a leaf serves, and the one that it is moving to. Each has its own {@link ModelManager}, so the old one follows
 * its rollouts until the new one can serve. Thread-safe: only {@code scheduler} accesses the mutable state.
 */
public final class LeafPlacement {
    private static final Logger logger = LoggerFactory.getLogger(LeafPlacement.class);

    /** The registry, as a leaf reads it. */
    public interface StateSource {
        /** Calls {@code listener}, on any thread, with each state for {@code partition}. Returns what ends that. */
        Runnable watchPartition(String partition, Consumer<ClusterState> listener);
    }

    private static final class Slot {
        final String partition;
        Runnable unwatch = () -> {};
        Runnable closeTables = () -> {};

        /** Null until the registry has been read. */
        @Nullable
        ModelManager manager;

        boolean isClosed;

        /** Whether its tables wait for the memory of the current partition's. */
        boolean lacksMemory;

        Slot(String partition) {
            this.partition = partition;
        }

        boolean isServing() {
            return manager != null && manager.getState().activeModel() != null;
        }
    }

    private final String leafId;
    private final Scheduler scheduler;
    private final StateSource states;
    private final ModelLoader loader;
    private final SharedTables tables;
    private Runnable listener = () -> {};
    private @Nullable String clusterId;
    private @Nullable Slot current;
    private volatile @Nullable Slot incoming;
    private boolean isStopped;
    private boolean isMoveSuspended;
    private volatile @Nullable ModelManager manager;

    public LeafPlacement(
            String leafId,
            Scheduler scheduler,
            StateSource states,
            ModelLoader loader,
            TableLoader tableLoader,
            TableMemory memory) {
        this.leafId = leafId;
        this.scheduler = scheduler;
        this.states = states;
        this.loader = loader;
        // The pool moves only a leaf that its partition can spare, so one without room for both tables leaves first.
        tables = new SharedTables(tableLoader, memory, () -> scheduler.execute(this::handleShortage));
    }

    /** Calls {@code newListener}, on the scheduler, after the partition or its serving state may have changed. Set it first. */
    public void setListener(Runnable newListener) {
        listener = newListener;
    }

    /** Returns the manager of the partition that the leaf is registered for, or null before its first. */
    public @Nullable ModelManager findManager() {
        return manager;
    }

    /** Whether the leaf is loading a partition beside the one that it is registered for. */
    boolean isMoving() {
        return incoming != null && manager != null;
    }

    /** Call only on the scheduler. */
    public State getState() {
        Slot loading = incoming != null ? incoming : current;
        if (loading != null
                && loading.manager != null
                && !loading.isServing()
                && loading.manager.getState().error() != null) {
            return State.FAILED;
        }
        return current != null && current.isServing() ? State.READY : State.LOADING;
    }

    /** Starts a move to {@code partition} in place of any other. The current partition only cancels that. */
    public void assignPartition(String partition) {
        scheduler.execute(() -> {
            isMoveSuspended = false;
            if (isStopped) {
                return;
            }
            if (incoming != null && incoming.partition.equals(partition)) {
                handleChange();
                return;
            }
            closeSlot(incoming);
            incoming = null;
            if (current == null || !current.partition.equals(partition)) {
                logger.info("Loading partition {}", partition);
                Slot slot = new Slot(partition);
                incoming = slot;
                slot.unwatch =
                        states.watchPartition(partition, state -> scheduler.execute(() -> applyState(slot, state)));
            }
            listener.run();
        });
    }

    /**
     * Keeps a serving leaf in its partition until the next {@link #assignPartition}. Without the registry, no root would learn of its
     * new partition, and the move could not be cancelled. The load continues.
     */
    public void suspendMove() {
        scheduler.execute(() -> isMoveSuspended = true);
    }

    /** See {@link ModelManager#stopServing}. */
    public void stopServing() {
        scheduler.execute(() -> {
            isStopped = true;
            closeSlot(incoming);
            incoming = null;
            closeSlot(current);
        });
    }

    private void applyState(Slot slot, ClusterState state) {
        // A registry that has lost every disk holds another cluster.
        if (slot.isClosed || (clusterId != null && !clusterId.equals(state.clusterId()))) {
            return;
        }
        clusterId = state.clusterId();
        if (slot.manager == null) {
            SharedTables.Share share = tables.openShare();
            slot.closeTables = share::close;
            slot.manager =
                    new ModelManager(new LeafIdentity(clusterId, slot.partition, leafId), scheduler, loader, share);
            slot.manager.addListener(this::handleChange);
        }
        slot.manager.updateDesiredState(DesiredState.of(state, slot.partition));
        scheduler.execute(this::handleChange);
    }

    private void handleShortage() {
        if (incoming != null && incoming.manager != null) {
            incoming.lacksMemory = true;
            handleChange();
        }
    }

    private void handleChange() {
        Slot next = incoming;
        if (next != null && next.manager != null && maySwitchTo(next)) {
            closeSlot(current);
            manager = next.manager;
            current = next;
            incoming = null;
        }
        listener.run();
    }

    private boolean maySwitchTo(Slot next) {
        return current == null || !current.isServing() || (!isMoveSuspended && (next.isServing() || next.lacksMemory));
    }

    private void closeSlot(@Nullable Slot slot) {
        if (slot == null) {
            return;
        }
        slot.isClosed = true;
        slot.unwatch.run();
        if (slot.manager != null) {
            slot.manager.stopServing();
            scheduler.schedule(ModelManager.DRAIN_PERIOD.toNanos(), slot.closeTables);
        }
    }
}
