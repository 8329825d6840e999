package io.trimfan.systemtest.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.trimfan.core.Json;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.catalog.ColdStartRow;
import io.trimfan.core.catalog.FeatureGroup;
import io.trimfan.core.deployment.Canary;
import io.trimfan.core.deployment.ChangeRequest;
import io.trimfan.core.deployment.ClusterState;
import io.trimfan.core.deployment.Deployment;
import io.trimfan.core.deployment.LeafEndpoint;
import io.trimfan.core.deployment.ModelVersion;
import io.trimfan.core.deployment.Topology;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.feature.ValueType;
import io.trimfan.model.Model;
import io.trimfan.model.importer.ModelImporter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;

/** The catalog, artifacts and deployments. Each node learns of a change after its own random delay, or not at all. */
final class SimulatedRegistry {
    static final String CLUSTER_ID = "cluster";
    static final int MAX_WATCH_DELAY_MILLIS = 200;

    /** Read by every model, so that a payload exceeds the 1 KB from which the byte bound applies. */
    private static final Feature EMBEDDING =
            Feature.of("embedding", Scope.USER, ValueType.INT64).withDimension(128);

    private static final Catalog INITIAL_CATALOG = Catalog.of(List.of(
            EMBEDDING,
            Feature.of("age", Scope.USER, ValueType.INT32).asNullable(),
            Feature.of("hour", Scope.CONTEXT, ValueType.INT8),
            Feature.of("like_count", Scope.CANDIDATE, ValueType.INT32),
            Feature.of("view_count", Scope.CANDIDATE, ValueType.INT32),
            Feature.of("ctr", Scope.CANDIDATE, ValueType.FLOAT16).asNullable(),
            Feature.of("image", Scope.CANDIDATE, ValueType.INT64).withDimension(56),
            Feature.of("tag_ids", Scope.CANDIDATE, ValueType.INT64).asList(),
            Feature.of("affinity", Scope.PAIR, ValueType.FLOAT16)));

    private record Watcher(SimulatedProcess process, Consumer<ClusterState> listener) {}

    final Set<ModelVersion> corruptArtifacts = new HashSet<>();

    /** Every partition that each leaf has registered for. */
    final SetMultimap<String, String> partitionsByLeaf = HashMultimap.create();

    private final List<String> publishers = new ArrayList<>();
    private final EventQueue events;
    private final RandomGenerator random;
    private final Map<ModelVersion, Model> artifacts = new HashMap<>();
    private final Multiset<ModelVersion> reusedNames = HashMultiset.create();
    private final Map<String, Deployment> deployments = new HashMap<>();
    private final Map<String, LeafEndpoint> leaves = new TreeMap<>();
    private final List<Watcher> watchers = new ArrayList<>();
    private Catalog catalog = INITIAL_CATALOG;
    private Topology topology = Topology.EMPTY;

    SimulatedRegistry(EventQueue events, RandomGenerator random) {
        this.events = events;
        this.random = random;
    }

    ClusterState getState() {
        Map<String, Map<String, String>> digests = Maps.transformValues(
                deployments,
                deployment -> Maps.toMap(
                        deployment.listVersionsInUse(),
                        version -> getDigest(new ModelVersion(deployment.model(), version))));
        // Like ClusterWatcher, which reads only the deployments of assigned models.
        Map<String, Deployment> assigned = Maps.filterKeys(deployments, topology.modelByPartition()::containsValue);
        return new ClusterState(
                CLUSTER_ID, catalog, topology, assigned, List.copyOf(leaves.values()), digests, publishers);
    }

    void registerPublisher(String address) {
        if (!publishers.contains(address)) {
            publishers.add(address);
            notifyWatchers();
        }
    }

    String getDigest(ModelVersion name) {
        return name.version() + "-" + reusedNames.count(name);
    }

    /** Gives {@code name} other content, as after a loss of its publication. */
    void reuseName(ModelVersion name) {
        artifacts.put(name, getArtifact(new ModelVersion(name.model(), publishVersion(name.model(), List.of()))));
        reusedNames.add(name);
    }

    void startEpoch(String model) {
        changeDeployment(
                model, deployment -> deployment.withEpoch(deployment.revision().epoch() + 1));
    }

    Model getArtifact(ModelVersion name) {
        return artifacts.get(name);
    }

    FeatureGroup addGroup() {
        String name = "added" + catalog.getGroups().size();
        return addGroup(Feature.of(name, Scope.CANDIDATE, ValueType.INT32));
    }

    /** Adds {@code feature} as a group of the same name. */
    FeatureGroup addGroup(Feature feature) {
        return addGroup(feature.name(), List.of(feature));
    }

