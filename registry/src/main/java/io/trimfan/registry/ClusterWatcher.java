package io.trimfan.registry;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.Maps;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.deployment.ClusterState;
import io.trimfan.core.deployment.Deployment;
import io.trimfan.core.deployment.LeafEndpoint;
import io.trimfan.core.deployment.PublisherRecord;
import io.trimfan.core.deployment.Revision;
import io.trimfan.core.deployment.Topology;
import io.trimfan.registry.storage.EpochReports;
import io.trimfan.registry.storage.RecordReader;
import io.trimfan.registry.storage.RegistryPaths;
import io.trimfan.registry.storage.RegistrySession;
import io.trimfan.registry.storage.Znodes;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.zookeeper.WatchedEvent;
import org.apache.zookeeper.Watcher;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one node's view of the registry current, reading again only the znodes whose watches fired.
 *
 * <p>The watches are one-time: unlike persistent ones, they report changes made during a disconnection, so a
 * reconnection within the session reads only the topology and the deployments.
 */
final class ClusterWatcher implements Watcher, AutoCloseable {
    private record Endpoints(List<LeafEndpoint> leaves) {}

    private record TopologyZnodes(Topology topology, Set<String> deferredPartitions) {}

    private record Publishers(List<String> addresses) {}

    private record DeploymentWithDigests(Deployment deployment, Map<String, String> digests) {}

    private record SeenRecord(Revision revision, Object content) {}

    private final RegistrySession session;
    private final @Nullable String partition;
    private final Consumer<ClusterState> listener;
    private final RetryingTask task = new RetryingTask("registry-watch", this::refreshState);
    private final Set<String> changedPaths = ConcurrentHashMap.newKeySet();
    /** Records that the registry has yet to confirm or supersede. */
    private final Set<AdoptedRecords> unknownRecords = ConcurrentHashMap.newKeySet();

    private volatile @Nullable ClusterState deliveredState;
    private volatile boolean isSynchronized;
    private final AtomicBoolean hasReconnected = new AtomicBoolean();

    // Only the task's thread accesses these.
    private final Map<String, Object> valueByPath = new HashMap<>();
    private final Map<String, SeenRecord> latestRecordByPath = new HashMap<>();
    private long sessionId = -1;

    /** A null {@code partition} selects a root's view; otherwise the view is that of the partition's leaves. */
    ClusterWatcher(RegistrySession session, @Nullable String partition, Consumer<ClusterState> listener) {
        this.session = session;
        this.partition = partition;
        this.listener = listener;
        session.addConnectionListener(isConnected -> {
            if (isConnected) {
                hasReconnected.set(true);
                task.requestRun();
            } else {
                isSynchronized = false;
                if (hasDeferredPartitions()) {
                    task.requestRun();
                }
            }
        });
        task.requestRun();
    }

    /** Whether the listener has received this cluster's state since the last disconnection. */
    boolean isSynchronized() {
        return isSynchronized;
    }

    void checkAdoptedRecords(AdoptedRecords records) {
        ClusterState state = deliveredState;
        if (state == null || records.findUnknownEpoch(state).isPresent()) {
            unknownRecords.add(records);
            task.requestRun();
        }
    }

    @Override
    public void process(WatchedEvent event) {
        String path = event.getPath();
        ClusterState state = deliveredState;
        if (RegistryPaths.ENDPOINTS.equals(path) && state != null) {
            // At 1 ms per leaf, a root reads at most 1,000 endpoints a second however many leaves are starting.
            CompletableFuture.delayedExecutor(state.leaves().size(), MILLISECONDS, Runnable::run)
                    .execute(() -> invalidatePath(path));
        } else if (path != null) {
            invalidatePath(path);
        }
    }

    private void invalidatePath(String path) {
        changedPaths.add(path);
        task.requestRun();
    }

    private boolean hasDeferredPartitions() {
        ClusterState state = deliveredState;
        return state != null && !state.deferredPartitions().isEmpty();
    }

    private void refreshState() {
        if (!session.isConnected() && hasDeferredPartitions()) {
            // The command may end unnoticed, and a response must then list the partition if it lacks it.
            deliverState(requireNonNull(deliveredState).withDeferredPartitions(Set.of()));
        }
        ClusterState state = session.runOperation(this::readCheckedState);
        isSynchronized = true;
        deliverState(state);
    }

    private void deliverState(ClusterState state) {
        if (!state.equals(deliveredState)) {
            listener.accept(state);
            deliveredState = state;
        }
    }

    private ClusterState readCheckedState(Znodes znodes) {
        // Records that arrive after the synchronization may be ahead of it, so they wait for the next run.
        List<AdoptedRecords> adopted = List.copyOf(unknownRecords);
        ClusterState state = readState(znodes);
        if (retainUnknownRecords(adopted, state).isEmpty()) {
            return state;
        }
        // Usually the peer was only faster than this node's member.
        znodes.syncWithLeader();
        invalidateRevisedRecords();
        ClusterState current = readState(znodes);
        retainUnknownRecords(adopted, current)
                .forEach(epoch -> EpochReports.createReport(znodes, current.clusterId(), epoch));
        return current;
    }

