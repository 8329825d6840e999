package io.trimfan.systemtest.storecheck;

import io.trimfan.systemtest.blackbox.Network;
import io.trimfan.systemtest.blackbox.Network.Host;
import io.trimfan.systemtest.blackbox.Threads;
import io.trimfan.systemtest.storecheck.StoreHistory.Severity;
import java.time.Duration;
import java.util.List;

/** Faults after which an address, an ID or a disk belongs to another node than before. */
final class IdentityFaults {
    private static final Duration REFUSAL_TIMEOUT = Duration.ofSeconds(8);

    private IdentityFaults() {}

    /**
     * Promotes the listener in place of a running or dead voter. The removed voter then runs with its former membership,
     * until a new listener takes its address.
     */
    static void replaceVoter(FaultContext context) {
        StoreNode voter = context.drawElement(context.listVotersExcept());
        StoreNode listener = context.getStore().getListener(context.shard());
        boolean isKilled = context.random().nextBoolean();
        String description =
                "%s %s by %s".formatted(isKilled ? "dead" : "running", context.describeNode(voter), listener);
        context.injectFault(Severity.SINGLE, description, () -> {
            if (isKilled) {
                voter.process().kill();
            }
            context.cluster()
                    .access()
                    .runCommand("admin replace-store-voter --old %d --new %d".formatted(voter.id(), listener.id()));
            context.getStore().recordReplacement(voter, listener);
            if (isKilled) {
                voter.process().start();
            }
            Threads.waitUntil(voter.process()::hasExited, REFUSAL_TIMEOUT);
            voter.process().kill();
            voter.disk().eraseData();
            context.getStore().addListener(context.shard(), voter.getHost());
        });
    }

    /** Exchanges the addresses of two running nodes for some seconds. In different shards, each is a single fault. */
    static void exchangeAddresses(FaultContext context) {
        StoreNode first = context.drawNode();
        StoreNode second = context.drawElement(context.getStore().listNodes().stream()
                .filter(node -> !node.equals(first))
                .toList());
        Severity severity = first.shard() == second.shard() ? Severity.SHARD : Severity.SINGLE;
        context.injectFault(severity, context.describeNode(first) + " and " + context.describeNode(second), () -> {
            Network network = context.getNetwork();
            network.assignAddress(first.getHost(), second.getHost().address());
            network.assignAddress(second.getHost(), first.getHost().address());
            context.sleepBetween(4, 7);
            network.assignAddress(first.getHost(), first.getHost().address());
            network.assignAddress(second.getHost(), second.getHost().address());
        });
    }

    /** Starts a node on a copy of another node's disk, and then on its own again. It may exit in between. */
    static void attachWrongDisk(FaultContext context) {
        StoreNode node = context.drawNode();
        StoreNode owner = context.drawElement(context.getStore().listNodes().stream()
                .filter(other -> !other.equals(node))
                .toList());
        context.injectFault(
                Severity.SINGLE, "%s gets the disk of %s".formatted(context.describeNode(node), owner), () -> {
                    node.process().kill();
                    node.disk().saveCopy();
                    node.disk().restoreCopy(owner.disk());
                    node.process().start();
                    Threads.waitUntil(node.process()::hasExited, REFUSAL_TIMEOUT);
                    node.process().kill();
                    node.disk().restoreCopy(node.disk());
                });
    }

    static void startForeignNode(FaultContext context) {
        StoreNode foreign = context.drawElement(context.cluster().foreignStore().listVoters(context.shard()));
        context.injectFault(
                Severity.SINGLE, "in place of " + context.describeNode(findNode(context, foreign.getHost())), () -> {
                    runForeignNodes(context, List.of(foreign));
                    foreign.process().kill();
                });
    }

    /** A working shard of another store takes the initial voters' addresses. One of our nodes returns among it. */
    static void startForeignShard(FaultContext context) {
        List<StoreNode> foreignNodes = context.cluster().foreignStore().listVoters(context.shard());
        StoreNode firstToLeave = context.drawElement(foreignNodes);
        StoreNode firstToReturn = findNode(context, firstToLeave.getHost());
        context.injectFault(Severity.SHARD, firstToReturn + " returns first", () -> {
            runForeignNodes(context, foreignNodes);
            firstToLeave.process().kill();
            firstToReturn.process().start();
            firstToReturn.process().waitForEndpoint("/status");
            context.sleepBetween(3, 5);
            foreignNodes.forEach(node -> node.process().kill());
        });
    }

    private static void runForeignNodes(FaultContext context, List<StoreNode> foreignNodes) {
        for (StoreNode foreign : foreignNodes) {
            findNode(context, foreign.getHost()).process().kill();
            foreign.process().start();
        }
        String path = foreignNodes.size() == StoreNodes.VOTERS_PER_SHARD ? "/health/ready" : "/status";
        foreignNodes.forEach(foreign -> foreign.process().waitForEndpoint(path));
        context.sleepBetween(3, 5);
    }

    private static StoreNode findNode(FaultContext context, Host host) {
        return context.getStore().listNodes().stream()
                .filter(node -> node.getHost().equals(host))
                .findFirst()
                .orElseThrow();
    }
}
