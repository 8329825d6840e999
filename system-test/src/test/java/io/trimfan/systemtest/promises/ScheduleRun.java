package io.trimfan.systemtest.promises;

import static io.trimfan.systemtest.blackbox.Threads.runForEach;
import static io.trimfan.systemtest.blackbox.Threads.sleepFor;

import io.trimfan.systemtest.blackbox.NodeProcess;
import io.trimfan.systemtest.promises.History.ByteWindow;
import io.trimfan.systemtest.promises.History.Exchange;
import io.trimfan.systemtest.promises.Promise.Violation;
import io.trimfan.systemtest.promises.ZonedCluster.Role;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;

/** Runs fault schedules on a {@link ZonedCluster}, and checks the history of each before the next begins. */
final class ScheduleRun {
    private static final List<String> TARGETS = Stream.concat(
                    ZonedCluster.ROOTS.stream(), Stream.of(History.JAVA_CLIENT))
            .toList();
    private static final Duration WARM_UP_TIME = Duration.ofSeconds(15);
    private static final Duration BYTE_WINDOW = Duration.ofSeconds(30);
    private static final int MUTATED_EXCHANGE_COUNT = 300;

    private final ZonedCluster cluster;
    private final Options options;
    private final History history = new History();
    private final FeatureWriter writer;
    private final Operator operator;
    private final RandomRollouts rollouts;
    private final Load load;
    private final ClusterMonitor monitor;
    private final Queue<Violation> newViolations = new ConcurrentLinkedQueue<>();
    private final List<Violation> violations = new ArrayList<>();
    private final List<Mutation> undetectedMutations = new ArrayList<>(Mutation.ALL);

    ScheduleRun(ZonedCluster cluster, Options options) {
        this.cluster = cluster;
        this.options = options;
        writer = new FeatureWriter(cluster, history, new SplittableRandom(options.seed()));
        operator = new Operator(cluster, history, options.seed());
        rollouts = new RandomRollouts(cluster, history);
        load = new Load(cluster, history, writer, options);
        monitor = new ClusterMonitor(cluster, history);
    }

    /** Returns whether no promise was violated. Each schedule has the next seed, and the next of {@code kinds}. */
    boolean runSchedules(int scheduleCount, List<FaultKind> kinds, List<FaultAction> actions, int extraRowCount) {
        setUpCluster(extraRowCount);
        // The client's own JVM is cold, so this phase is checked for everything but time.
        load.runPhase(
                "warm-up",
                TARGETS,
                () -> history.recordOutage(List.of(History.OVERLOAD), () -> sleepFor(WARM_UP_TIME)));
        checkHistory("warm-up");
        for (int index = 0; index < scheduleCount; index++) {
            runSchedule(kinds.get(index % kinds.size()), actions, options.seed() + index);
        }
        auditData();
        // A few schedules may lack the cases that a mutation needs, so this is only reported.
        System.out.printf(
                "Undetected mutations, of %d: %s%n",
                Mutation.ALL.size(),
                undetectedMutations.stream().map(Mutation::name).toList());
        Promise.printViolations(violations, List.of(Promise.values()));
        return violations.isEmpty();
    }

    private void setUpCluster(int extraRowCount) {
        cluster.createRegistryAndStore();
        // A partition without a model keeps some leaves spare.
        cluster.runCommand("partition add spare " + String.join(" ", Request.PARTITIONS));
        operator.applyCatalog(_ -> true);
        runForEach(List.of("c1", "c2", "c3", "s1", "s2", "s3"), operator::publishVersion);
        rollouts.deployModel("click", "c1", "p0,p1");
        rollouts.deployModel("share", "s1", "p2");
        ZonedCluster.startNodes(cluster.listNodes(Role.PUBLISHER, Role.ROOT));
        writer.writeExtraCandidates(extraRowCount);
        writer.backfillUsers();
        writer.backfillCandidates("content", 100);
        writer.backfillCandidates(Feature.COLD_START_GROUP, 80);
        writer.backfillCandidates(Feature.ADDED_GROUP, 100);
        // A leaf that is idle during a bulk load gets those rows only as fast as later frames pay for them.
        ZonedCluster.startNodes(cluster.listNodes(Role.LEAF));
        monitor.startRecordingPartitions();
    }

