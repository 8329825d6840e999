package io.trimfan.bench.run;

import static io.trimfan.core.TrimfanException.invalidArgument;
import static java.util.Objects.requireNonNull;

import io.trimfan.bench.driver.DrivePlan;
import io.trimfan.bench.fault.FaultInjector;
import io.trimfan.bench.fault.FaultInterval;
import io.trimfan.bench.generator.CreationSchedule;
import io.trimfan.bench.generator.Dataset;
import io.trimfan.bench.generator.GeneratedFeature;
import io.trimfan.bench.generator.RequestGenerator;
import io.trimfan.bench.history.BenchClock;
import io.trimfan.bench.history.History;
import io.trimfan.bench.history.Interval;
import io.trimfan.bench.history.StealPeriod;
import io.trimfan.bench.history.Trial;
import io.trimfan.bench.history.TrialClock;
import io.trimfan.bench.host.Host;
import io.trimfan.bench.host.HostSampler;
import io.trimfan.bench.monitor.ClusterMonitor;
import io.trimfan.bench.monitor.LocalProcess;
import io.trimfan.bench.monitor.Measurements;
import io.trimfan.bench.monitor.MetricsEndpoint;
import io.trimfan.bench.report.Observation;
import io.trimfan.bench.report.Startup;
import io.trimfan.bench.workload.Event;
import io.trimfan.bench.workload.Workload;
import io.trimfan.core.deployment.LeafRecord;
import io.trimfan.core.deployment.PublisherRecord;
import io.trimfan.core.feature.Scope;
import io.trimfan.launcher.ClusterFile;
import io.trimfan.launcher.LocalCluster;
import io.trimfan.launcher.Node;
import io.trimfan.launcher.NodeRole;
import io.trimfan.launcher.StoreSpec;
import io.trimfan.registry.RegistryClient;
import io.trimfan.registry.admin.CatalogAdmin;
import io.trimfan.registry.admin.RegisteredLeaf;
import io.trimfan.registry.admin.TopologyAdmin;
import io.trimfan.store.FeatureStore;
import java.net.URI;
import java.net.http.HttpClient;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Does everything to a running cluster but send requests: it loads the data, deploys the models, and during a trial
 * runs the updates, the events and the monitor. A benchmark has one coordinator, however many drivers it has.
 */
public final class Coordinator implements AutoCloseable {
    private static final Executor THREAD_PER_TASK =
            task -> Thread.ofPlatform().name("coordinator").daemon().start(task);
    private static final double START_DELAY_SECONDS = 0.5;

    private final Dataset dataset;
    private final ClusterFile cluster;
    private final @Nullable FaultInjector injector;
    private final RegistryClient registry;
    private final FeatureStore store;
    private final HttpClient httpClient;
    private final FeatureWriter featureWriter;
    private final RolloutRunner rollouts;
    private int trialCount;
    private @Nullable Startup startup;
    private List<Host> hosts = List.of();
    private boolean hasExternalFaults;
    private Consumer<History> historyListener = _ -> {};

    /**
     * Connects to the cluster.
     *
     * @param history what earlier coordinators did, or {@link History#EMPTY} before {@link #prepareCluster}
     * @param injector null unless the benchmark started the cluster
     */
    public Coordinator(Workload workload, ClusterFile cluster, History history, @Nullable FaultInjector injector) {
        this.cluster = cluster;
        this.injector = injector;
        trialCount = history.trialCount();
        dataset = new Dataset(workload);
        registry = RegistryClient.connect(cluster.registry(), cluster.loadCredentials());
        store = FeatureStore.open(cluster.featureStore(), cluster.loadCredentials());
        httpClient = cluster.createHttpClient();
        featureWriter = new FeatureWriter(dataset, store, history.writes());
        rollouts = new RolloutRunner(dataset, registry, featureWriter, history);
    }

