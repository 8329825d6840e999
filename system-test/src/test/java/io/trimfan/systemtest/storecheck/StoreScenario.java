package io.trimfan.systemtest.storecheck;

import static io.trimfan.systemtest.blackbox.Threads.runForEach;
import static io.trimfan.systemtest.blackbox.Threads.sleepFor;
import static io.trimfan.systemtest.storecheck.ServerCommands.waitUntil;

import io.trimfan.systemtest.blackbox.BlackBoxCluster;
import io.trimfan.systemtest.storecheck.StoreHistory.Change;
import io.trimfan.systemtest.storecheck.StoreHistory.Severity;
import io.trimfan.systemtest.storecheck.StorePromise.Violation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Gatherers;

/** Starts the cluster, runs a schedule of faults under load, and audits what the store holds afterwards. */
final class StoreScenario {
    /** Long enough for roots to recover from the previous fault, and for a change to miss the bound of 2 s. */
    private static final Duration HEALTHY_TIME = Duration.ofSeconds(7);

    private static final Duration AUDIT_TIMEOUT = Duration.ofSeconds(30);

    private final BlackBoxCluster cluster;
    private final StoreServers servers;
    private final StoreHistory history;
    private final StoreClient client;
    private final SplittableRandom random;
    private final Workload workload;
    private final ServerCommands commands;
    private final List<Violation> violations = new ArrayList<>();

    StoreScenario(
            BlackBoxCluster cluster,
            StoreServers servers,
            StoreHistory history,
            int deadlineMillis,
            SplittableRandom random) {
        this.cluster = cluster;
        this.servers = servers;
        this.history = history;
        this.random = random;
        client = new StoreClient(cluster, history, deadlineMillis);
        workload = new Workload(client, random.split());
        commands = new ServerCommands(cluster, servers);
    }

    /** Fills the history, and returns the failures to recover. */
    List<Violation> runSchedule(List<FaultKind> schedule, List<String> clusterOptions) {
        setUpCluster(clusterOptions);
        workload.runUnderLoad(() -> {
            // The checker's own JVM is cold, so the first seconds are checked for everything but time.
            history.recordFault("warm-up", Severity.STORE, null, Set.of(), () -> {
                sleepFor(Duration.ofSeconds(3));
                new ServerFaults(cluster, servers).copyDisks(servers.listServers());
            });
            try {
                for (FaultKind kind : schedule) {
                    sleepFor(HEALTHY_TIME);
                    new FaultInjector(cluster, servers, history, random.split()).injectFault(kind);
                }
                // A change that a root missed in the last fault becomes a violation only after this time.
                sleepFor(FaultInjector.STALE_AGE);
            } catch (RuntimeException e) {
                reportFailure("the schedule ended at %s: %s".formatted(history.formatTime(System.nanoTime()), e));
            }
        });
        auditRows();
        return violations;
    }

    private void setUpCluster(List<String> clusterOptions) {
        List<String> options =
                new ArrayList<>(List.of("--partitions=3", "--replicas=1", "--roots=2", "--cache-megabytes=4"));
        options.addAll(servers.prepareStore());
        options.addAll(clusterOptions);
        cluster.startNodes(options);
        if (!waitUntil(commands::isStoreHealthy, FaultInjector.RECOVERY_TIMEOUT)) {
            throw new IllegalStateException("the new store was not healthy within " + FaultInjector.RECOVERY_TIMEOUT);
        }
        commands.sendCommand(servers.listServers().getFirst(), "INFO server")
                .lines()
                .filter(line -> line.matches("(redis|valkey)_version:.*"))
                .forEach(System.out::println);
        cluster.runCommand("catalog apply", cluster.writeJsonFile("catalog.json", Group.createCatalog()));
        runForEach(List.of(Group.values()), group -> {
            String name = group.getName();
            cluster.runCommand(
                    "model publish %s --version 1".formatted(name),
                    cluster.writeJsonFile(name + ".json", group.createModel()));
        });
        workload.backfillRows();
        runForEach(List.of(Group.values()), group -> {
            cluster.runCommand(
                    "model deploy %s --version 1 --partitions %s".formatted(group.getName(), group.getPartition()));
        });
    }

    /** Reads every entity through a new root, whose empty cache cannot hide what the store has lost. */
    private void auditRows() {
        String root = Workload.ROOTS.getFirst();
        cluster.restartNode(root);
        List<Long> ids = history.changes().stream()
                .map(Change::register)
                .filter(register -> register.group() != Group.PROFILE)
                .map(StoreHistory.Register::id)
                .distinct()
                .toList();
        // One request for each user.
        List<List<Long>> batches = ids.stream()
                .gather(Gatherers.windowFixed(ids.size() / EntityRange.USERS.count()))
                .toList();
        long endNanos = System.nanoTime() + AUDIT_TIMEOUT.toNanos();
        int unreadCount = 0;
        for (int index = 0; index < batches.size(); index++) {
            long userId = index % EntityRange.USERS.count();
            List<Long> batch = batches.get(index);
            if (!waitUntil(() -> auditBatch(root, userId, batch), Duration.ofNanos(endNanos - System.nanoTime()))) {
                unreadCount++;
            }
        }
        if (unreadCount > 0) {
            reportFailure("%d of the audit's %d requests failed for some row".formatted(unreadCount, batches.size()));
        }
    }

    private boolean auditBatch(String root, long userId, List<Long> ids) {
        return Read.parseExchange(client.scoreCandidates(root, userId, ids, true)).stream()
                .noneMatch(read -> read.stamp() == Read.FAILED);
    }

    private void reportFailure(String message) {
        System.out.println(message);
        violations.add(new Violation(StorePromise.RECOVERY, message));
    }
}
