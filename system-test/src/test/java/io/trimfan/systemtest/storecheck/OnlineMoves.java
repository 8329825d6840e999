package io.trimfan.systemtest.storecheck;

import static io.trimfan.systemtest.blackbox.Threads.sleepFor;

import io.trimfan.systemtest.blackbox.Commands;
import io.trimfan.systemtest.blackbox.HttpCalls;
import io.trimfan.systemtest.blackbox.Network;
import io.trimfan.systemtest.blackbox.NodeProcess;
import io.trimfan.systemtest.blackbox.NodeProcess.Installation;
import io.trimfan.systemtest.blackbox.Threads;
import io.trimfan.systemtest.storecheck.StoreHistory.Severity;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** Moves a cluster's store four times under load. The command is killed at each of its steps, and no node is told a new URI. */
final class OnlineMoves {
    enum SourceKind {
        REPLICATED,
        VALKEY,
        SQLITE
    }

    /** A multiple of every store's shard count, so that each shard has a probe. */
    private static final int PROBE_SHARD_COUNT = 2;

    private static final int VALKEY_PORT = 6379;
    private static final Duration STEP_TIMEOUT = Duration.ofMinutes(3);

    /** Longer than a pause that nobody ends, and than the time after which a root knows that it has lost the registry. */
    private static final Duration OUTAGE_TIME = Duration.ofSeconds(6);

    private static final String COMPARISONS_METRIC = "trimfan_publisher_comparisons_total";

    private final Installation installation;
    private final StoreHistory history = new StoreHistory(PROBE_SHARD_COUNT);
    private final IsolatedCluster cluster;
    private final CheckRun run;
    private final NodeProcess publisher;
    private Runnable sourceStopper = () -> {};
    private StoreNodes target;

    /** The current move's source and target, once both are replicated. */
    private List<StoreNodes> stores = List.of();

    private int storeCount;
    private int commandCount;

    private OnlineMoves(Installation installation, SourceKind sourceKind, int deadlineMillis, long seed) {
        this.installation = installation;
        cluster = IsolatedCluster.start(installation, 1, _ -> "", false, replicatedUri -> switch (sourceKind) {
            case REPLICATED -> replicatedUri;
            case VALKEY -> startValkey();
            case SQLITE -> "sqlite:" + Path.of("/run/features.sqlite");
        });
        target = cluster.store();
        publisher = cluster.startPublisher(installation);
        run = new CheckRun(cluster.access(), history, deadlineMillis, seed);
    }

    /** Returns the exit code. */
    static int runCheck(Installation installation, SourceKind sourceKind, int deadlineMillis, long seed) {
        OnlineMoves moves = new OnlineMoves(installation, sourceKind, deadlineMillis, seed);
        moves.run.setUpData();
        CpuPressure.startReports();
        if (sourceKind == SourceKind.REPLICATED) {
            moves.startTarget(2);
        }
        moves.runStages();
        return moves.run.printResult();
    }

    private void runStages() {
        runStage("kills-before-the-decision", this::killBeforeDecision);
        runStage("kill-after-the-decision", () -> runWithoutComparison(() -> killAndResume("SOURCE_MOVED")));
        startTarget(2);
        runStage("killed-store-nodes", this::killStoreNodes);
        runStage("roots-without-the-registry", () -> runWithoutComparison(this::moveWithoutRegistry));
        startTarget(1);
        runStage("root-that-misses-the-move", this::strandRoot);
        startTarget(2);
        runStage(
                "move-without-faults",
                () -> runWithoutComparison(
                        () -> recordMove("whole move", () -> runCommand("--to " + target.getUri()))));
        sourceStopper.run();
        if (run.canContinue()) {
            run.runFullAudit("audit-by-a-root-with-the-first-uri", () -> {
                NodeProcess root = cluster.roots().getLast();
                root.kill();
                root.start("--row-reuse=off");
                root.waitForEndpoint("/health/ready");
            });
        }
    }

    private void runStage(String name, Runnable steps) {
        if (run.canContinue()) {
            run.runSchedule(name, steps);
        }
    }

    private void killBeforeDecision() {
        for (String step : List.of("CLAIMED", "COPIED", "VERIFIED", "FIRST_SHARD_PAUSED", "PAUSED", "DRAINED")) {
            recordMove("kill at " + step, () -> killAtStep(step));
        }
        recordMove("abandonment", () -> runCommand("--abandon"));
    }

    private void killAndResume(String step) {
        recordMove("kill at " + step, () -> killAtStep(step));
        recordMove("resumption", () -> runCommand("--to " + target.getUri()));
    }

    /** The command must outlast the loss of both stores' first leaders during its copy. */
    private void killStoreNodes() {
        recordMove("kill at PAUSED, after the leaders' kills", () -> {
            Command command = startCommand("--rows-per-second 20000 --suspend-at PAUSED --to " + target.getUri());
            command.waitForOutput("Copying the entities");
            history.recordFault("kill of both leaders", Severity.SINGLE, 0, () -> {
                stores.forEach(store -> store.findLeader(0).process().kill());
                sleepFor(OUTAGE_TIME);
                stores.forEach(StoreNodes::startNodes);
            });
            command.killWhenSuspended();
        });
        recordMove("kill at FIRST_SHARD_PAUSED", () -> killAtStep("FIRST_SHARD_PAUSED"));
    }

