package io.trimfan.registry;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.Maps;
import io.trimfan.core.deployment.ClusterState;
import io.trimfan.core.deployment.LeafEndpoint;
import io.trimfan.core.deployment.ModelVersion;
import io.trimfan.core.pool.Assignments;
import io.trimfan.core.pool.LeafReport;
import io.trimfan.core.pool.PoolController;
import io.trimfan.registry.storage.RecordCodec;
import io.trimfan.registry.storage.RecordReader;
import io.trimfan.registry.storage.Registrations;
import io.trimfan.registry.storage.RegistryPaths;
import io.trimfan.registry.storage.RegistrySession;
import io.trimfan.registry.storage.Znodes;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.ToDoubleFunction;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.Watcher;
import org.apache.zookeeper.data.Stat;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the {@link PoolController} while this session holds its lock, and otherwise waits for the lock. */
final class PoolLeadership implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(PoolLeadership.class);

    private final RegistrySession session;
    private final ToDoubleFunction<ModelVersion> costEstimator;
    private final RetryingTask task = new RetryingTask("pool-controller", this::runStep);
    private final Watcher lockWatcher =
            _ -> CompletableFuture.delayedExecutor(NodeRegistration.REPAIR_DELAY_MILLIS, MILLISECONDS, Runnable::run)
                    .execute(task::requestRun);
    private final AtomicBoolean isScheduled = new AtomicBoolean();
    private volatile @Nullable ClusterWatcher clusterWatcher;
    private volatile @Nullable ClusterState state;

    // Only the task's thread accesses these.
    private @Nullable PoolController controller;
    private long ownerSessionId;

    PoolLeadership(RegistrySession session, ToDoubleFunction<ModelVersion> costEstimator) {
        this.session = session;
        this.costEstimator = costEstimator;
        session.addConnectionListener(isConnected -> {
            if (isConnected) {
                task.requestRun();
            }
        });
        task.requestRun();
    }

    private void runStep() {
        if (session.runOperation(this::runIfLeader) && !isScheduled.getAndSet(true)) {
            CompletableFuture.delayedExecutor(PoolController.INTERVAL.toMillis(), MILLISECONDS, Runnable::run)
                    .execute(() -> {
                        isScheduled.set(false);
                        task.requestRun();
                    });
        }
    }

    private boolean runIfLeader(Znodes znodes) {
        Stat lock = znodes.withWatcher(lockWatcher).findStat(RegistryPaths.POOL_CONTROLLER);
        boolean wasOwner = controller != null && ownerSessionId == znodes.getSessionId();
        if (lock == null && !wasOwner) {
            znodes.applyOperations(
                    List.of(znodes.prepareCreate(RegistryPaths.POOL_CONTROLLER, new byte[0], CreateMode.EPHEMERAL)));
        } else if (lock == null || lock.getEphemeralOwner() != znodes.getSessionId()) {
            controller = null;
            closeClusterWatcher();
            return false;
        }
        if (controller == null || !wasOwner) {
            LOGGER.info("This leaf now assigns the pool's partitions");
            ownerSessionId = znodes.getSessionId();
            controller = new PoolController(costEstimator, System.nanoTime());
        }
        ClusterWatcher watcher = clusterWatcher;
        ClusterState current = state;
        if (watcher == null) {
            clusterWatcher = new ClusterWatcher(session, null, latest -> state = latest);
        } else if (current != null && watcher.isSynchronized()) {
            updateAssignments(znodes, controller, current);
        }
        return true;
    }

    private static void updateAssignments(Znodes znodes, PoolController controller, ClusterState state) {
        RecordReader reader = new RecordReader(znodes);
        Stat stat = znodes.findStat(RegistryPaths.POOL_ASSIGNMENTS);
        Assignments current = reader.getAssignments();
        List<LeafReport> reports = reader.listLeafReports();
        Assignments next = controller.updateAssignments(state, reports, current, System.nanoTime());
        if (next.equals(current)) {
            return;
        }
        // The write fails if this session, and so its lock, has expired. Nodes may only create and delete znodes.
        List<Op> operations = new ArrayList<>();
        if (stat != null) {
            operations.add(Op.delete(RegistryPaths.POOL_ASSIGNMENTS, Znodes.ANY_VERSION));
        }
        operations.add(znodes.prepareCreate(
                RegistryPaths.POOL_ASSIGNMENTS, RecordCodec.encodeRecord(next), CreateMode.PERSISTENT));
        znodes.applyOperations(operations);
        var difference = Maps.difference(current.partitionByLeaf(), next.partitionByLeaf());
        LOGGER.info(
                "Assigned {}, moved {} and released {}",
                difference.entriesOnlyOnRight(),
                difference.entriesDiffering(),
                difference.entriesOnlyOnLeft());
        deleteOfflineEndpoints(znodes, difference.entriesOnlyOnLeft().keySet());
    }

    /** Roots would otherwise keep connecting to a leaf that is gone, and rollouts would keep waiting for it. */
    private static void deleteOfflineEndpoints(Znodes znodes, Set<String> leafIds) {
        for (LeafEndpoint leaf : leafIds.isEmpty() ? List.<LeafEndpoint>of() : Registrations.listEndpoints(znodes)) {
            if (leafIds.contains(leaf.leafId()) && znodes.findStat(RegistryPaths.toLeafPath(leaf.leafId())) == null) {
                znodes.applyOperations(Registrations.prepareOfflineDeletion(znodes, leaf));
            }
        }
    }

    private void closeClusterWatcher() {
        ClusterWatcher watcher = clusterWatcher;
        if (watcher != null) {
            watcher.close();
        }
        clusterWatcher = null;
        state = null;
    }

    @Override
    public void close() {
        task.close();
        closeClusterWatcher();
    }
}
