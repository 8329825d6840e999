package io.trimfan.root.replica;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.trimfan.balance.HedgePolicy;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.deployment.ClusterState;
import io.trimfan.core.deployment.Deployment;
import io.trimfan.core.deployment.LeafEndpoint;
import io.trimfan.core.deployment.Topology;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.snapshot.ColdStartRows;
import io.trimfan.root.canary.RunningCanaries;
import io.trimfan.root.fetch.IndexBatches;
import io.trimfan.root.fetch.RequiredGroups;
import io.trimfan.transport.Message.DesiredState;
import io.trimfan.transport.RegistryRecords;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a root knows about its cluster, from the registry and from its leaves. Either source suffices to follow a
 * rollout. Thread-safe: writers take a lock, and the request path reads immutable values without one.
 */
public final class ClusterView {
    private final LongSupplier clock;
    private final RunningCanaries canaries = new RunningCanaries();
    private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
    private final Map<String, HedgePolicy> hedgePolicies = new ConcurrentHashMap<>();
    private final IndexBatches indexBatches = new IndexBatches();
    private final TrafficClock trafficClock;
    private final PermittedVersions permittedVersions;
    private final Map<String, ByteBudget> byteBudgets = new ConcurrentHashMap<>();

    @GuardedBy("this")
    private final RegistryRecords records = new RegistryRecords();

    @GuardedBy("this")
    private final Multiset<Signature> signatures = HashMultiset.create();

    @GuardedBy("this")
    private final Set<String> servingPartitions = new HashSet<>();

    @GuardedBy("this")
    private final SetMultimap<String, WorkerContext> servedWorkersByPartition = HashMultimap.create();

    private volatile Consumer<DesiredState> leafStateListener = _ -> {};
    private volatile ClusterState registryState;
    private volatile Catalog catalog = Catalog.EMPTY;
    private volatile ColdStartRows coldStartRows = ColdStartRows.NONE;
    private volatile Topology topology = Topology.EMPTY;
    private volatile Signature unionSignature = Catalog.EMPTY.getUnionSignature();
    private volatile RequiredGroups requiredGroups;
    private volatile List<Signature> announcedSignatures = List.of();

    public ClusterView(LongSupplier clock) {
        this.clock = clock;
        trafficClock = new TrafficClock(clock.getAsLong());
        permittedVersions = new PermittedVersions(clock);
        registryState = new ClusterState("", Catalog.EMPTY, Topology.EMPTY, Map.of(), List.of());
        requiredGroups = new RequiredGroups(List.of(), List.of(), clock.getAsLong());
    }

    /** Calls {@code listener}, on any thread, when the leaves, the topology or a deployment may have changed. */
    void addListener(Runnable listener) {
        listeners.add(listener);
    }

    /** Calls {@code listener}, which must not block, with each state that a leaf sends. */
    public void setLeafStateListener(Consumer<DesiredState> listener) {
        leafStateListener = listener;
    }

    public synchronized void updateFromRegistry(ClusterState state) {
        registryState = state;
        setRelayedCatalog(null);
        Set<String> leafIds = state.leaves().stream().map(LeafEndpoint::leafId).collect(Collectors.toSet());
        byteBudgets.keySet().retainAll(leafIds);
        records.mergeState(new DesiredState(state.topology(), null));
        for (Deployment deployment : state.deployments().values()) {
            records.mergeState(new DesiredState(state.topology(), deployment, state.getDigests(deployment.model())));
        }
        publishRecords();
    }

    /** Uses a catalog that a leaf has read, or with null the one that this root has read last. */
    synchronized void setRelayedCatalog(@Nullable Catalog relayedCatalog) {
        Catalog selected = requireNonNullElse(relayedCatalog, registryState.catalog());
        if (!selected.equals(catalog)) {
            coldStartRows = ColdStartRows.of(selected);
            unionSignature = selected.getUnionSignature();
            signatures.elementSet().forEach(this::extendUnion);
        }
        catalog = selected;
    }

