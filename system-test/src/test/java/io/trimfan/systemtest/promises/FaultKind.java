package io.trimfan.systemtest.promises;

import static io.trimfan.systemtest.blackbox.Threads.runForEach;
import static io.trimfan.systemtest.blackbox.Threads.sleepFor;
import static io.trimfan.systemtest.promises.FaultContext.LONG_OUTAGE;

import io.trimfan.systemtest.blackbox.NodeProcess;
import io.trimfan.systemtest.blackbox.Threads;
import io.trimfan.systemtest.promises.ZonedCluster.Role;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** The fault of one schedule. Its seed chooses the targets, the duration and the {@link FaultAction}. */
enum FaultKind {
    ACTIVE_PUBLISHER,
    ALL_PUBLISHERS,
    /** The active publisher, or all of them, cannot reach the store. */
    PUBLISHER_WITHOUT_STORE,
    /** The active publisher cannot reach the others, so two are active. */
    PUBLISHER_SPLIT,
    LEAF,
    /** Every replica of one partition. */
    PARTITION,
    /** One leaf, or all of them, gets no batches. */
    LEAF_WITHOUT_STREAM,
    ROOT,
    /** A root gets no index, and in half of the schedules cannot reach the store either. */
    ROOT_WITHOUT_STREAM,
    STORE_LEADER,
    STORE,
    REGISTRY_LEADER,
    ZONE,
    /** Two to four of the faults above, which overlap. */
    COMBINATION,
    /** The whole registry or its leader fails while a rollback is being saved. */
    REGISTRY_IN_ROLLBACK,
    /** All leaves, or all roots, or most of both, lack the registry during a rollback. */
    ROLLBACK_WITHOUT_REGISTRY,
    /** A partition is left with one replica until the pool has replaced the other. */
    REPLACEMENT,
    /** The moving leaf, the controller, or the other replicas of the leaf's old partition fail during a move. */
    FAULT_IN_MOVE,
    CANARY_IN_MOVE,
    /** A leaf or the active publisher fails while all candidates are rewritten again and again. */
    FAULT_IN_BACKFILL,
    /** All publishers are killed, in half of the schedules with all roots. A publisher or a root fails as they start. */
    FAULT_IN_PUBLISHER_START,
    EVERYTHING,
    OVERLOAD,
    /** No fault. The byte bound is measured afterwards. */
    STEADY_STATE;

    private static final List<FaultKind> COMBINED_KINDS = List.copyOf(EnumSet.range(ACTIVE_PUBLISHER, ZONE));
    private static final Duration MAX_COMBINATION_DELAY = Duration.ofSeconds(8);
    private static final Duration MAX_START_FAULT_DELAY = Duration.ofSeconds(4);

    /** Supersedes more rows than the 65,536 that a publisher keeps, so that it reuses ordinals early. */
    private static final int BACKFILL_PASS_COUNT = 30;

    /** Whether random rollouts run meanwhile. The other faults make their own, or need none. */
    boolean hasRollouts() {
        return COMBINED_KINDS.contains(this)
                || EnumSet.of(COMBINATION, FAULT_IN_BACKFILL, FAULT_IN_PUBLISHER_START, EVERYTHING, OVERLOAD)
                        .contains(this);
    }

