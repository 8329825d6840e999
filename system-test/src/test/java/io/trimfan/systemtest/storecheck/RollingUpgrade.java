package io.trimfan.systemtest.storecheck;

import static io.trimfan.systemtest.blackbox.Threads.sleepFor;

import io.trimfan.systemtest.blackbox.NodeProcess;
import io.trimfan.systemtest.storecheck.StoreHistory.Severity;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;

/** The steps of "Upgrade a cluster" in docs/operations.md, which move {@code cluster} to {@code executable} under load. */
record RollingUpgrade(
        IsolatedCluster cluster,
        StoreHistory history,
        StatusCheck statusCheck,
        Path executable,
        SplittableRandom random) {
    /** How long the cluster runs under load after each node's upgrade. */
    private static final Duration STEP_INTERVAL = Duration.ofSeconds(3);

    void runStages(CheckRun run) {
        runStage(run, "backup", this::createBackup);
        runStage(run, "upgrade-of-store", this::upgradeStore);
        runStage(run, "upgrade-of-leaves", () -> cluster.leaves().forEach(this::upgradeRedundantNode));
        runStage(run, "upgrade-of-roots", this::upgradeRoots);
        runStage(run, "upgrade-of-registry", () -> cluster.registryMembers().forEach(this::upgradeRedundantNode));
        run.setEarlierRuleAllowed(false);
        runStage(run, "upgraded-commands", this::runUpgradedCommands);
        runStage(run, "replay-of-log", () -> ProcessFaults.killStore(createContext(FaultKind.KILL_STORE, 0)));
    }

    private static void runStage(CheckRun run, String name, Runnable steps) {
        if (run.canContinue()) {
            run.runSchedule(name, steps);
        }
    }

    private void createBackup() {
        cluster.access().runCommand("features backup", getBackupDirectory());
    }

    /** A shard's listener precedes its voters, whose order the seed chooses. */
    private void upgradeStore() {
        for (int shard = 0; shard < history.shardCount(); shard++) {
            List<StoreNode> nodes = new ArrayList<>(cluster.store().listVoters(shard));
            Collections.shuffle(nodes, random);
            nodes.addFirst(cluster.store().getListener(shard));
            nodes.forEach(this::upgradeStoreNode);
        }
    }

    private void upgradeStoreNode(StoreNode node) {
        FaultContext context = createContext(FaultKind.RESTART_NODE, node.shard());
        context.injectFault(Severity.SINGLE, "upgrade of " + context.describeNode(node), () -> {
            node.process().terminate();
            if (node.disk().hasSnapshot()) {
                throw new IllegalStateException(node + " has a snapshot, so it would not replay the whole earlier log");
            }
            node.process().setExecutable(executable);
        });
        sleepFor(STEP_INTERVAL);
    }

    private void upgradeRedundantNode(NodeProcess node) {
        history.recordFault("upgrade of " + node, Severity.SINGLE, 0, () -> restartUpgraded(node));
        sleepFor(STEP_INTERVAL);
    }

    private void upgradeRoots() {
        for (int index = 0; index < Workload.ROOTS.size(); index++) {
            NodeProcess root = cluster.roots().get(index);
            history.recordFault("upgrade of " + root, Severity.ROOT, index, () -> restartUpgraded(root));
            sleepFor(STEP_INTERVAL);
        }
        upgradeRedundantNode(cluster.roots().getLast());
    }

    private void restartUpgraded(NodeProcess node) {
        node.terminate();
        node.setExecutable(executable);
        node.start();
        node.waitForEndpoint("/health/ready");
    }

    /** Reads and changes the earlier release's registry records, and restores its backup. */
    private void runUpgradedCommands() {
        ClusterAccess access = cluster.access().withExecutable(executable);
        String model = Group.CONTENT.getName();
        access.runCommand(
                "model publish %s --version 2".formatted(model),
                access.writeJsonFile(model + ".json", Group.CONTENT.createModel()));
        access.runCommand("rollout start %s --version 2 --percent 50 --force".formatted(model));
        access.runCommand("rollout promote %s --force".formatted(model));
        access.runCommand(
                "features restore --feature-store sqlite:"
                        + access.outputDirectory().resolve("restored.sqlite"),
                getBackupDirectory());
    }

    private Path getBackupDirectory() {
        return cluster.access().outputDirectory().resolve("backup");
    }

    private FaultContext createContext(FaultKind kind, int shard) {
        return new FaultContext(kind, cluster, history, statusCheck, random, shard);
    }
}
