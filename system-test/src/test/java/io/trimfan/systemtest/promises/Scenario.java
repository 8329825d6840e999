package io.trimfan.systemtest.promises;

import static io.trimfan.systemtest.blackbox.Threads.runForEach;
import static io.trimfan.systemtest.blackbox.Threads.sleepFor;

import com.fasterxml.jackson.databind.JsonNode;
import io.trimfan.systemtest.blackbox.Commands.CommandResult;
import io.trimfan.systemtest.promises.History.ByteWindow;
import io.trimfan.systemtest.promises.Promise.Violation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The sequence of rollouts and faults. */
final class Scenario {
    private static final List<String> STORE_NODES = List.of("store-1", "store-2", "store-3");
    private static final List<String> PUBLISHERS = List.of("publisher-1", "publisher-2");
    private static final List<String> REGISTRY_MEMBERS = List.of("registry-1", "registry-2", "registry-3");

    /** Longer than a registry session, and than the silence after which a root closes a connection. */
    private static final Duration LONG_PAUSE = Duration.ofSeconds(12);

    private static final Duration SHORT_PAUSE = Duration.ofSeconds(3);

    /** Enough for a burst of hedges to be a small share of a leaf's bytes. */
    private static final int BYTE_WINDOW_REQUEST_COUNT = 600;

    private record StreamCounts(double byteCount, int changeCount) {}

    private final LocalCluster cluster;
    private final History history;
    private final Options options;
    private final FeatureWriter writer;
    private final Operator operator;
    private final Load load;
    private final Map<String, String> adminAddressByLeaf = new TreeMap<>();
    private final List<Violation> violations = new ArrayList<>();

    Scenario(LocalCluster cluster, History history, Options options) {
        this.cluster = cluster;
        this.history = history;
        this.options = options;
        writer = new FeatureWriter(cluster, history, new SplittableRandom(options.seed()));
        operator = new Operator(cluster, history, options.seed());
        load = new Load(cluster, history, writer, options);
    }

    /** Fills the history, and returns the violations that commands and metrics showed. */
    List<Violation> runPhases(List<String> clusterOptions) {
        setUpCluster(clusterOptions);
        // The client's own JVM is cold, so this phase is checked for everything but time.
        runPhase(
                "warm-up and root restart",
                () -> history.recordOutage(LocalCluster.ROOTS, () -> cluster.restartNode(Cluster.REUSE_ROOT)));
        runPhase("rollouts on a new group", this::rollOutNewGroup);
        measureBytes("bytes after rollback, reuse off", Cluster.PLAIN_ROOT);
        runPhase("replica faults in a rollout", this::failReplicas);
        runPhase("partition faults", this::failPartitions);
        checkPublisherFaults();
        runPhase("store faults", this::failStore);
        runPhase("registry faults", this::failRegistry);
        runPhase("root faults in a rollback", this::failRoots);
        measureBytes("bytes after rollback, reuse on", Cluster.REUSE_ROOT);
        runPhase("faults in canaries by user", this::failUserCanaries);
        measureBytes("bytes in canaries by user", Cluster.REUSE_ROOT);
        runPhase("end of canaries by user", () -> {
            operator.rollBackCanary("click");
            operator.promoteCanary("share");
        });
        return violations;
    }

    private void setUpCluster(List<String> clusterOptions) {
        // The roots' caches are smaller than the data, so rows are evicted and fetched throughout.
        List<String> startOptions = new ArrayList<>(List.of(
                "--partitions=3",
                "--replicas=2",
                "--roots=2",
                "--feature-store=replicated",
                "--cache-megabytes=3",
                "--publishers=2",
                "--leaf-option=row-reuse=on"));
        startOptions.addAll(clusterOptions);
        cluster.startNodes(startOptions);
        operator.applyCatalog(feature -> !feature.group().equals(Feature.ADDED_GROUP));
        runForEach(List.of("c1", "s1", "s2", "s3"), operator::publishVersion);
        writer.backfillUsers();
        writer.backfillCandidates("content", 100);
        writer.backfillCandidates(Feature.COLD_START_GROUP, 80);
        runConcurrently(
                () -> operator.deployModel("click", "c1", "p0,p1"), () -> operator.deployModel("share", "s1", "p2"));
        for (JsonNode leaf : cluster.runCommand("status").required("leaves")) {
            adminAddressByLeaf.put(
                    leaf.required("leaf_id").asText(),
                    leaf.required("admin_address").asText());
        }
    }