    /** Forgets those of {@code adopted} that {@code state} has or supersedes, and returns the epochs of the others. */
    private Set<Long> retainUnknownRecords(List<AdoptedRecords> adopted, ClusterState state) {
        Set<Long> epochs = new HashSet<>();
        for (AdoptedRecords records : adopted) {
            records.findUnknownEpoch(state).ifPresentOrElse(epochs::add, () -> unknownRecords.remove(records));
        }
        return epochs;
    }

    private void invalidateRevisedRecords() {
        valueByPath
                .keySet()
                .removeIf(path -> path.equals(RegistryPaths.TOPOLOGY) || path.startsWith(RegistryPaths.DEPLOYMENTS));
    }

    private ClusterState readState(Znodes znodes) {
        if (sessionId != znodes.getSessionId()) {
            znodes.syncWithLeader();
            sessionId = znodes.getSessionId();
            valueByPath.clear();
        }
        // No watch fires for a change that the registry has lost, and a session can survive that.
        if (hasReconnected.getAndSet(false)) {
            invalidateRevisedRecords();
        }
        // A new epoch may follow a loss of changes, for which no other watch fires.
        if (changedPaths.remove(RegistryPaths.CLUSTER)) {
            valueByPath.clear();
        }
        RecordReader reader = new RecordReader(znodes.withWatcher(this));
        String clusterId = (String) valueByPath.computeIfAbsent(
                RegistryPaths.CLUSTER, _ -> reader.getCluster().clusterId());
        checkClusterId(znodes, clusterId);
        TopologyZnodes topologyZnodes = getValue(
                RegistryPaths.TOPOLOGY,
                TopologyZnodes.class,
                () -> new TopologyZnodes(
                        reader.getTopology(), partition == null ? reader.listDeferredPartitions() : Set.of()));
        Topology topology = topologyZnodes.topology();
        Map<String, DeploymentWithDigests> records = new HashMap<>();
        topology.modelByPartition().forEach((assignedPartition, model) -> {
            if (partition == null || partition.equals(assignedPartition)) {
                String path = RegistryPaths.toDeploymentPath(model);
                records.put(model, getValue(path, DeploymentWithDigests.class, () -> {
                    Deployment deployment = reader.getDeployment(model).withoutHistory();
                    return new DeploymentWithDigests(deployment, reader.readDigests(deployment));
                }));
            }
        });
        checkRevision(znodes, clusterId, RegistryPaths.TOPOLOGY, new SeenRecord(topology.revision(), topology));
        records.forEach((model, record) -> checkRevision(
                znodes,
                clusterId,
                RegistryPaths.toDeploymentPath(model),
                new SeenRecord(record.deployment().revision(), record)));
        Map<String, Deployment> deployments = Maps.transformValues(records, DeploymentWithDigests::deployment);
        Map<String, Map<String, String>> digests = Maps.transformValues(records, DeploymentWithDigests::digests);
        List<String> publishers = getValue(
                        RegistryPaths.PUBLISHERS,
                        Publishers.class,
                        () -> new Publishers(reader.listPublishers().stream()
                                .map(PublisherRecord::address)
                                .toList()))
                .addresses();
        if (partition != null) {
            return new ClusterState(clusterId, Catalog.EMPTY, topology, deployments, List.of(), digests, publishers);
        }
        Catalog catalog = getValue(RegistryPaths.CATALOG, Catalog.class, reader::getCatalog);
        Endpoints endpoints =
                getValue(RegistryPaths.ENDPOINTS, Endpoints.class, () -> new Endpoints(reader.listEndpoints()));
        return new ClusterState(
                clusterId,
                catalog,
                topology,
                deployments,
                endpoints.leaves(),
                digests,
                publishers,
                topologyZnodes.deferredPartitions());
    }

    /**
     * Nodes ignore a revision that is not above those that they have seen, so the registry must start a higher epoch. After
     * a loss of changes, another change can have the revision of a lost one.
     */
    private void checkRevision(Znodes znodes, String clusterId, String path, SeenRecord current) {
        SeenRecord latest = latestRecordByPath.get(path);
        if (latest == null || current.revision().isAfter(latest.revision())) {
            latestRecordByPath.put(path, current);
        } else if (!current.equals(latest)) {
            EpochReports.createReport(znodes, clusterId, latest.revision().epoch());
        }
    }

    /** A registry that has lost every disk starts a new, empty cluster, which must not undeploy the running one. */
    private void checkClusterId(Znodes znodes, String clusterId) {
        ClusterState state = deliveredState;
        if (state != null && !state.clusterId().equals(clusterId)) {
            isSynchronized = false;
            // This lets a restore supersede the node's state at once.
            EpochReports.createReport(
                    znodes, state.clusterId(), state.topology().revision().epoch());
            throw new TrimfanException(
                    Code.FAILED_PRECONDITION,
                    "the registry holds cluster %s, but this node belongs to %s; restore a backup or restart the node",
                    clusterId,
                    state.clusterId());
        }
    }

    private <T> T getValue(String path, Class<T> type, Supplier<T> loader) {
        if (changedPaths.remove(path)) {
            valueByPath.remove(path);
        }
        return type.cast(valueByPath.computeIfAbsent(path, _ -> loader.get()));
    }

    @Override
    public void close() {
        task.close();
    }
}
