package io.trimfan.systemtest.storecheck;

import io.trimfan.systemtest.blackbox.NodeProcess;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;

/** The faults that a schedule draws from. Those that take over 30 s have a low weight. */
enum FaultKind {
    KILL_NODE(6),
    RESTART_NODE(4),
    PAUSE_NODE(6),
    LONG_PAUSE(1),
    KILL_MAJORITY(4),
    KILL_SHARD(4),
    KILL_STORE(3),
    PAUSE_ROOT(2),
    RESTART_ROOT(2),
    ISOLATE_NODE(6),
    LONG_ISOLATION(1),
    ISOLATE_FROM_ROOTS(6),
    PARTIAL_PARTITION(6),
    ONE_WAY_PARTITION(8),
    SPLIT_SHARD(4),
    OLD_DISK(6),
    EMPTY_DISK(6),
    DAMAGED_DISK(8),
    DAMAGE_WHILE_RUNNING(6),
    KILL_DURING_COPY(6),
    FULL_DISK(4),
    OLD_DISK_ELECTION(8),
    REPLACE_VOTER(4),
    EXCHANGE_ADDRESSES(4),
    WRONG_DISK(2),
    FOREIGN_NODE(3),
    FOREIGN_SHARD(3),
    RANDOM_STEPS(10),
    INBOUND_CUT(4),
    WRONG_CLOCK(4),
    SLOW_CATCH_UP(3),
    RESTART_BESIDE_LOST_VOTER(4),
    LOSE_ZONE(6);

    private final int weight;

    FaultKind(int weight) {
        this.weight = weight;
    }

    static FaultKind drawKind(List<FaultKind> kinds, RandomGenerator random) {
        List<FaultKind> weighted = kinds.stream()
                .flatMap(kind -> Collections.nCopies(kind.weight, kind).stream())
                .toList();
        return weighted.get(random.nextInt(weighted.size()));
    }

    void injectFault(FaultContext context) {
        switch (this) {
            case KILL_NODE -> ProcessFaults.stopNode(context, NodeProcess::kill, 0, 6);
            case RESTART_NODE -> ProcessFaults.stopNode(context, NodeProcess::terminate, 0, 1);
            case PAUSE_NODE -> ProcessFaults.stopNode(context, process -> process.setPaused(true), 0.3, 7);
            case LONG_PAUSE -> ProcessFaults.stopNode(context, process -> process.setPaused(true), 62, 66);
            case KILL_MAJORITY -> ProcessFaults.killMajority(context);
            case KILL_SHARD -> ProcessFaults.killShard(context);
            case KILL_STORE -> ProcessFaults.killStore(context);
            case PAUSE_ROOT -> ProcessFaults.pauseRoot(context);
            case RESTART_ROOT -> ProcessFaults.restartRoot(context);
            case ISOLATE_NODE ->
                NetworkFaults.isolateNode(context, context.random().nextBoolean(), 0.5, 7);
            case LONG_ISOLATION -> NetworkFaults.isolateNode(context, true, 34, 38);
            case ISOLATE_FROM_ROOTS -> NetworkFaults.isolateLeaderFromRoots(context);
            case PARTIAL_PARTITION -> NetworkFaults.disconnectPair(context);
            case ONE_WAY_PARTITION -> NetworkFaults.dropOneDirection(context);
            case SPLIT_SHARD -> NetworkFaults.splitShard(context);
            case OLD_DISK -> DiskFaults.restoreOldDisk(context);
            case EMPTY_DISK -> DiskFaults.eraseDisk(context);
            case DAMAGED_DISK -> DiskFaults.damageDisk(context);
            case DAMAGE_WHILE_RUNNING -> DiskFaults.damageRunningNode(context);
            case KILL_DURING_COPY -> DiskFaults.interruptCopy(context);
            case FULL_DISK -> DiskFaults.fillDisk(context);
            case OLD_DISK_ELECTION -> DiskFaults.forceElectionWithOldDisk(context);
            case REPLACE_VOTER -> IdentityFaults.replaceVoter(context);
            case EXCHANGE_ADDRESSES -> IdentityFaults.exchangeAddresses(context);
            case WRONG_DISK -> IdentityFaults.attachWrongDisk(context);
            case FOREIGN_NODE -> IdentityFaults.startForeignNode(context);
            case FOREIGN_SHARD -> IdentityFaults.startForeignShard(context);
            case RANDOM_STEPS -> RandomSteps.runSteps(context);
            case INBOUND_CUT -> NetworkFaults.dropInboundConnections(context);
            case SLOW_CATCH_UP -> DiskFaults.catchUpSlowly(context);
            case RESTART_BESIDE_LOST_VOTER -> ProcessFaults.restartBesideLostVoter(context);
            case LOSE_ZONE -> NetworkFaults.loseZone(context);
            case WRONG_CLOCK -> ProcessFaults.leadWithWrongClock(context);
        }
    }
}
