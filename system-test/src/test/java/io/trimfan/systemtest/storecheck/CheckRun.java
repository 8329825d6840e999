package io.trimfan.systemtest.storecheck;

import static io.trimfan.systemtest.blackbox.Threads.runForEach;
import static io.trimfan.systemtest.blackbox.Threads.sleepFor;
import static io.trimfan.systemtest.blackbox.Threads.waitUntil;

import io.trimfan.systemtest.storecheck.StoreHistory.Change;
import io.trimfan.systemtest.storecheck.StoreHistory.Register;
import io.trimfan.systemtest.storecheck.StoreHistory.Severity;
import io.trimfan.systemtest.storecheck.StorePromise.Violation;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Gatherers;

/** The clients' side of a check: runs schedules under load, audits the store after each, and prints the verdicts. */
final class CheckRun {
    /** Long enough for a fault's effects to end, and for a later change to miss the bound of 2 s. */
    private static final Duration HEALTHY_TIME = Duration.ofMillis(4500);

    /** A healthy replica may lack a change for this long. */
    static final Duration AUDIT_DELAY = Duration.ofSeconds(2);

    private static final Duration AUDIT_TIMEOUT = Duration.ofSeconds(30);
    private static final int AUDIT_BATCH_SIZE = 250;
    private static final int MAX_PRINTED_VIOLATION_COUNT = 3;

    private final ClusterAccess cluster;
    private final StoreHistory history;
    private final StoreClient client;
    private final EventCheck eventCheck;
    private final Workload workload;
    private final Queue<Violation> pendingViolations = new ConcurrentLinkedQueue<>();
    private final Set<StorePromise> brokenPromises = EnumSet.noneOf(StorePromise.class);

    CheckRun(ClusterAccess cluster, StoreHistory history, int deadlineMillis, long seed) {
        this.cluster = cluster;
        this.history = history;
        client = new StoreClient(cluster, history, deadlineMillis);
        eventCheck = new EventCheck(client, pendingViolations::add);
        workload = new Workload(client, eventCheck, history.shardCount(), new SplittableRandom(seed));
    }

    void setUpData() {
        cluster.runCommand("catalog apply", cluster.writeJsonFile("catalog.json", Group.createCatalog()));
        workload.waitForCatalog();
        workload.backfillRows();
        runForEach(
                List.of(Group.values()),
                group -> cluster.deployModel(group.getName(), group.createModel(), group.getPartition()));
        cluster.deployModel("check_counters", CounterEvent.createModel(), CounterEvent.PARTITION);
        // Every JVM is cold, so the first seconds are checked for everything but time.
        history.recordFault("warm-up", Severity.STORE, 0, () -> workload.runUnderLoad(() -> sleepFor(HEALTHY_TIME)));
        sleepFor(StoreHistory.RECOVERY_TIME);
    }

    /** Runs {@code faults} under load, and audits the entities that changed meanwhile. */
    void runSchedule(String name, Runnable faults) {
        long startNanos = System.nanoTime();
        runPhase(name, () -> {
            workload.runUnderLoad(() -> {
                runOrReportFailure(faults);
                sleepFor(HEALTHY_TIME);
            });
            sleepFor(AUDIT_DELAY);
            auditRows(startNanos);
        });
    }

    /** Runs {@code action} under load, and checks the responses. There is no audit, since the store may be unhealthy. */
    void runInterval(String name, Runnable action) {
        runPhase(name, () -> workload.runUnderLoad(action));
    }

    /** Audits every entity of the run, after {@code preparation}. */
    void runFullAudit(String name, Runnable preparation) {
        runPhase(name, () -> {
            preparation.run();
            auditRows(Long.MIN_VALUE);
        });
    }

    /** See {@link EventCheck#setEarlierRuleAllowed}. */
    void setEarlierRuleAllowed(boolean isAllowed) {
        eventCheck.setEarlierRuleAllowed(isAllowed);
    }

    void addViolation(Violation violation) {
        pendingViolations.add(violation);
    }

    /** False once the store is in a state that would fail every later schedule too. */
    boolean canContinue() {
        return !brokenPromises.contains(StorePromise.RECOVERY) && !brokenPromises.contains(StorePromise.NO_LOSS);
    }

    /** Prints the result of the whole run, and returns the exit code. */
    int printResult() {
        System.out.println(
                brokenPromises.isEmpty()
                        ? "PASSED"
                        : "FAILED %s. See %s".formatted(brokenPromises, cluster.outputDirectory()));
        return brokenPromises.isEmpty() ? 0 : 1;
    }

    private void runPhase(String name, Runnable action) {
        System.out.println(name);
        long startNanos = System.nanoTime();
        runOrReportFailure(action);

        HistoryReport report = new HistoryReport(history, startNanos);
        report.printFigures();
        pendingViolations.addAll(report.findViolations());
        for (StorePromise promise : StorePromise.values()) {
            List<Violation> violations = pendingViolations.stream()
                    .filter(violation -> violation.promise() == promise)
                    .toList();
            violations.stream()
                    .limit(MAX_PRINTED_VIOLATION_COUNT)
                    .forEach(violation -> System.out.printf(
                            "  VIOLATION of %s (1 of %d): %s%n", promise, violations.size(), violation.message()));
        }
        // A history is large, so only the first that breaks each promise is saved.
        if (brokenPromises.addAll(
                pendingViolations.stream().map(Violation::promise).toList())) {
            cluster.writeJsonFile(name + "-violations.json", pendingViolations);
            cluster.writeJsonFile(name + "-history.json", history);
        }
        pendingViolations.clear();
        history.exchanges().clear();
    }

    private void runOrReportFailure(Runnable action) {
        try {
            action.run();
        } catch (IllegalStateException e) {
            addViolation(new Violation(StorePromise.RECOVERY, e.getMessage()));
        }
    }

    /** Reads every candidate that has changed since {@code startNanos}, and another user with each batch. */
    private void auditRows(long startNanos) {
        List<List<Long>> batches = history.changes().stream()
                .filter(change -> change.call().startNanos() >= startNanos)
                .map(Change::register)
                .filter(register -> register.group() != Group.PROFILE)
                .map(Register::id)
                .distinct()
                .gather(Gatherers.windowFixed(AUDIT_BATCH_SIZE))
                .toList();
        for (int index = 0; index < batches.size(); index++) {
            long userId = EntityRange.USERS.firstId() + index % EntityRange.USERS.count();
            List<Long> batch = batches.get(index);
            if (!waitUntil(() -> auditBatch(userId, batch), AUDIT_TIMEOUT)) {
                throw new IllegalStateException(
                        "the audit could not read batch %d within %d s".formatted(index, AUDIT_TIMEOUT.toSeconds()));
            }
        }
        System.out.printf(
                "  %d event streams audited%n", eventCheck.auditStreams(startNanos, AUDIT_BATCH_SIZE, AUDIT_TIMEOUT));
    }

    private boolean auditBatch(long userId, List<Long> ids) {
        return Read.parseExchange(client.scoreCandidates(ClusterAccess.AUDIT_ROOT, userId, ids, true)).stream()
                .noneMatch(read -> read.stamp() == Read.FAILED);
    }
}