    /** Creates the catalog and the partitions, loads all rows, and returns once the leaves serve their models. */
    public void prepareCluster(boolean waitsForLeaves) {
        Workload workload = dataset.getWorkload();
        new CatalogAdmin(registry).applyCatalog(GeneratedFeature.toCatalog(dataset.getFeatures()));
        new TopologyAdmin(registry)
                .addPartitions(IntStream.range(0, workload.partitionCount())
                        .mapToObj(Workload::getPartitionName)
                        .toList());
        rollouts.deployInitialVersions();
        featureWriter.loadRows(Scope.USER, workload.userCount());
        featureWriter.loadRows(Scope.CANDIDATE, workload.candidateCount());
        if (waitsForLeaves) {
            rollouts.restoreInitialVersions();
        }
    }

    /** Adds the times of the cluster's start to the reports. */
    void setStartup(Startup startup) {
        this.startup = startup;
    }

    /** {@code listener} gets {@link History#EMPTY} before a trial's first change, and the history after its last. */
    void setHistoryListener(Consumer<History> listener) {
        historyListener = listener;
    }

    /** Adds the use of these machines to the reports. */
    public void setHosts(List<Host> hosts) {
        this.hosts = hosts;
    }

    /** Has the checks treat all traffic after the warm-up as one fault. */
    public void expectExternalFaults() {
        hasExternalFaults = true;
    }

    public History getHistory() {
        return new History(featureWriter.awaitWrites(), rollouts.getVersions(), rollouts.getSteps(), trialCount);
    }

    /** Returns the first driver's plan for a new trial, whose requests differ from those of all earlier trials. */
    public DrivePlan planTrial(Workload schedule, int driverCount) {
        return new DrivePlan(schedule, trialCount++, 0, driverCount);
    }

    ClusterFile getCluster() {
        return cluster;
    }

    /**
     * Runs one trial.
     *
     * @param trafficSender takes the time at which the warm-up ends, and after the last response returns the seconds
     *     of traffic since then
     */
    Observation runTrial(DrivePlan plan, long driverPid, DoubleUnaryOperator trafficSender) {
        Workload workload = plan.workload();
        if (injector == null
                && workload.events().stream()
                        .anyMatch(event -> event instanceof Event.Fault || event instanceof Event.Steal)) {
            throw invalidArgument("workload '%s' has fault events, which only 'bench run' can inject", workload.name());
        }
        historyListener.accept(History.EMPTY);
        rollouts.restoreInitialVersions();
        RequestGenerator generator = new RequestGenerator(workload, plan.trialIndex());
        ClusterMonitor monitor = createMonitor(driverPid);

        double origin = BenchClock.getSeconds()
                + START_DELAY_SECONDS
                + workload.traffic().warmupSeconds();
        TrialClock clock = new TrialClock(origin, workload.traffic().getDurationSeconds());
        ConvergenceWatcher watcher = new ConvergenceWatcher(workload, new TopologyAdmin(registry)::listLeaves);
        List<StealPeriod> steals = new CopyOnWriteArrayList<>();
        EventRunner eventRunner = new EventRunner(
                rollouts,
                watcher,
                fault -> requireNonNull(injector).injectFault(fault),
                writes -> featureWriter.runEvent(writes, generator, clock),
                steal -> steals.addAll(requireNonNull(injector).runSteal(steal, plan.trialIndex(), clock)));
        var sampling = monitor.startSampling(clock);
        HostSampler hostSampler = new HostSampler(hosts);
        var hostUsage = hostSampler.measureUsage(clock).whenComplete((_, _) -> hostSampler.close());
        var updates =
                CompletableFuture.runAsync(() -> featureWriter.runUpdates(plan, generator, clock), THREAD_PER_TASK);
        var creations = CompletableFuture.runAsync(
                () -> CreationSchedule.find(workload, plan.trialIndex())
                        .ifPresent(schedule -> featureWriter.runCreations(schedule, workload.traffic(), clock)),
                THREAD_PER_TASK);
        var events = CompletableFuture.supplyAsync(() -> eventRunner.runEvents(workload, clock), THREAD_PER_TASK);
        var polling = CompletableFuture.runAsync(() -> watcher.pollDuringTraffic(clock), THREAD_PER_TASK);
        double seconds = trafficSender.applyAsDouble(origin);
        if (seconds < clock.getDurationSeconds()) {
            clock.endEarly();
        }
        sampling.join();
        Measurements measurements = monitor.finishSampling();
        updates.join();
        creations.join();
        polling.join();

        List<String> errors = new ArrayList<>(events.join());
        List<Interval> faults =
                hasExternalFaults ? List.of(new Interval("external faults", origin, origin + seconds)) : List.of();
        List<Interval> outages = List.of();
        if (injector != null) {
            errors.addAll(injector.getRecoveryErrors());
            faults = toIntervals(injector.getFaults());
            outages = toIntervals(injector.getOutages());
        }
        History history = getHistory();
        historyListener.accept(history);
        Workload actual = workload.withSchedule(workload.traffic().truncate(seconds), workload.events());
        return new Observation(
                new Trial(actual, origin, history, faults, outages),
                describeStore(),
                cluster.roots().size(),
                startup,
                measurements,
                watcher.getOutcomes(),
                watcher.getSecondsByLeaf(),
                hostUsage.join(),
                steals,
                errors);
    }