    private void rollOutNewGroup() {
        operator.applyCatalog(_ -> true);
        operator.publishVersion("c2");
        writer.backfillCandidates(Feature.ADDED_GROUP, 100);
        operator.startCanary("click", "c2", 50);
        operator.promoteCanary("click");
        operator.rollBackToVersion("click", "c1");
        sleepFor(History.RECOVERY_TIME);
        double rejectionCount = sumLeafMetric("trimfan_leaf_rejections_total{reason=\"SIGNATURE_MISMATCH\"}");
        if (rejectionCount > 0) {
            violations.add(new Violation(
                    Promise.ROLLOUT_AND_ROLLBACK,
                    "rollouts without faults caused %.0f signature rejections".formatted(rejectionCount)));
        }
    }

    private void failReplicas() {
        operator.startCanary("share", "s2", 100);
        pauseNodes(List.of("p2-0"), LONG_PAUSE, () -> {
            killNodes(List.of("p0-0"), () -> {});
            cluster.restartNode("p1-1");
            operator.rollBackWithoutLeaf("share", "p2-0");
        });
    }

    private void failPartitions() {
        operator.startCanary("share", "s3", 50);
        history.recordOutage(List.of("p1"), () -> pauseNodes(List.of("p1-0", "p1-1"), SHORT_PAUSE, () -> {}));
        history.recordOutage(List.of("p2"), () -> killNodes(List.of("p2-0", "p2-1"), () -> {}));
    }

    /** The stream may carry the rows that changed during the faults, at their cost without a fault, but no whole table. */
    private void checkPublisherFaults() {
        StreamCounts initial = readStreamCounts();
        runPhase("publisher faults", this::failPublishers);
        StreamCounts recovered = readStreamCounts();
        measureBytes("bytes after publisher faults", Cluster.REUSE_ROOT);
        StreamCounts last = readStreamCounts();
        double bytesPerChange = (last.byteCount - recovered.byteCount) / (last.changeCount - recovered.changeCount);
        double extraRowCount =
                (last.byteCount - initial.byteCount) / bytesPerChange - (last.changeCount - initial.changeCount);
        String message = "the publishers' faults streamed %.0f rows more than changed, of %d"
                .formatted(extraRowCount, Request.CANDIDATE_COUNT);
        System.out.println(message);
        if (extraRowCount > Request.CANDIDATE_COUNT / 2.0 || Double.isNaN(extraRowCount)) {
            violations.add(new Violation(Promise.BYTE_BOUND, message));
        }
    }

    private StreamCounts readStreamCounts() {
        return new StreamCounts(
                sumLeafMetric("trimfan_leaf_loaded_bytes_total") + sumLeafMetric("trimfan_leaf_streamed_bytes_total"),
                history.rowChanges().values().stream().mapToInt(List::size).sum());
    }

    private void failPublishers() {
        // Whichever is active, taking them in turn pauses and kills an active one.
        for (String id : PUBLISHERS) {
            pauseNodes(List.of(id), SHORT_PAUSE, () -> {});
            sleepFor(History.RECOVERY_TIME);
        }
        PUBLISHERS.forEach(id -> killNodes(List.of(id), () -> {}));
        sleepFor(History.RECOVERY_TIME);
        killNodes(PUBLISHERS, () -> sleepFor(SHORT_PAUSE));
    }

    private void failStore() {
        // Leaves each root with cached rows that lack a group which the store has.
        writer.backfillCandidates(Feature.COLD_START_GROUP, 30);
        history.recordOutage(List.of(History.STORE), () -> pauseNodes(STORE_NODES, SHORT_PAUSE, () -> {}));
        sleepFor(Duration.ofSeconds(1));
        history.recordOutage(List.of(History.STORE), () -> killNodes(STORE_NODES, () -> {}));
    }

