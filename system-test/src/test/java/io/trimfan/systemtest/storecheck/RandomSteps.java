package io.trimfan.systemtest.storecheck;

import io.trimfan.systemtest.storecheck.StoreHistory.Severity;
import java.util.List;

/** Overlapping faults on one shard, for the combinations that no other kind names. Only one node ever loses data. */
final class RandomSteps {
    private static final int STEP_COUNT = 10;

    private enum Step {
        KILL,
        PAUSE,
        ISOLATE,
        DROP_CONNECTIONS,
        COPY_DISK,
        RESTORE_DISK,
        START_ALL,
        HEAL_ALL
    }

    private RandomSteps() {}

    static void runSteps(FaultContext context) {
        StoreNode unreliable = context.drawElement(context.listVotersExcept());
        context.injectFault(Severity.SHARD, "old disks on " + unreliable, () -> {
            for (int index = 0; index < STEP_COUNT; index++) {
                Step step = context.drawElement(List.of(Step.values()));
                StoreNode node = step == Step.COPY_DISK || step == Step.RESTORE_DISK
                        ? unreliable
                        : context.drawElement(context.getStore().listNodes(context.shard()));
                context.printStep(step == Step.START_ALL || step == Step.HEAL_ALL ? step.name() : step + " " + node);
                runStep(context, step, node);
                context.sleepBetween(0, 2);
            }
        });
    }

    private static void runStep(FaultContext context, Step step, StoreNode node) {
        switch (step) {
            case KILL -> node.process().kill();
            case PAUSE -> node.process().setPaused(true);
            case ISOLATE -> context.getNetwork().disconnectHost(node.getHost(), context.listPeerHosts(node));
            case DROP_CONNECTIONS -> {
                StoreNode peer = context.drawElement(context.listVotersExcept(node));
                context.getNetwork().dropConnections(node.getHost(), peer.getHost(), StoreNode.PEER_PORT);
            }
            case COPY_DISK -> node.copyDisk();
            case RESTORE_DISK -> {
                node.process().kill();
                node.disk().restoreCopy(node.disk());
                node.process().start();
            }
            case START_ALL -> context.getStore().startNodes();
            case HEAL_ALL -> context.getNetwork().healPartitions();
        }
    }
}