    private ClusterMonitor createMonitor(long driverPid) {
        String rootScheme = cluster.loadCredentials().getTls() == null ? "http" : "https";
        List<MetricsEndpoint> endpoints = new ArrayList<>();
        for (String root : cluster.roots()) {
            endpoints.add(
                    new MetricsEndpoint(root, NodeRole.ROOT, null, URI.create(rootScheme + "://" + root + "/metrics")));
        }
        List<String> offlineLeaves = new ArrayList<>();
        for (RegisteredLeaf leaf : new TopologyAdmin(registry).listLeaves()) {
            LeafRecord record = leaf.record();
            if (record == null) {
                offlineLeaves.add(leaf.getLeafId());
            } else {
                URI uri = URI.create("http://" + record.adminAddress() + "/metrics");
                endpoints.add(new MetricsEndpoint(record.leafId(), NodeRole.LEAF, record.partition(), uri));
            }
        }
        for (PublisherRecord publisher : new TopologyAdmin(registry).listPublishers()) {
            URI uri = URI.create("http://" + publisher.adminAddress() + "/metrics");
            endpoints.add(new MetricsEndpoint(publisher.publisherId(), NodeRole.PUBLISHER, null, uri));
        }
        return new ClusterMonitor(httpClient, endpoints, offlineLeaves, listProcesses(driverPid));
    }

    private List<LocalProcess> listProcesses(long driverPid) {
        List<LocalProcess> processes = new ArrayList<>();
        processes.add(LocalProcess.of("driver", driverPid));
        processes.add(LocalProcess.of("coordinator", ProcessHandle.current().pid()));
        if (injector != null) {
            LocalCluster local = injector.getCluster();
            for (Node node : local.getNodes()) {
                processes.add(new LocalProcess(node.role().toString(), () -> local.findPid(node.id())));
            }
        }
        return processes;
    }

    private String describeStore() {
        if (cluster.featureStore().startsWith("sqlite:")) {
            return "SQLite";
        }
        if (injector != null
                && injector.getCluster().getSpec().featureStore()
                        instanceof StoreSpec.Replicated(int shardCount, int listenerCount)) {
            return "replicated (shards=%d, listeners=%d)".formatted(shardCount, listenerCount);
        }
        return cluster.featureStore().startsWith("trimfan:") ? "replicated" : "Valkey or Redis";
    }

    private static List<Interval> toIntervals(List<FaultInterval> faults) {
        return faults.stream()
                .map(fault -> new Interval(
                        fault.description(), BenchClock.toSeconds(fault.start()), BenchClock.toSeconds(fault.end())))
                .toList();
    }

    @Override
    public void close() {
        httpClient.shutdownNow();
        store.close();
        registry.close();
    }
}