    private void failRegistry() {
        pauseNodes(
                List.of(REGISTRY_MEMBERS.get((int) (options.seed() % REGISTRY_MEMBERS.size()))),
                SHORT_PAUSE,
                () -> operator.startCanary("click", "c2", 75));
        killNodes(REGISTRY_MEMBERS, () -> {
            CommandResult result = cluster.tryCommand("rollout promote click --reason=0");
            if (result.exitCode() == 0 || !result.error().contains("registry")) {
                violations.add(new Violation(Promise.DURABLE_REGISTRY, "a change without a registry gave " + result));
            }
        });
        if (!operator.isHistoryIntact("click")) {
            violations.add(new Violation(
                    Promise.DURABLE_REGISTRY, "the history of 'click' differs from its confirmed changes"));
        }
    }

    private void failRoots() {
        pauseNodes(List.of(Cluster.REUSE_ROOT), SHORT_PAUSE, () -> operator.rollBackCanary("click"));
        killNodes(List.of(Cluster.PLAIN_ROOT), () -> operator.rollBackCanary("share"));
    }

    private void failUserCanaries() {
        operator.startUserCanary("click", "c2", 20);
        operator.startUserCanary("share", "s3", 50);
        pauseNodes(List.of("p2-0"), SHORT_PAUSE, () -> killNodes(List.of("p0-1"), () -> {}));
        operator.startUserCanary("click", "c2", 60);
        killNodes(REGISTRY_MEMBERS, () -> pauseNodes(List.of("p1-0"), SHORT_PAUSE, () -> {}));
    }

    private void measureBytes(String phase, String root) {
        Map<String, Double> initialBytes = readLeafMetric("trimfan_leaf_received_bytes_total");
        double initialReusedRowCount = sumLeafMetric("trimfan_leaf_reused_rows_total");
        load.runPhase(
                phase,
                List.of(root),
                () -> sleepFor(Duration.ofSeconds(BYTE_WINDOW_REQUEST_COUNT).dividedBy(options.requestRate())));
        Map<String, Double> bytes = readLeafMetric("trimfan_leaf_received_bytes_total");
        bytes.replaceAll((leaf, total) -> total - initialBytes.get(leaf));
        history.byteWindows().add(new ByteWindow(phase, bytes));
        double reusedRowCount = sumLeafMetric("trimfan_leaf_reused_rows_total") - initialReusedRowCount;
        if ((reusedRowCount > 0) != root.equals(Cluster.REUSE_ROOT)) {
            violations.add(
                    new Violation(Promise.BYTE_BOUND, "%s: leaves reused %.0f rows".formatted(phase, reusedRowCount)));
        }
    }

    private void runPhase(String phase, Runnable action) {
        load.runPhase(phase, LocalCluster.ROOTS, () -> {
            action.run();
            sleepFor(History.RECOVERY_TIME);
        });
    }

    private void pauseNodes(List<String> ids, Duration minDuration, Runnable action) {
        history.recordOutage(ids, () -> {
            cluster.sendSignal("STOP", ids);
            long startNanos = System.nanoTime();
            try {
                action.run();
                sleepFor(minDuration.minusNanos(System.nanoTime() - startNanos));
            } finally {
                cluster.sendSignal("CONT", ids);
            }
        });
    }

    /** Kills the nodes, runs {@code action}, and starts them again. */
    private void killNodes(List<String> ids, Runnable action) {
        history.recordOutage(ids, () -> {
            cluster.sendSignal("KILL", ids);
            action.run();
            if (ids.size() == 1) {
                cluster.restartNode(ids.getFirst());
            } else {
                cluster.startNodes(List.of());
            }
        });
    }

    private Map<String, Double> readLeafMetric(String series) {
        Map<String, Double> values = new TreeMap<>();
        adminAddressByLeaf.forEach((leaf, address) -> values.put(leaf, cluster.readMetric(address, series)));
        return values;
    }

    private double sumLeafMetric(String series) {
        return readLeafMetric(series).values().stream()
                .mapToDouble(Double::doubleValue)
                .sum();
    }

    private static void runConcurrently(Runnable... actions) {
        Stream.of(actions).parallel().forEach(Runnable::run);
    }
}