    /** Roots and the publisher that have heard of the target need the registry no more. */
    private void moveWithoutRegistry() {
        recordMove("kill at VERIFIED", () -> killAtStep("VERIFIED"));
        cluster.roots().forEach(this::disconnectFromRegistry);
        disconnectFromRegistry(publisher);
        killAndResume("DECIDED");
        cluster.network().healPartitions();
    }

    /** Its calls may fail, but it must neither use an outdated row nor acknowledge a write that is lost. */
    private void strandRoot() {
        NodeProcess root = cluster.roots().getFirst();
        history.recordFault(root + " cut off from the registry", Severity.ROOT, 0, () -> {
            disconnectFromRegistry(root);
            // The command waits for the root until its registration has expired.
            killAndResume("ACTIVATED");
            if (root.sendGet("/health/ready").isSuccessful()) {
                throw new IllegalStateException(root + " is ready, although its store has moved");
            }
            cluster.network().healPartitions();
            root.waitForEndpoint("/health/ready");
        });
    }

    private void disconnectFromRegistry(NodeProcess node) {
        cluster.network()
                .disconnectHost(
                        node.getHost(),
                        cluster.registryMembers().stream()
                                .map(NodeProcess::getHost)
                                .toList());
    }

    /** A gap in the publisher's feed would make it read every row again. */
    private void runWithoutComparison(Runnable steps) {
        double countBefore = countComparisons();
        steps.run();
        sleepFor(StoreHistory.RECOVERY_TIME);
        if (countComparisons() != countBefore) {
            throw new IllegalStateException("the publisher has compared its table with the store");
        }
    }

    private double countComparisons() {
        return HttpCalls.parseMetric(publisher.sendGet("/metrics"), COMPARISONS_METRIC)
                .max()
                .orElseThrow();
    }

    private void recordMove(String description, Runnable action) {
        history.recordFault(description, Severity.MOVE, 0, action);
    }

    private void killAtStep(String step) {
        startCommand("--suspend-at %s --to %s".formatted(step, target.getUri())).killWhenSuspended();
    }

    private void runCommand(String options) {
        Command command = startCommand(options);
        if (command.process.onExit().join().exitValue() != 0) {
            throw new IllegalStateException("features move %s failed: %s".formatted(options, command.readOutput()));
        }
        command.readOutput()
                .lines()
                .filter(line -> line.startsWith("Moved"))
                .forEach(line -> System.out.println("  " + line));
    }

    private Command startCommand(String options) {
        Path logFile = installation.directory().resolve("move-%d.log".formatted(++commandCount));
        return new Command(
                Commands.startProcess(cluster.access()
                        .createCommand("features move " + options)
                        .redirectErrorStream(true)
                        .redirectOutput(logFile.toFile())),
                logFile);
    }

    /** A running {@code features move}. */
    private record Command(Process process, Path logFile) {
        String readOutput() {
            try {
                return Files.readString(logFile);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        void waitForOutput(String text) {
            var _ = Threads.waitUntil(() -> !process.isAlive() || readOutput().contains(text), STEP_TIMEOUT);
            if (!readOutput().contains(text)) {
                throw new IllegalStateException("features move has not printed '%s': %s".formatted(text, readOutput()));
            }
        }

        void killWhenSuspended() {
            waitForOutput("Suspended at");
            var _ = process.destroyForcibly().onExit().join();
            sleepFor(OUTAGE_TIME);
        }
    }

    /** Stops the last move's source, and makes its target the next source. */
    private void startTarget(int shardCount) {
        sourceStopper.run();
        StoreNodes source = target;
        sourceStopper = () -> source.listNodes().forEach(node -> {
            node.process().kill();
            node.disk().eraseData();
        });
        target = new StoreNodes(
                installation,
                "target" + ++storeCount,
                Stream.generate(cluster.network()::addHost)
                        .limit((long) shardCount * StoreNodes.VOTERS_PER_SHARD)
                        .toList(),
                _ -> "");
        target.createStore();
        target.waitUntilHealthy();
        stores = List.of(source, target);
    }

    private String startValkey() {
        Process server = Commands.startProcess(new ProcessBuilder(
                        "valkey-server --bind %s --port %d --protected-mode no --dir /run --appendonly yes --appendfsync always"
                                .formatted(Network.ROUTER_ADDRESS, VALKEY_PORT)
                                .split(" "))
                .redirectErrorStream(true)
                .redirectOutput(installation.directory().resolve("valkey.log").toFile()));
        sourceStopper = server::destroyForcibly;
        return "valkey://%s:%d".formatted(Network.ROUTER_ADDRESS, VALKEY_PORT);
    }
}