    synchronized void updateFromLeaf(DesiredState state) {
        leafStateListener.accept(state);
        if (records.mergeState(state)) {
            publishRecords();
        }
    }

    /** Records a change of one connection's announced signature. Null stands for none. */
    synchronized void replaceSignature(@Nullable Signature previous, @Nullable Signature signature) {
        boolean changed = false;
        if (signature != null && signatures.add(signature, 1) == 0) {
            extendUnion(signature);
            changed = true;
        }
        changed |= previous != null && signatures.remove(previous, 1) == 1;
        if (changed) {
            List<Signature> announced = List.copyOf(signatures.elementSet());
            requiredGroups = requiredGroups.replaceSignatures(announced, clock.getAsLong());
            announcedSignatures = announced;
        }
    }

    // A leaf may read features that a root without the registry has never seen.
    private void extendUnion(Signature signature) {
        if (!unionSignature.containsAll(signature)) {
            Stream<Feature> others =
                    unionSignature.getFeatures().stream().filter(feature -> signature.indexOf(feature.name()) < 0);
            unionSignature = Signature.of(
                    Stream.concat(others, signature.getFeatures().stream()).toList());
        }
    }

    @GuardedBy("this")
    private void publishRecords() {
        permittedVersions.updateDeployments(records.getTopology(), records.getDeployments());
        updateTopology();
        canaries.updateDeployments(records.getDeployments());
        listeners.forEach(Runnable::run);
    }

    /** Records that a leaf of {@code partition} has announced a version to {@code worker}. */
    synchronized void recordServingPartition(String partition, WorkerContext worker) {
        servedWorkersByPartition.put(partition, worker);
        // Any worker may get the next request, and each has its own connections.
        if (servedWorkersByPartition.get(partition).size() == worker.workerCount()
                && servingPartitions.add(partition)) {
            updateTopology();
        }
    }

    /** A deferred partition counts as having no model until a leaf serves it. */
    @GuardedBy("this")
    private void updateTopology() {
        Topology latest = records.getTopology();
        servingPartitions.retainAll(latest.modelByPartition().keySet());
        servedWorkersByPartition.keySet().retainAll(latest.modelByPartition().keySet());
        Set<String> hidden = Sets.difference(registryState.deferredPartitions(), servingPartitions);
        topology = hidden.isEmpty()
                ? latest
                : new Topology(
                        latest.revision(),
                        latest.partitions(),
                        Maps.filterKeys(latest.modelByPartition(), partition -> !hidden.contains(partition)));
    }

    synchronized DesiredState getDesiredState(String partition) {
        return records.getDesiredState(partition);
    }

    public synchronized List<Deployment> getDeployments() {
        return records.getDeployments();
    }

    /** Returns the budget that all workers share for one leaf. */
    ByteBudget getByteBudget(String leafId, int workerCount) {
        return byteBudgets.computeIfAbsent(leafId, _ -> new ByteBudget(workerCount, trafficClock));
    }

    HedgePolicy getHedgePolicy(String partition) {
        return hedgePolicies.computeIfAbsent(partition, _ -> new HedgePolicy());
    }

    List<LeafEndpoint> getLeaves() {
        return registryState.leaves();
    }

    /** Returns the cluster's ID, which is empty until the registry has been read. */
    public String getClusterId() {
        return registryState.clusterId();
    }

    public Catalog getCatalog() {
        return catalog;
    }

    public ColdStartRows getColdStartRows() {
        return coldStartRows;
    }

    public IndexBatches getIndexBatches() {
        return indexBatches;
    }

    public RunningCanaries getCanaries() {
        return canaries;
    }

    public PermittedVersions getPermittedVersions() {
        return permittedVersions;
    }

    public Topology getTopology() {
        return topology;
    }

    /** Returns every feature of the catalog and of the announced signatures. */
    public Signature getUnionSignature() {
        return unionSignature;
    }

    /** Returns the signatures that the leaves score with: the same instance until they change. */
    public List<Signature> getAnnouncedSignatures() {
        return announcedSignatures;
    }

    public RequiredGroups getRequiredGroups() {
        return requiredGroups;
    }
}
