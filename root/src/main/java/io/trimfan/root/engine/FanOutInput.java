package io.trimfan.root.engine;

import io.trimfan.resident.index.ResidentRows;
import io.trimfan.root.fetch.RequiredGroups;
import java.util.Map;
import java.util.Set;

/**
 * What every frame of a fan-out has in common.
 *
 * @param groups the groups that the snapshot's rows were checked for
 * @param plannedLeafIds by partition, the replicas that {@link ResidencyPlan} has chosen
 * @param resident the snapshot's candidates that the leaves hold
 * @param unfetched those of {@code resident} that were not fetched. Any other lacks its values only if their fetch has failed.
 * @param includesPaused whether {@link PausedLeafShare} has selected the request
 * @param routedPartitions the partitions that got a frame of this request, also from an earlier fan-out
 */
record FanOutInput(
        long requestId,
        RequiredGroups groups,
        long fetchNanos,
        long timeoutNanos,
        long responseDueNanos,
        Map<String, String> plannedLeafIds,
        ResidentRows resident,
        ResidentRows unfetched,
        boolean includesPaused,
        Set<String> routedPartitions) {
    /** The share of the timeout that must be left for a request to start again with a new snapshot. */
    static final int RESTART_DIVISOR = 4;

    boolean hasFetchedValues() {
        return unfetched.getResidentCount() == 0;
    }
}