    FeatureGroup addGroup(String name, List<Feature> features) {
        catalog = catalog.merge(Catalog.of(
                features.stream().map(feature -> feature.withGroup(name)).toList()));
        notifyWatchers();
        return catalog.findGroup(features.getFirst().scope(), name);
    }

    void addColdStartRow(ColdStartRow row) {
        catalog = catalog.withColdStartRows(List.of(row));
        notifyWatchers();
    }

    /** Publishes a linear model that reads {@code required} and a random half of the other features. */
    String publishVersion(String model, List<Feature> required) {
        return publishVersion(model, feature -> required.contains(feature) || random.nextBoolean());
    }

    /** Publishes a linear model that reads the user's embedding and the features that match {@code filter}. */
    String publishVersion(String model, Predicate<Feature> filter) {
        List<Map<String, Object>> terms = new ArrayList<>();
        for (Feature feature : catalog.getFeatures()) {
            if (feature.equals(EMBEDDING) || filter.test(feature)) {
                terms.add(createTerm(feature));
            }
        }
        return publishTerms(model, terms);
    }

    String publishTerms(String model, List<Map<String, Object>> terms) {
        String version = "v" + artifacts.size();
        artifacts.put(
                new ModelVersion(model, version),
                ModelImporter.importModel(
                        Json.toBytes(Map.of("format", "linear", "bias", 0, "terms", terms)), catalog));
        return version;
    }

    // Weights are scaled to the type's range, so that no term is lost in the rounding of another.
    private Map<String, Object> createTerm(Feature feature) {
        double scale = feature.list() || feature.type().isFloatingPoint()
                ? 1
                : Math.pow(2, -8 * feature.type().getByteWidth());
        double[] weights = random.doubles(feature.list() ? 5 : feature.getElementCount(), scale, 2 * scale)
                .toArray();
        Map<String, Object> term = new HashMap<>(Map.of("feature", feature.name()));
        if (feature.list() || feature.dimension() > 0) {
            term.put(feature.list() ? "bucket_weights" : "weights", weights);
        } else {
            term.put("weight", weights[0]);
        }
        if (feature.nullable()) {
            term.put("null_value", 3);
        }
        return term;
    }

    void deployModel(String model, List<String> partitions) {
        deployments.put(
                model,
                Deployment.of(model, publishVersion(model, List.of()), 1, createRequest())
                        .withoutHistory());
        assignModel(model, partitions);
    }

    void assignModel(String model, List<String> partitions) {
        topology = topology.addPartitions(partitions).assignModel(model, partitions);
        notifyWatchers();
    }

    void startCanary(String model, String version, int percent) {
        List<LeafEndpoint> modelLeaves = leaves.values().stream()
                .filter(leaf -> model.equals(topology.findModel(leaf.partition())))
                .toList();
        changeDeployment(
                model,
                deployment ->
                        deployment.startCanary(Canary.selectLeaves(version, percent, modelLeaves), createRequest()));
    }

    void startUserCanary(String model, Canary canary) {
        changeDeployment(model, deployment -> deployment.startCanary(canary, createRequest()));
    }

    void promoteCanary(String model) {
        changeDeployment(model, deployment -> deployment.promoteCanary(createRequest()));
    }

    void rollBack(String model, String targetVersion) {
        changeDeployment(model, deployment -> deployment.rollBack(targetVersion, createRequest()));
    }

    void registerLeaf(LeafEndpoint endpoint) {
        leaves.put(endpoint.leafId(), endpoint);
        partitionsByLeaf.put(endpoint.leafId(), endpoint.partition());
        notifyWatchers();
    }

    /** Gives {@code listener} the current state at once, as a starting node waits for it. Returns what ends the watch. */
    @CanIgnoreReturnValue
    Runnable watchState(SimulatedProcess process, Consumer<ClusterState> listener) {
        Watcher watcher = new Watcher(process, listener);
        watchers.add(watcher);
        listener.accept(getState());
        return () -> watchers.remove(watcher);
    }

    void notifyWatchers() {
        watchers.removeIf(watcher -> watcher.process.crashed);
        for (Watcher watcher : watchers) {
            watcher.process.runAt(
                    events.getNanoTime() + MILLISECONDS.toNanos(random.nextInt(MAX_WATCH_DELAY_MILLIS)), () -> {
                        if (watcher.process.registryReachable) {
                            watcher.listener.accept(getState());
                        }
                    });
        }
    }

    private void changeDeployment(String model, UnaryOperator<Deployment> change) {
        deployments.put(model, change.apply(deployments.get(model)).withoutHistory());
        notifyWatchers();
    }

    private static ChangeRequest createRequest() {
        return ChangeRequest.of("simulation", "");
    }
}
