package io.trimfan.bench.fault;

import static com.google.common.collect.ImmutableListMultimap.toImmutableListMultimap;
import static io.trimfan.core.TrimfanException.invalidArgument;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multiset;
import io.trimfan.bench.fault.FaultPlan.PlannedFault;
import io.trimfan.bench.generator.Seeds;
import io.trimfan.bench.history.StealPeriod;
import io.trimfan.bench.history.TrialClock;
import io.trimfan.bench.monitor.CounterScraper;
import io.trimfan.bench.workload.Event;
import io.trimfan.bench.workload.Workload;
import io.trimfan.core.TrimfanException;
import io.trimfan.launcher.ClusterFile;
import io.trimfan.launcher.ClusterSpec;
import io.trimfan.launcher.LocalCluster;
import io.trimfan.launcher.Node;
import io.trimfan.launcher.NodeRole;
import io.trimfan.launcher.ProxiedLink;
import io.trimfan.registry.RegistryClient;
import io.trimfan.registry.admin.RegisteredLeaf;
import io.trimfan.registry.admin.TopologyAdmin;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.slf4j.LoggerFactory;

/** Owns a workload's cluster, applies its faults, and undoes each after its duration. Thread-safe. */
public final class FaultInjector implements AutoCloseable {
    private static final Duration READINESS_POLL_INTERVAL = Duration.ofMillis(25);
    private static final String ACTIVE_PUBLISHER_GAUGE = "trimfan_publisher_active";

    private final LocalCluster cluster;
    private final NodeDisks disks;
    private final FaultLog log;
    private final LinkDelays delays = new LinkDelays();
    private final TcpProxy proxy = new TcpProxy(delays);
    private final ExecutorService recoveries = Executors.newVirtualThreadPerTaskExecutor();
    private final List<String> recoveryErrors = new CopyOnWriteArrayList<>();

    // Guarded by this. Faults may overlap, so a node recovers only when the last one that holds it down has ended.
    private final List<PlannedFault> pendingFaults;
    private final Multiset<String> killedNodes = HashMultiset.create();
    private final Multiset<String> pausedByFault = HashMultiset.create();
    private ListMultimap<String, String> pooledLeafIds = ImmutableListMultimap.of();

    // By faults or steal events. Not guarded by this, which a restart may hold for seconds.
    private final Map<String, Integer> pauseCountByNode = new ConcurrentHashMap<>();
    private final long seed;

    @FunctionalInterface
    private interface Recovery {
        void run() throws InterruptedException;
    }

    private FaultInjector(Workload workload, FaultPlan plan, LocalCluster cluster) {
        this.cluster = cluster;
        this.seed = workload.seed();
        this.disks = new NodeDisks(cluster);
        this.log = new FaultLog(cluster.getSpec(), workload.traffic().deadlineMillis(), InstantSource.system());
        this.pendingFaults = new ArrayList<>(plan.faults());
    }

    /** Creates the cluster, with a proxy on the links that an isolate or slow event of {@code workload} affects. Starts no node. */
    public static FaultInjector create(Workload workload, ClusterSpec spec) {
        FaultPlan plan = FaultPlan.drawPlan(workload.events(), workload.seed(), spec);
        FaultInjector injector = new FaultInjector(workload, plan, LocalCluster.create(spec, plan.getLinks(spec)));
        try {
            injector.startProxy(plan.getLinks(spec));
            return injector;
        } catch (RuntimeException e) {
            injector.close();
            throw e;
        }
    }

    private void startProxy(Set<ProxiedLink> links) {
        for (Node server : cluster.getNodes()) {
            List<String> clientIds = links.stream()
                    .filter(link -> link.serverId().equals(server.id()))
                    .map(ProxiedLink::clientId)
                    .toList();
            if (!clientIds.isEmpty()) {
                for (int port : server.ports()) {
                    proxy.forwardPort(server.id(), port, clientPort -> identifyClient(clientIds, clientPort, port));
                }
            }
        }
    }