    private void runSchedule(FaultKind kind, List<FaultAction> actions, long seed) {
        String phase = kind + "-" + seed;
        SplittableRandom random = new SplittableRandom(seed);
        FaultContext context = new FaultContext(cluster, load, rollouts, actions, newViolations, random.split());
        load.runPhase(phase, TARGETS, () -> {
            sleepFor(History.RECOVERY_TIME);
            if (kind.hasRollouts()) {
                rollouts.runWithRollouts(random, () -> kind.injectFault(context));
            } else {
                kind.injectFault(context);
            }
            sleepFor(History.RECOVERY_TIME);
            newViolations.addAll(monitor.waitForRecovery());
        });
        if (kind == FaultKind.STEADY_STATE) {
            measureBytes(phase + " bytes");
        }
        checkHistory(phase);
    }

    private void measureBytes(String phase) {
        Map<String, Double> initialBytes = readReceivedBytes();
        load.runPhase(phase, TARGETS, () -> sleepFor(BYTE_WINDOW));
        Map<String, Double> bytes = readReceivedBytes();
        bytes.replaceAll((leaf, total) -> total - initialBytes.get(leaf));
        // A spare leaf receives nothing.
        bytes.values().removeIf(byteCount -> byteCount == 0);
        history.byteWindows().add(new ByteWindow(phase, bytes));
    }

    private Map<String, Double> readReceivedBytes() {
        Map<String, Double> bytes = new TreeMap<>();
        for (NodeProcess leaf : cluster.listNodes(Role.LEAF)) {
            bytes.put(leaf.toString(), ZonedCluster.readMetric(leaf, "trimfan_leaf_received_bytes_total"));
        }
        return bytes;
    }

    /** Restarts every node that could hide a lost write, and reads each entity from each root. */
    private void auditData() {
        List<NodeProcess> nodes = cluster.listNodes(Role.STORE, Role.PUBLISHER, Role.ROOT);
        nodes.forEach(NodeProcess::kill);
        ZonedCluster.startNodes(nodes);
        sleepFor(History.RECOVERY_TIME);
        for (String root : ZonedCluster.ROOTS) {
            for (Request request : Request.createAuditRequests()) {
                history.exchanges()
                        .add(new Exchange(
                                History.AUDIT_PHASE,
                                request,
                                cluster.sendScore(root, request, options.deadlineMillis())));
            }
        }
        for (String model : Request.MODELS) {
            if (!operator.isHistoryIntact(model)) {
                newViolations.add(new Violation(
                        Promise.DURABLE_REGISTRY,
                        "the history of '%s' differs from its saved changes".formatted(model)));
            }
        }
        System.out.println(History.AUDIT_PHASE);
        checkHistory(History.AUDIT_PHASE);
    }

    /** Checks the calls since the last check, and then drops them, because those of all schedules would fill the heap. */
    private void checkHistory(String phase) {
        HistoryCheck check = new HistoryCheck(history, options.deadlineMillis());
        newViolations.addAll(check.findViolations());
        newViolations.addAll(check.checkRowAges());
        List<Violation> found = List.copyOf(newViolations);
        Promise.printViolations(
                found, found.stream().map(Violation::promise).distinct().toList());
        if (!found.isEmpty()) {
            cluster.writeJsonFile("history-%s.json".formatted(phase), history);
        }
        undetectedMutations.removeIf(mutation -> mutation.isDetected(history, MUTATED_EXCHANGE_COUNT));
        violations.addAll(found);
        newViolations.clear();
        history.exchanges().clear();
        history.byteWindows().clear();
        history.failedCommands().clear();
    }
}
