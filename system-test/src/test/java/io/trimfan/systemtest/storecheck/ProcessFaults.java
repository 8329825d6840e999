package io.trimfan.systemtest.storecheck;

import io.trimfan.systemtest.blackbox.NodeProcess;
import io.trimfan.systemtest.blackbox.Threads;
import io.trimfan.systemtest.storecheck.StoreHistory.Severity;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/** Kills, restarts and pauses. */
final class ProcessFaults {
    private static final List<Duration> CLOCK_OFFSETS =
            List.of(Duration.ofSeconds(20), Duration.ofHours(2), Duration.ofDays(30));

    private ProcessFaults() {}

    static void stopNode(FaultContext context, Consumer<NodeProcess> stop, double minSeconds, double maxSeconds) {
        StoreNode node = context.drawNode();
        context.injectFault(Severity.SINGLE, context.describeNode(node), () -> {
            stop.accept(node.process());
            context.statusCheck().expectLostNode(node, context.sleepBetween(minSeconds, maxSeconds));
        });
    }

    static void killMajority(FaultContext context) {
        StoreNode remainingVoter = context.drawElement(context.listVotersExcept());
        context.injectFault(Severity.MAJORITY, "all voters but " + context.describeNode(remainingVoter), () -> {
            context.listVotersExcept(remainingVoter)
                    .forEach(node -> node.process().kill());
            context.statusCheck()
                    .expectNoMajority(context.getStore().listNodes(context.shard()), context.sleepBetween(0, 6));
        });
    }

    /** While one voter is down, another restarts cleanly and must vote. It then restarts with its disk from before, and must not. */
    static void restartBesideLostVoter(FaultContext context) {
        StoreNode lost = context.drawElement(context.listVotersExcept());
        StoreNode restarted = context.drawElement(context.listVotersExcept(lost));
        boolean isKilled = context.random().nextBoolean();
        context.injectFault(Severity.SHARD, "%s is down, %s restarts".formatted(lost, restarted), () -> {
            lost.process().kill();
            context.sleepBetween(4, 5);
            restarted.process().terminate();
            restarted.disk().saveCopy();
            restarted.process().start();
            if (!Threads.waitUntil(() -> restarted.readStatus().path("writable").asBoolean(), Duration.ofSeconds(60))) {
                throw new IllegalStateException(restarted + " is not writable 60 s after a clean restart");
            }
            context.sleepBetween(1, 2);
            if (isKilled) {
                restarted.process().kill();
            } else {
                restarted.process().terminate();
            }
            restarted.disk().restoreCopy(restarted.disk());
            restarted.process().start();
            restarted.process().waitForEndpoint("/status");
            context.sleepBetween(3, 4);
            if (restarted.readStatus().path("voting").asBoolean()) {
                throw new IllegalStateException(restarted + " votes with an old disk while " + lost + " is down");
            }
        });
    }

    /** Kills every replica of the shard. One voter may return with an old disk. */
    static void killShard(FaultContext context) {
        StoreNode voter = context.drawElement(context.listVotersExcept());
        boolean hasOldDisk = context.random().nextBoolean();
        context.injectFault(
                Severity.SHARD, hasOldDisk ? "old disk on " + context.describeNode(voter) : "intact disks", () -> {
                    context.getStore()
                            .listNodes(context.shard())
                            .forEach(node -> node.process().kill());
                    if (hasOldDisk) {
                        voter.disk().restoreCopy(voter.disk());
                    }
                    context.sleepBetween(0, 3);
                });
    }

    static void killStore(FaultContext context) {
        context.injectFault(
                Severity.STORE,
                "and every other shard",
                () -> context.getStore()
                        .listNodes()
                        .forEach(node -> node.process().kill()));
    }

    /** Restarts a voter with a clock that is up to 30 days off, and kills up to five other leaders until that voter leads. */
    static void leadWithWrongClock(FaultContext context) {
        StoreNode voter = context.drawElement(context.listVotersExcept());
        Duration offset =
                context.drawElement(CLOCK_OFFSETS).multipliedBy(context.random().nextBoolean() ? 1 : -1);
        context.injectFault(Severity.SINGLE, "%+d s on %s".formatted(offset.toSeconds(), voter), () -> {
            voter.process().terminate();
            voter.process().startWithClockOffset(offset);
            context.getStore().waitUntilHealthy();
            if (!voter.process().hasClockOffset()) {
                throw new IllegalStateException(
                        "the fault WRONG_CLOCK needs libfaketime; install the package faketime");
            }
            for (int attempt = 0; attempt < 5 && !context.findLeader().equals(voter); attempt++) {
                context.findLeader().process().kill();
                context.getStore().startNodes();
                context.getStore().waitUntilHealthy();
            }
            context.printStep("the wrong clock is on " + context.describeNode(voter));
            context.sleepBetween(5, 8);
            voter.process().terminate();
        });
    }

    /** One pause in four outlasts every cached row. */
    static void pauseRoot(FaultContext context) {
        int minSeconds = context.random().nextInt(4) == 0 ? 31 : 1;
        failRoot(context, root -> {
            root.setPaused(true);
            context.sleepBetween(minSeconds, minSeconds + 3);
            root.setPaused(false);
        });
    }

    /** Starts a root while one store node is silent. */
    static void restartRoot(FaultContext context) {
        StoreNode node = context.drawNode();
        context.history()
                .recordFault("pause of " + context.describeNode(node), Severity.SINGLE, context.shard(), () -> {
                    node.process().setPaused(true);
                    failRoot(context, root -> {
                        root.kill();
                        root.start();
                    });
                    node.process().setPaused(false);
                    context.getStore().waitUntilHealthy();
                });
    }

    private static void failRoot(FaultContext context, Consumer<NodeProcess> action) {
        int index = context.random().nextInt(Workload.ROOTS.size());
        NodeProcess root = context.cluster().roots().get(index);
        context.history().recordFault(context.kind() + ", " + Workload.ROOTS.get(index), Severity.ROOT, index, () -> {
            action.accept(root);
            root.waitForEndpoint("/health/ready");
        });
    }
}
