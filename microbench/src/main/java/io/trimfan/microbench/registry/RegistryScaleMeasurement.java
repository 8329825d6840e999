package io.trimfan.microbench.registry;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.util.concurrent.Uninterruptibles;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.deployment.ChangeRequest;
import io.trimfan.core.deployment.ClusterState;
import io.trimfan.core.deployment.Deployment;
import io.trimfan.core.deployment.LeafRecord;
import io.trimfan.core.deployment.ModelArtifact;
import io.trimfan.core.deployment.RootRecord;
import io.trimfan.core.pool.LeafLoad;
import io.trimfan.core.pool.LeafReport;
import io.trimfan.launcher.ClusterSpec;
import io.trimfan.launcher.LocalCluster;
import io.trimfan.launcher.NodeRole;
import io.trimfan.node.Credentials;
import io.trimfan.registry.RegistryClient;
import io.trimfan.registry.admin.ModelAdmin;
import io.trimfan.registry.admin.RolloutAdmin;
import io.trimfan.registry.admin.TopologyAdmin;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Times the control plane: three real members, and in this JVM one real client per root and leaf of 40 partitions.
 * Arguments: the number of roots, the number of leaves, and an artifact's compressed size in MiB.
 */
public final class RegistryScaleMeasurement {
    private static final int PARTITION_COUNT = 40;
    private static final String MODEL = "click";

    private final LocalCluster cluster;
    private final List<String> members;
    private final List<Client> roots = new CopyOnWriteArrayList<>();
    private final List<Client> leaves = new CopyOnWriteArrayList<>();
    private final AtomicInteger rootUpdateCount = new AtomicInteger();

    private final class Client {
        final RegistryClient registry =
                RegistryClient.connect(cluster.getClusterFile().registry(), Credentials.NONE);
        volatile @Nullable ClusterState state;
        volatile @Nullable LeafReport report;

        boolean hasState(Predicate<ClusterState> condition) {
            ClusterState latest = state;
            return latest != null && condition.test(latest);
        }
    }

    private RegistryScaleMeasurement(LocalCluster cluster) {
        this.cluster = cluster;
        members = cluster.getSpec().listNodeIds(NodeRole.REGISTRY);
    }

    public static void main(String[] arguments) throws IOException {
        Path directory = Files.createTempDirectory("registry-scale");
        try (LocalCluster cluster = LocalCluster.create(
                ClusterSpec.builder(directory, PARTITION_COUNT).build(), Set.of())) {
            new RegistryScaleMeasurement(cluster)
                    .runPhases(
                            Integer.parseInt(arguments[0]),
                            Integer.parseInt(arguments[1]),
                            Integer.parseInt(arguments[2]));
        } finally {
            MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    private void runPhases(int rootCount, int leafCount, int artifactMebibytes) {
        startMembers();
        RegistryClient admin = new Client().registry;
        new TopologyAdmin(admin).addPartitions(cluster.getSpec().listPartitions());
        byte[] content = new byte[artifactMebibytes << 20];
        new Random(1).nextBytes(content);
        for (String version : List.of("1", "2")) {
            new ModelAdmin(admin)
                    .publishVersion(new ModelArtifact(MODEL, version, content, Signature.of(List.of())), "");
        }
        RolloutAdmin rollouts = new RolloutAdmin(admin);

        measurePhase("all nodes start", () -> {
            IntStream.range(0, rootCount).parallel().forEach(this::startRoot);
            IntStream.range(0, leafCount).parallel().forEach(this::startLeaf);
            waitUntil(() -> roots.stream()
                    .allMatch(root -> root.hasState(state -> state.leaves().size() == leafCount)));
        });
        measurePhase("idle for 10 s", () -> Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(10)));
        for (String version : List.of("1", "2", "1")) {
            measurePhase("change confirmed by all", () -> deployVersion(rollouts, version));
        }
        measurePhase(
                "all leaves fetch", () -> runConcurrently(leaves, leaf -> leaf.registry.fetchArtifact(MODEL, "1")));

        members.forEach(cluster::killNode);
        Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(15)); // Every session expires.
        startMembers();
        measurePhase("change after an outage", () -> deployVersion(rollouts, "2"));

        runConcurrently(leaves, leaf -> leaf.registry.close());
        leaves.clear();
        waitUntil(() -> roots.stream()
                .allMatch(root -> root.hasState(state -> state.leaves().isEmpty())));
        measurePhase("pooled leaves start", () -> {
            IntStream.range(0, leafCount).parallel().forEach(this::startPooledLeaf);
            waitUntil(() -> roots.stream()
                    .allMatch(root -> root.hasState(state -> state.leaves().size() == leafCount)));
        });
        measurePhase("load reports for 10 s", this::reportLoads);
        runConcurrently(Stream.concat(roots.stream(), leaves.stream()).toList(), client -> client.registry.close());
    }

