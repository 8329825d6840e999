package io.trimfan.systemtest.storecheck;

import io.trimfan.systemtest.blackbox.Threads;
import io.trimfan.systemtest.storecheck.Disk.Damage;
import io.trimfan.systemtest.storecheck.StoreHistory.Severity;
import java.time.Duration;
import java.util.List;

/** Old, empty, damaged and full disks, on one node at a time. */
final class DiskFaults {
    private static final int SLOW_LINK_KILOBITS_PER_SECOND = 8000;

    private DiskFaults() {}

    /** The disk is from a moment ago, or from any earlier time of the run. */
    static void restoreOldDisk(FaultContext context) {
        StoreNode node = context.drawNode();
        context.injectFault(Severity.SINGLE, context.describeNode(node), () -> {
            if (context.random().nextBoolean()) {
                node.copyDisk();
                context.sleepBetween(0.3, 2);
            }
            node.process().kill();
            node.disk().restoreCopy(node.disk());
        });
    }

    static void eraseDisk(FaultContext context) {
        StoreNode node = context.drawNode();
        context.injectFault(Severity.SINGLE, context.describeNode(node), () -> {
            node.process().kill();
            node.disk().eraseData();
        });
    }

    /** A follower or listener with an empty disk must need at most one snapshot, although the leader takes several meanwhile. */
    static void catchUpSlowly(FaultContext context) {
        StoreNode leader = context.findLeader();
        StoreNode node = context.drawElement(context.getStore().listNodes(context.shard()).stream()
                .filter(other -> !other.equals(leader))
                .toList());
        long term = leader.readStatus().path("term").asLong();
        context.injectFault(Severity.SINGLE, context.describeNode(node), () -> {
            node.process().kill();
            node.disk().eraseData();
            context.getNetwork().runWithLimitedLink(node.getHost(), SLOW_LINK_KILOBITS_PER_SECOND, () -> {
                node.process().start();
                node.process().waitForEndpoint("/status");
                context.sleepBetween(10, 15);
            });
        });
        double snapshotCount = node.readMetric("trimfan_store_snapshots_installed_total");
        context.printStep("%s installed %.0f snapshots".formatted(node, snapshotCount));
        if (snapshotCount > 1 && leader.readStatus().path("term").asLong() == term) {
            throw new IllegalStateException(
                    "%s installed %.0f snapshots in term %d, expected at most 1".formatted(node, snapshotCount, term));
        }
    }

    static void damageDisk(FaultContext context) {
        StoreNode node = context.drawNode();
        context.injectFault(Severity.SINGLE, context.describeNode(node), () -> {
            node.process().kill();
            damageFiles(context, node);
        });
    }

    /** Ends with a restart, which verifies every file, so that no damage is left to coincide with a later fault. */
    static void damageRunningNode(FaultContext context) {
        StoreNode node = context.drawNode();
        context.injectFault(Severity.SINGLE, context.describeNode(node), () -> {
            // The pause keeps the node from deleting the chosen file.
            node.process().setPaused(true);
            context.sleepBetween(0.05, 0.1);
            damageFiles(context, node);
            node.process().setPaused(false);
            context.sleepBetween(5, 9);
            node.process().kill();
        });
    }

    private static void damageFiles(FaultContext context, StoreNode node) {
        for (int remaining = context.random().nextInt(1, 4); remaining > 0; remaining--) {
            Damage damage = context.drawElement(List.of(Damage.values()));
            context.printStep("%s of %s on %s"
                    .formatted(
                            damage,
                            node.disk().damageFile(damage, context.random().split()),
                            node));
        }
    }

    /** Kills a node with an empty disk around the time that it receives the leader's snapshot or log, twice. */
    static void interruptCopy(FaultContext context) {
        StoreNode node = context.drawNode();
        context.injectFault(Severity.SINGLE, context.describeNode(node), () -> {
            node.process().kill();
            node.disk().eraseData();
            for (int round = 0; round < 2; round++) {
                node.process().start();
                Threads.waitUntil(() -> node.readStatus().path("leader_id").isInt(), Duration.ofSeconds(60));
                context.sleepBetween(0, 0.3);
                node.process().kill();
            }
        });
    }

    /** Keeps a running node's disk full, also of the space that the node frees. */
    static void fillDisk(FaultContext context) {
        StoreNode node = context.drawNode();
        context.injectFault(Severity.SINGLE, context.describeNode(node), () -> {
            for (int round = 0; round < 40; round++) {
                node.disk().fillFreeSpace();
                context.sleepBetween(0.1, 0.3);
            }
            node.disk().releaseFreeSpace();
        });
    }

    /**
     * Leaves acknowledged writes only on a dead leader: one follower missed them, and the other loses them with its disk.
     * Without the vote guard, those two elect a leader.
     */
    static void forceElectionWithOldDisk(FaultContext context) {
        StoreNode leader = context.findLeader();
        StoreNode lagging = context.drawElement(context.listVotersExcept(leader));
        StoreNode restored = context.listVotersExcept(leader, lagging).getFirst();
        boolean isEmpty = context.random().nextInt(3) == 0;
        String description = "%s lags, %s disk on %s, leader %s dies"
                .formatted(lagging, isEmpty ? "empty" : "old", restored, leader);
        context.injectFault(Severity.SHARD, description, () -> {
            restored.copyDisk();
            context.getNetwork().disconnectHost(lagging.getHost(), context.listPeerHosts(lagging));
            context.sleepBetween(1, 3);
            restored.process().kill();
            leader.process().kill();
            if (isEmpty) {
                restored.disk().eraseData();
            } else {
                restored.disk().restoreCopy(restored.disk());
            }
            // The dead leader's kernel would still retransmit the entries that the lagging voter missed.
            context.getNetwork().healPartitions();
            context.getNetwork().disconnectHost(leader.getHost(), List.of(lagging.getHost()));
            restored.process().start();
            restored.process().waitForEndpoint("/status");
            context.sleepBetween(5, 7);
        });
    }
}
