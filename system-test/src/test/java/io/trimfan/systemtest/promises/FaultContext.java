package io.trimfan.systemtest.promises;

import static io.trimfan.systemtest.blackbox.Threads.runForEach;
import static io.trimfan.systemtest.blackbox.Threads.sleepFor;

import io.trimfan.systemtest.blackbox.NodeProcess;
import io.trimfan.systemtest.promises.Promise.Violation;
import io.trimfan.systemtest.promises.ZonedCluster.Role;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;

/**
 * What one fault needs to choose its targets, inject itself and record its outage. It belongs to one thread.
 *
 * @param actions the ways in which nodes may fail
 * @param violations receives those that no response shows
 */
record FaultContext(
        ZonedCluster cluster,
        Load load,
        RandomRollouts rollouts,
        List<FaultAction> actions,
        Queue<Violation> violations,
        SplittableRandom random) {
    /** Longer than the 29 s for which rows are used without a proof, and the 30 s that a rollback may take. */
    static final Duration LONG_OUTAGE = Duration.ofSeconds(36);

    /** The second is longer than a registry session, and than the silence after which a root closes a connection. */
    private static final List<Duration> OUTAGE_DURATIONS =
            List.of(Duration.ofSeconds(3), Duration.ofSeconds(13), LONG_OUTAGE);

    /** Returns a context for another thread. */
    FaultContext split() {
        return new FaultContext(cluster, load, rollouts, actions, violations, random.split());
    }

    History getHistory() {
        return load.history();
    }

    <T> T drawElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    List<NodeProcess> drawNode(Role role) {
        return List.of(drawElement(cluster.listNodes(role)));
    }

    Duration drawDuration() {
        return drawElement(OUTAGE_DURATIONS);
    }

    void failNodes(List<NodeProcess> nodes) {
        failNodes(nodes, drawDuration());
    }

    void failNodes(List<NodeProcess> nodes, Duration duration) {
        failNodes(nodes, drawElement(actions), () -> sleepFor(duration));
    }

    /** Fails those of {@code nodes} that no other fault controls while {@code action} runs. */
    void failNodes(List<NodeProcess> nodes, FaultAction faultAction, Runnable action) {
        List<NodeProcess> targets =
                nodes.stream().filter(cluster.getFailedNodes()::add).toList();
        History.printEvent("begin %s %s".formatted(faultAction, targets));
        long startNanos = System.nanoTime();
        faultAction.failNodes(cluster, targets, action);
        History.printEvent("end %s %s".formatted(faultAction, targets));
        // Each node must serve from its own readiness on, also while the others are still starting.
        runForEach(targets, node -> {
            ZonedCluster.startNodes(List.of(node));
            getHistory().outages().add(new History.Outage(node.toString(), startNanos, System.nanoTime()));
            cluster.getFailedNodes().remove(node);
            History.printEvent(node + " is ready");
        });
    }

    /** Cuts {@code nodes} off from {@code peers} while {@code action} runs. That excuses no incomplete response. */
    void cutLinks(List<NodeProcess> nodes, List<NodeProcess> peers, Runnable action) {
        recordOutage(
                "cut %s from %s".formatted(nodes, peers),
                List.of(History.LINKS),
                () -> FaultAction.cutLinks(cluster, nodes, peers, action));
    }

    void cutLinks(List<NodeProcess> nodes, List<NodeProcess> peers, Duration duration) {
        cutLinks(nodes, peers, () -> sleepFor(duration));
    }

    void recordOutage(String description, List<String> targets, Runnable action) {
        History.printEvent("begin " + description);
        getHistory().recordOutage(targets, action);
        History.printEvent("end " + description);
    }

    void addViolation(Promise promise, String message) {
        violations.add(new Violation(promise, message));
    }
}
