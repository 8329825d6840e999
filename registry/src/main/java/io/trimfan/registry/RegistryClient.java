package io.trimfan.registry;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.trimfan.core.deployment.ClusterState;
import io.trimfan.core.deployment.Deployment;
import io.trimfan.core.deployment.LeafRecord;
import io.trimfan.core.deployment.ModelArtifact;
import io.trimfan.core.deployment.ModelVersion;
import io.trimfan.core.deployment.Names;
import io.trimfan.core.deployment.PublisherRecord;
import io.trimfan.core.deployment.RootRecord;
import io.trimfan.core.deployment.StoreIdentity;
import io.trimfan.core.deployment.Topology;
import io.trimfan.core.pool.Assignments;
import io.trimfan.core.pool.LeafReport;
import io.trimfan.node.Credentials;
import io.trimfan.registry.storage.BlobStore;
import io.trimfan.registry.storage.ModelManifest;
import io.trimfan.registry.storage.RecordReader;
import io.trimfan.registry.storage.RegistryPaths;
import io.trimfan.registry.storage.RegistrySession;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * One process's access to the registry. Thread-safe. Watches and the registration outlast outages and session expiry;
 * blocking calls fail with {@code UNAVAILABLE} after a few seconds. The classes of {@code admin} make changes.
 */
public final class RegistryClient implements AutoCloseable {
    private final RegistrySession session;
    private final NodeRegistration registration;
    private final NodeRegistration reportRegistration;
    private final List<Runnable> poolClosers = new CopyOnWriteArrayList<>();
    private final List<ClusterWatcher> watchers = new CopyOnWriteArrayList<>();
    private final List<StoreWatcher> storeWatchers = new CopyOnWriteArrayList<>();

    private RegistryClient(RegistrySession session) {
        this.session = session;
        registration = new NodeRegistration(session);
        reportRegistration = new NodeRegistration(session);
    }

    /** Returns at once, and connects to {@code HOST:PORT,...[/CHROOT]} in the background. */
    public static RegistryClient connect(String connectString, Credentials credentials) {
        return new RegistryClient(new RegistrySession(connectString, credentials));
    }

    /**
     * Calls {@code listener} on one dedicated thread with the current state, and then after changes, which may be
     * coalesced. The cluster ID is the same in every call.
     */
    public void watchCluster(Consumer<ClusterState> listener) {
        watchers.add(new ClusterWatcher(session, null, listener));
    }

    /** Like {@link #watchCluster}, with only the topology, the publishers and the deployment that {@code partition} serves. Returns what ends the watch, without blocking. */
    @CanIgnoreReturnValue
    public Runnable watchPartition(String partition, Consumer<ClusterState> listener) {
        ClusterWatcher watcher = new ClusterWatcher(session, Names.checkName("partition", partition), listener);
        watchers.add(watcher);
        return () -> {
            watchers.remove(watcher);
            Thread.startVirtualThread(watcher::close);
        };
    }

    /**
     * Calls {@code listener} with the pool's assignments, and lets this process become the pool's controller.
     *
     * @param disconnectionListener is called, in order with {@code listener}, when the last assignments may have become outdated
     * @param costEstimator returns a version's cost per frame. It may block, and is called again if it throws.
     */
    public void joinPool(
            Consumer<Assignments> listener,
            Runnable disconnectionListener,
            ToDoubleFunction<ModelVersion> costEstimator) {
        poolClosers.add(new AssignmentWatcher(session, listener, disconnectionListener)::close);
        poolClosers.add(new PoolLeadership(session, costEstimator)::close);
    }

    /** Stores or updates this leaf's report. Never blocks. */
    public void reportLeaf(LeafReport report) {
        reportRegistration.updateRecord(RegistryPaths.toLeafReportPath(report.leafId()), report, null);
    }

    /**
     * Follows what the registry records about a feature store.
     *
     * @param storeIdReader returns that store's ID. It may block, and is called again if it throws.
     */
    public StoreIdentity watchStoreIdentity(Supplier<String> storeIdReader) {
        StoreWatcher watcher = new StoreWatcher(session, storeIdReader);
        storeWatchers.add(watcher);
        return watcher;
    }

    /** Starts an epoch if the registry has lost these records, which this node or a peer follows. Never blocks. */
    public void checkAdoptedRecords(Topology topology, @Nullable Deployment deployment, Map<String, String> digests) {
        watchers.forEach(watcher -> watcher.checkAdoptedRecords(new AdoptedRecords(topology, deployment, digests)));
    }

    /** Whether the registry is reachable and every watch has caught up with it. */
    public boolean isConnected() {
        return session.isConnected() && watchers.stream().allMatch(ClusterWatcher::isSynchronized);
    }

    /** Blocks until the artifact is downloaded and its SHA-256 is verified. */
    public ModelArtifact fetchArtifact(String model, String version) {
        return session.runOperation(znodes -> {
            // A root may have passed on a deployment that this client's member has yet to apply.
            znodes.syncWithLeader();
            return new RecordReader(znodes).getArtifact(model, version);
        });
    }

    /** Blocks until the manifest is read. */
    public ModelManifest fetchManifest(String model, String version) {
        return session.runOperation(znodes -> {
            znodes.syncWithLeader();
            return new RecordReader(znodes).getManifest(model, version);
        });
    }

    /** Returns an upper bound on the heap that {@link #fetchArtifact} needs for its buffers and its result. */
    public long estimateFetchBytes(String model, String version) {
        ModelManifest manifest = fetchManifest(model, version);
        return BlobStore.getStoredSize(manifest.requireBlobs().content().id()) + 2L * manifest.size();
    }

    /** Registers this process as a leaf, or updates its record. Never blocks. */
    public void registerLeaf(LeafRecord leaf, @Nullable String zone) {
        registration.updateRecord(
                RegistryPaths.toLeafPath(leaf.leafId()), leaf, leaf.toEndpoint().withZone(zone));
    }

    /** Registers a leaf without a zone. */
    public void registerLeaf(LeafRecord leaf) {
        registerLeaf(leaf, null);
    }

    /** Registers this process as a root. Never blocks. */
    public void registerRoot(RootRecord root) {
        registration.updateRecord(RegistryPaths.toRootPath(root.rootId()), root, null);
    }

    /** Registers this process as a publisher. Never blocks. */
    public void registerPublisher(PublisherRecord publisher) {
        registration.updateRecord(RegistryPaths.toPublisherPath(publisher.publisherId()), publisher, null);
    }

    /** Blocks until the IDs of the roots with a registry session are read. */
    public List<String> listRootIds() {
        return listRoots().stream().map(RootRecord::rootId).toList();
    }

    /** Blocks until the records of the roots with a registry session are read. */
    public List<RootRecord> listRoots() {
        return session.runOperation(znodes -> new RecordReader(znodes).listRoots());
    }

    public RegistrySession getSession() {
        return session;
    }

    /** Ends the watches and removes the registration. */
    @Override
    public void close() {
        watchers.forEach(ClusterWatcher::close);
        storeWatchers.forEach(StoreWatcher::close);
        poolClosers.forEach(Runnable::run);
        reportRegistration.close();
        registration.close();
        session.close();
    }
}