    void injectFault(FaultContext context) {
        ZonedCluster cluster = context.cluster();
        List<NodeProcess> publishers = cluster.listNodes(Role.PUBLISHER);
        List<NodeProcess> activePublishers = cluster.findNodes(Role.PUBLISHER, "trimfan_publisher_active");
        boolean isWide = context.random().nextBoolean();
        switch (this) {
            case ACTIVE_PUBLISHER -> context.failNodes(activePublishers);
            case ALL_PUBLISHERS -> context.failNodes(publishers, isWide ? LONG_OUTAGE : context.drawDuration());
            case PUBLISHER_WITHOUT_STORE ->
                context.cutLinks(isWide ? publishers : activePublishers, cluster.listNodes(Role.STORE), LONG_OUTAGE);
            case PUBLISHER_SPLIT -> context.cutLinks(activePublishers, publishers, context.drawDuration());
            case LEAF -> context.failNodes(context.drawNode(Role.LEAF));
            case PARTITION ->
                context.failNodes(PoolFaults.listReplicas(context, context.drawElement(Request.PARTITIONS)));
            case LEAF_WITHOUT_STREAM ->
                context.cutLinks(
                        isWide ? cluster.listNodes(Role.LEAF) : context.drawNode(Role.LEAF),
                        cluster.listNodes(Role.PUBLISHER, Role.LEAF),
                        LONG_OUTAGE);
            case ROOT -> context.failNodes(context.drawNode(Role.ROOT));
            case ROOT_WITHOUT_STREAM -> cutRootFromStream(context, isWide);
            case STORE_LEADER -> context.failNodes(cluster.findNodes(Role.STORE, "trimfan_store_leader"));
            case STORE -> context.failNodes(cluster.listNodes(Role.STORE));
            case REGISTRY_LEADER -> context.failNodes(cluster.findNodes(Role.REGISTRY, "trimfan_registry_leader"));
            case ZONE -> {
                String zone = context.drawElement(ZonedCluster.ZONES);
                context.failNodes(cluster.listNodes(Role.values()).stream()
                        .filter(node -> node.getZone().equals(zone))
                        .toList());
            }
            case COMBINATION -> combineFaults(context);
            case REGISTRY_IN_ROLLBACK -> RollbackFaults.failRegistry(context, isWide);
            case ROLLBACK_WITHOUT_REGISTRY -> RollbackFaults.cutNodesFromRegistry(context);
            case REPLACEMENT -> PoolFaults.forceReplacement(context, _ -> {});
            case FAULT_IN_MOVE -> PoolFaults.failNodesInMove(context);
            case CANARY_IN_MOVE -> PoolFaults.startCanariesInMove(context);
            case FAULT_IN_BACKFILL ->
                failNodesInBackfill(context, isWide ? activePublishers : context.drawNode(Role.LEAF));
            case FAULT_IN_PUBLISHER_START -> failNodesInPublisherStart(context, isWide);
            case EVERYTHING ->
                context.failNodes(
                        cluster.listNodes(Role.values()),
                        context.drawElement(List.of(FaultAction.KILL, FaultAction.POWER_LOSS, FaultAction.STOP)),
                        () -> {});
            case OVERLOAD -> OverloadFault.overloadRoot(context);
            case STEADY_STATE -> sleepFor(LONG_OUTAGE);
        }
    }

    private static void cutRootFromStream(FaultContext context, boolean isStoreCut) {
        ZonedCluster cluster = context.cluster();
        List<NodeProcess> root = List.of(cluster.listNodes(Role.ROOT).getFirst());
        if (isStoreCut) {
            context.getHistory()
                    .recordOutage(
                            List.of(History.getStoreLink(root.getFirst().toString())),
                            () -> context.cutLinks(root, cluster.listNodes(Role.PUBLISHER, Role.STORE), LONG_OUTAGE));
        } else {
            context.cutLinks(root, cluster.listNodes(Role.PUBLISHER), LONG_OUTAGE);
        }
    }

    private static void failNodesInBackfill(FaultContext context, List<NodeProcess> nodes) {
        CompletableFuture<Void> backfill = CompletableFuture.runAsync(
                () -> {
                    for (int pass = 0; pass < BACKFILL_PASS_COUNT; pass++) {
                        context.load()
                                .writer()
                                .backfillCandidates(pass % 2 == 0 ? "content" : Feature.COLD_START_GROUP, 90);
                    }
                },
                Thread::startVirtualThread);
        sleepFor(History.RECOVERY_TIME);
        context.failNodes(nodes);
        backfill.join();
    }

    private static void failNodesInPublisherStart(FaultContext context, boolean hasRoots) {
        ZonedCluster cluster = context.cluster();
        List<NodeProcess> nodes =
                hasRoots ? cluster.listNodes(Role.PUBLISHER, Role.ROOT) : cluster.listNodes(Role.PUBLISHER);
        context.failNodes(nodes, FaultAction.KILL, () -> {
            sleepFor(context.drawDuration());
            nodes.forEach(NodeProcess::start);
            Threads.waitUntil(
                    () -> cluster.listNodes(Role.PUBLISHER).stream()
                            .anyMatch(node -> node.sendGet("/health/live").isSuccessful()),
                    LONG_OUTAGE);
            sleepFor(Duration.ofMillis(context.random().nextLong(MAX_START_FAULT_DELAY.toMillis())));
            List<NodeProcess> target =
                    context.drawNode(context.drawElement(List.of(Role.PUBLISHER, Role.PUBLISHER, Role.ROOT)));
            if (nodes.containsAll(target)) {
                // The outer fault controls this node, records its outage and starts it again.
                FaultAction action = context.drawElement(context.actions());
                History.printEvent("%s %s".formatted(action, target));
                action.failNodes(cluster, target, () -> sleepFor(context.drawDuration()));
            } else {
                context.failNodes(target);
            }
        });
    }

    private static void combineFaults(FaultContext context) {
        runForEach(
                Stream.generate(context::split)
                        .limit(context.random().nextInt(2, 5))
                        .toList(),
                ownContext -> {
                    sleepFor(Duration.ofMillis(ownContext.random().nextLong(MAX_COMBINATION_DELAY.toMillis())));
                    ownContext.drawElement(COMBINED_KINDS).injectFault(ownContext);
                });
    }
}