    private String identifyClient(List<String> clientIds, int clientPort, int serverPort) {
        return SocketOwners.findClientSocket(clientPort, serverPort)
                .flatMap(socket -> clientIds.stream()
                        .filter(id -> !id.equals(ProxiedLink.EXTERNAL_CLIENT))
                        .filter(id -> cluster.findPid(id)
                                .filter(pid -> SocketOwners.holdsSocket(pid, socket))
                                .isPresent())
                        .findFirst())
                .orElse(ProxiedLink.EXTERNAL_CLIENT);
    }

    public LocalCluster getCluster() {
        return cluster;
    }

    /** Copies the disks with which nodes will later restart. Call it once, when the data is loaded. */
    public synchronized void beginRun() {
        if (cluster.getSpec().pooled()) {
            var _ = readPooledLeaves();
        }
        pendingFaults.stream()
                .filter(fault -> fault.event() instanceof Event.Kill kill && kill.disk() == Event.Disk.STALE)
                .flatMap(fault -> fault.targets().stream())
                .distinct()
                .forEach(disks::saveStaleCopy);
    }

    /** Applies one of the workload's events now, and schedules its end. */
    public synchronized void injectFault(Event.Fault event) {
        PlannedFault planned = pendingFaults.stream()
                .filter(pending -> pending.event().equals(event))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException(event + " is not a pending event of the workload"));
        pendingFaults.remove(planned);
        PlannedFault fault = resolveTargets(planned);
        Consumer<String> endRecorder = log.recordStart(fault);
        for (String target : fault.targets()) {
            Recovery recovery = applyFault(fault, target);
            findDuration(event)
                    .ifPresent(duration -> recoveries.execute(() -> {
                        try {
                            Thread.sleep(duration);
                            recovery.run();
                            endRecorder.accept(target);
                        } catch (InterruptedException _) {
                            // The run is over.
                        } catch (RuntimeException e) {
                            recoveryErrors.add("%s did not recover: %s".formatted(target, e.getMessage()));
                        }
                    }));
        }
    }

    /** Carries out {@code event}, and returns when it or the traffic has ended. Each trial draws other nodes. */
    public List<StealPeriod> runSteal(Event.Steal event, int trialIndex, TrialClock clock) {
        List<List<String>> nodeIds = event.roles().stream()
                .distinct()
                .map(role -> cluster.getSpec().listNodeIds(FaultPlan.toNodeRole(role)))
                .toList();
        if (nodeIds.stream().allMatch(List::isEmpty)) {
            throw invalidArgument("the benchmark starts no process of roles=%s", event.roles());
        }
        return new StealRunner(
                        event,
                        nodeIds,
                        Seeds.createRandom(seed, "steal " + event.atSeconds(), trialIndex),
                        this::setPaused)
                .runPeriods(clock);
    }

    private PlannedFault resolveTargets(PlannedFault planned) {
        ClusterSpec spec = cluster.getSpec();
        if (planned.targetsActivePublisher()) {
            return findActivePublisher()
                    .map(id -> planned.withTargets(List.of(id), spec))
                    .orElse(planned);
        }
        if (planned.targetsPooledLeaves(spec) && planned.event() instanceof Event.DrawnFault event) {
            ListMultimap<String, String> leafIds = readPooledLeaves();
            RandomGenerator random = Seeds.createRandom(seed, "fault " + event.atSeconds(), 0);
            return planned.withTargets(FaultPlan.drawTargets(event, spec, leafIds::get, random), spec);
        }
        return planned;
    }

    /** Returns the online leaves by partition. While a fault keeps the registry down, they are those of the last call. */
    private synchronized ListMultimap<String, String> readPooledLeaves() {
        ClusterFile file = cluster.getClusterFile();
        try (RegistryClient registry = RegistryClient.connect(file.registry(), file.loadCredentials())) {
            pooledLeafIds = new TopologyAdmin(registry)
                    .listLeaves().stream()
                            .filter(RegisteredLeaf::isOnline)
                            .collect(toImmutableListMultimap(
                                    leaf -> leaf.endpoint().partition(), RegisteredLeaf::getLeafId));
            log.recordPooledLeaves(pooledLeafIds);
        } catch (TrimfanException e) {
            LoggerFactory.getLogger(FaultInjector.class).warn("Cannot read the leaves' partitions: {}", e.getMessage());
        }
        return pooledLeafIds;
    }

    private Optional<String> findActivePublisher() {
        return cluster.getNodes(NodeRole.PUBLISHER).stream()
                .map(Node::id)
                .filter(id -> !pausedByFault.contains(id))
                .filter(id -> CounterScraper.scrapeValue(
                                cluster.getHttpClient(), cluster.getHttpUri(id, "/metrics"), ACTIVE_PUBLISHER_GAUGE)
                        > 0)
                .findFirst();
    }

    private Recovery applyFault(PlannedFault fault, String target) {
        return switch (fault.event()) {
            case Event.Kill kill -> killNode(target, kill.disk());
            case Event.LoseZone _ -> killNode(target, Event.Disk.INTACT);
            case Event.Pause _ -> {
                pausedByFault.add(target);
                setPaused(target, true);
                yield () -> resumeNode(target);
            }
            case Event.Isolate _ -> delays.addDelay(fault::affectsLink, Forwarder.BLOCKED)::run;
            case Event.Slow slow ->
                delays.addDelay((sender, _) -> sender.equals(target), Math.round(slow.delayMillis() * 1e6))::run;
        };
    }

    private Recovery killNode(String id, Event.Disk disk) {
        killedNodes.add(id);
        cluster.killNode(id);
        return () -> restartNode(id, disk);
    }

    private static Optional<Duration> findDuration(Event.Fault event) {
        Optional<Double> seconds = switch (event) {
            case Event.Kill kill -> Optional.ofNullable(kill.restartAfterSeconds());
            case Event.LoseZone loss -> Optional.ofNullable(loss.restartAfterSeconds());
            case Event.Pause pause -> Optional.of(pause.durationSeconds());
            case Event.Isolate isolate -> Optional.of(isolate.durationSeconds());
            case Event.Slow slow -> Optional.of(slow.durationSeconds());
        };
        return seconds.map(value -> Duration.ofNanos(Math.round(value * 1e9)));
    }

    private synchronized void resumeNode(String id) {
        pausedByFault.remove(id);
        setPaused(id, false);
    }

    private void setPaused(String id, boolean isPaused) {
        pauseCountByNode.compute(id, (_, previous) -> {
            int count = requireNonNullElse(previous, 0) + (isPaused ? 1 : -1);
            if (isPaused) {
                cluster.pauseNode(id);
            } else if (count == 0) {
                cluster.resumeNode(id);
            }
            return count;
        });
    }

    private void restartNode(String id, Event.Disk disk) throws InterruptedException {
        synchronized (this) {
            disks.replaceDisk(id, disk);
            killedNodes.remove(id);
            if (!killedNodes.contains(id)) {
                cluster.launchNode(id);
            }
        }
        // There is no timeout, because other faults may keep the node from becoming ready.
        while (!cluster.isReady(id)) {
            checkNotCrashed(id);
            Thread.sleep(READINESS_POLL_INTERVAL);
        }
    }

    private synchronized void checkNotCrashed(String id) {
        if (!killedNodes.contains(id) && !cluster.isRunning(id)) {
            throw new IllegalStateException("it exited during start-up; see " + cluster.getLogFile(id));
        }
    }

    /** Returns the faults so far. One that is still in effect ends now. */
    public List<FaultInterval> getFaults() {
        return log.getFaults();
    }

    /** Returns the intervals in which a whole partition, a root, a store shard or every publisher could not serve. */
    public List<FaultInterval> getOutages() {
        if (cluster.getSpec().pooled()) {
            var _ = readPooledLeaves();
        }
        return log.getOutages();
    }

    /** Describes each node that failed to restart. Its outage never ends, so a run with any must not pass. */
    public List<String> getRecoveryErrors() {
        return List.copyOf(recoveryErrors);
    }

    @Override
    public void close() {
        recoveries.shutdownNow();
        cluster.close();
        proxy.close();
    }
}