    private void startMembers() {
        members.forEach(cluster::launchNode);
        members.forEach(cluster::waitUntilReady);
    }

    private void startRoot(int index) {
        Client root = new Client();
        root.registry.registerRoot(new RootRecord("r" + index, "127.0.0.1:1"));
        root.registry.watchCluster(state -> {
            rootUpdateCount.incrementAndGet();
            root.state = state;
        });
        roots.add(root);
    }

    private void startLeaf(int index) {
        Client leaf = new Client();
        leaves.add(leaf);
        followPartition(leaf, index, "p" + index % PARTITION_COUNT);
    }

    private void startPooledLeaf(int index) {
        Client leaf = new Client();
        leaves.add(leaf);
        LeafReport report = LeafReport.createInitial("leaf" + index, "host" + index, toZone(index), 4, true);
        leaf.report = report;
        leaf.registry.reportLeaf(report);
        leaf.registry.joinPool(
                assignments -> {
                    String partition = assignments.partitionByLeaf().get(report.leafId());
                    if (partition != null && report.equals(leaf.report)) {
                        LeafReport ready = report.withStatus(partition, LeafReport.State.READY, null);
                        leaf.report = ready;
                        leaf.registry.reportLeaf(ready);
                        followPartition(leaf, index, partition);
                    }
                },
                () -> {},
                _ -> 1);
    }

    private void reportLoads() {
        for (Client leaf : leaves) {
            LeafReport report = requireNonNull(leaf.report);
            leaf.registry.reportLeaf(
                    report.withStatus(report.partition(), report.state(), new LeafLoad(4000, 0.4, 3e-4, 1e-3)));
            Uninterruptibles.sleepUninterruptibly(LeafLoad.INTERVAL.dividedBy(leaves.size()));
        }
    }

    private static String toZone(int leafIndex) {
        return "zone" + leafIndex % 3;
    }

    private static void followPartition(Client leaf, int index, String partition) {
        leaf.registry.watchPartition(
                partition,
                state -> leaf.registry.registerLeaf(
                        new LeafRecord(
                                "leaf" + index,
                                partition,
                                "127.0.0.1:1",
                                "127.0.0.1:1",
                                true,
                                MODEL,
                                findVersion(state),
                                null,
                                List.of(),
                                null),
                        toZone(index)));
    }

    private void deployVersion(RolloutAdmin rollouts, String version) {
        rollouts.deployModel(MODEL, version, cluster.getSpec().listPartitions(), ChangeRequest.of("", ""));
        waitUntil(
                () -> rollouts.waitForConvergence(MODEL, Duration.ofMinutes(1)).isComplete());
        waitUntil(() -> roots.stream().allMatch(root -> root.hasState(state -> version.equals(findVersion(state)))));
    }

    private void measurePhase(String name, Runnable phase) {
        long startCpuMillis = readMemberCpuMillis();
        rootUpdateCount.set(0);
        Stopwatch stopwatch = Stopwatch.createStarted();
        phase.run();
        System.out.printf(
                "%-24s %6d ms  %6.2f member CPU ms per node  %6.1f updates per root%n",
                name,
                stopwatch.elapsed().toMillis(),
                (double) (readMemberCpuMillis() - startCpuMillis) / (roots.size() + leaves.size()),
                rootUpdateCount.doubleValue() / roots.size());
    }

    private long readMemberCpuMillis() {
        return members.stream()
                .mapToLong(member -> ProcessHandle.of(cluster.getPid(member))
                        .flatMap(process -> process.info().totalCpuDuration())
                        .orElseThrow()
                        .toMillis())
                .sum();
    }

    private static @Nullable String findVersion(ClusterState state) {
        Deployment deployment = state.deployments().get(MODEL);
        return deployment == null ? null : deployment.stableVersion();
    }

    private static void runConcurrently(List<Client> clients, Consumer<Client> action) {
        clients.stream()
                .map(client -> CompletableFuture.runAsync(() -> action.accept(client), Thread::startVirtualThread))
                .toList()
                .forEach(CompletableFuture::join);
    }

    private static void waitUntil(BooleanSupplier condition) {
        while (!condition.getAsBoolean()) {
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10));
        }
    }
}
