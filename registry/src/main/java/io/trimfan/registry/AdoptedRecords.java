package io.trimfan.registry;

import com.google.common.collect.Maps;
import io.trimfan.core.deployment.Canary;
import io.trimfan.core.deployment.ClusterState;
import io.trimfan.core.deployment.Deployment;
import io.trimfan.core.deployment.Topology;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** The records that a leaf follows, which it may have got from a root before the registry. {@code digests} is by version. */
record AdoptedRecords(Topology topology, @Nullable Deployment deployment, Map<String, String> digests) {
    /** Returns the epoch of a record here that {@code state} neither has nor supersedes. */
    OptionalLong findUnknownEpoch(ClusterState state) {
        if (topology.revision().isAfter(state.topology().revision())
                || (topology.revision().equals(state.topology().revision())
                        && !topology.modelByPartition().equals(state.topology().modelByPartition()))) {
            return OptionalLong.of(topology.revision().epoch());
        }
        Deployment stored = deployment == null ? null : state.deployments().get(deployment.model());
        if (deployment == null || stored == null || stored.revision().isAfter(deployment.revision())) {
            return OptionalLong.empty();
        }
        // A root of an earlier release passes on only some of a record's fields.
        boolean isSameChange = stored.revision().equals(deployment.revision())
                && stored.stableVersion().equals(deployment.stableVersion())
                && Maps.difference(digests, state.getDigests(deployment.model()))
                        .entriesDiffering()
                        .isEmpty()
                && (findCanaryVersion(stored).equals(findCanaryVersion(deployment))
                        || lacksUserCanary(deployment, stored));
        return isSameChange
                ? OptionalLong.empty()
                : OptionalLong.of(deployment.revision().epoch());
    }

    /** Record version 1 has no canary in place of one by user. */
    private static boolean lacksUserCanary(Deployment adopted, Deployment stored) {
        return adopted.canary() == null && stored.findUserCanaryVersion() != null;
    }

    private static Optional<String> findCanaryVersion(Deployment deployment) {
        return Optional.ofNullable(deployment.canary()).map(Canary::version);
    }
}
