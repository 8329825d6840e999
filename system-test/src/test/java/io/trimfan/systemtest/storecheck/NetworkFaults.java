package io.trimfan.systemtest.storecheck;

import io.trimfan.systemtest.blackbox.Network.Host;
import io.trimfan.systemtest.storecheck.StoreHistory.Severity;
import java.util.List;

/** Partitions. */
final class NetworkFaults {
    private NetworkFaults() {}

    /** A node that still {@code reachesRoots} can serve them stale rows. */
    static void isolateNode(FaultContext context, boolean reachesRoots, double minSeconds, double maxSeconds) {
        StoreNode node = context.drawNode();
        List<Host> hosts = reachesRoots ? context.listPeerHosts(node) : context.listPeerAndRootHosts(node);
        context.injectFault(
                Severity.SINGLE, context.describeNode(node) + (reachesRoots ? " from peers" : " from all"), () -> {
                    context.getNetwork().disconnectHost(node.getHost(), hosts);
                    context.statusCheck().expectLostNode(node, context.sleepBetween(minSeconds, maxSeconds));
                });
    }

    /** Kills or cuts off the store nodes of one zone, in every shard at once. The roots that prefer them keep running. */
    static void loseZone(FaultContext context) {
        StoreNode target = context.drawNode();
        String zone = target.process().getZone();
        List<StoreNode> lostNodes = context.getStore().listNodes().stream()
                .filter(node -> node.process().getZone().equals(zone))
                .toList();
        boolean isKilled = context.random().nextBoolean();
        context.injectFault(
                Severity.SINGLE, "%s %s: %s".formatted(isKilled ? "dead" : "isolated", zone, lostNodes), () -> {
                    for (StoreNode node : lostNodes) {
                        if (isKilled) {
                            node.process().kill();
                        } else {
                            context.getNetwork().disconnectHost(node.getHost(), context.listPeerAndRootHosts(node));
                        }
                    }
                    context.statusCheck().expectLostNode(target, context.sleepBetween(4, 8));
                });
    }

    static void isolateLeaderFromRoots(FaultContext context) {
        StoreNode leader = context.findLeader();
        context.injectFault(Severity.SINGLE, context.describeNode(leader), () -> {
            context.getNetwork().disconnectHost(leader.getHost(), context.listRootHosts());
            context.sleepBetween(4, 7);
        });
    }

    static void disconnectPair(FaultContext context) {
        StoreNode node = context.drawNode();
        StoreNode peer = context.drawElement(context.listVotersExcept(node));
        context.injectFault(Severity.SINGLE, context.describeNode(node) + " from " + context.describeNode(peer), () -> {
            context.getNetwork().disconnectHost(node.getHost(), List.of(peer.getHost()));
            context.sleepBetween(4, 7);
        });
    }

    /** Drops one direction of a node's packets, or the connections between peers that are opened in one direction. */
    static void dropOneDirection(FaultContext context) {
        StoreNode node = context.drawNode();
        boolean isOutbound = context.random().nextBoolean();
        boolean dropsAllPackets = context.random().nextBoolean();
        String description = "%s %s %s"
                .formatted(
                        dropsAllPackets ? "packets" : "peer connections",
                        isOutbound ? "from" : "to",
                        context.describeNode(node));
        context.injectFault(Severity.SINGLE, description, () -> {
            for (Host other : context.listPeerAndRootHosts(node)) {
                Host source = isOutbound ? node.getHost() : other;
                Host destination = isOutbound ? other : node.getHost();
                if (dropsAllPackets) {
                    context.getNetwork().dropPackets(source, destination);
                } else {
                    context.getNetwork().dropConnections(source, destination, StoreNode.PEER_PORT);
                }
            }
            context.sleepBetween(4, 7);
        });
    }

    /** Neither peers nor roots can connect to a node, whose own connections still work. */
    static void dropInboundConnections(FaultContext context) {
        StoreNode node = context.drawNode();
        context.injectFault(Severity.SINGLE, context.describeNode(node), () -> {
            for (Host other : context.listPeerAndRootHosts(node)) {
                context.getNetwork().dropConnections(other, node.getHost(), StoreNode.PEER_PORT);
                context.getNetwork().dropConnections(other, node.getHost(), StoreNode.CLIENT_PORT);
            }
            context.sleepBetween(6, 10);
        });
    }

    /** Cuts every voter off from its peers. The roots still reach them all. */
    static void splitShard(FaultContext context) {
        context.injectFault(Severity.MAJORITY, "every voter", () -> {
            for (StoreNode voter : context.listVotersExcept()) {
                context.getNetwork().disconnectHost(voter.getHost(), context.listPeerHosts(voter));
            }
            context.statusCheck()
                    .expectNoMajority(context.getStore().listNodes(context.shard()), context.sleepBetween(2, 7));
        });
    }
}
