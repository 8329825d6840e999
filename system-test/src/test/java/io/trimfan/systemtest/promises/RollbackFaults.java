package io.trimfan.systemtest.promises;

import static io.trimfan.systemtest.blackbox.Threads.sleepFor;
import static io.trimfan.systemtest.promises.FaultContext.LONG_OUTAGE;

import io.trimfan.systemtest.blackbox.NodeProcess;
import io.trimfan.systemtest.promises.ZonedCluster.Role;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Faults between the registry and the other nodes during a rollback. */
final class RollbackFaults {
    private RollbackFaults() {}

    /** Fails the registry at a random time of the command, so the rollback may be lost, saved, or already known. */
    static void failRegistry(FaultContext context, boolean isWhole) {
        ZonedCluster cluster = context.cluster();
        String model = context.drawElement(Request.MODELS);
        context.rollouts().startCanary(model, context.random());
        long startNanos = System.nanoTime();
        cluster.runCommand("rollout history " + model);
        long commandNanos = System.nanoTime() - startNanos;
        List<NodeProcess> members = isWhole
                ? cluster.listNodes(Role.REGISTRY)
                : cluster.findNodes(Role.REGISTRY, "trimfan_registry_leader");
        CompletableFuture<Void> rollback =
                CompletableFuture.runAsync(() -> context.rollouts().endCanary(model), Thread::startVirtualThread);
        sleepFor(Duration.ofNanos((long) (commandNanos * context.random().nextDouble(0.7, 1.4))));
        context.failNodes(members, LONG_OUTAGE);
        rollback.join();
    }

    /** Leaves some node with the registry, from which the others must hear of the rollback within 30 s. */
    static void cutNodesFromRegistry(FaultContext context) {
        ZonedCluster cluster = context.cluster();
        List<NodeProcess> leavesAndRoots = cluster.listNodes(Role.LEAF, Role.ROOT);
        List<NodeProcess> nodes = context.drawElement(List.of(
                cluster.listNodes(Role.LEAF),
                cluster.listNodes(Role.ROOT),
                leavesAndRoots.subList(0, leavesAndRoots.size() - 1)));
        // Roots would otherwise hide a leaf that misses the rollback, by using its partition's other replica.
        Request.MODELS.forEach(context.rollouts()::endCanary);
        context.rollouts().startWideCanaries();
        context.cutLinks(nodes, cluster.listNodes(Role.REGISTRY), () -> {
            Request.MODELS.forEach(context.rollouts()::endCanary);
            sleepFor(LONG_OUTAGE);
        });
    }
}
