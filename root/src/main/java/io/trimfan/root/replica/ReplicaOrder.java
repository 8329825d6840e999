package io.trimfan.root.replica;

import io.trimfan.core.deployment.LeafEndpoint;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The order in which one root takes a partition's replicas into its subset. Roots with consecutive values of {@code rootOrdinal} load
 * the replicas evenly. See journal/replica-subsets.md.
 */
public record ReplicaOrder(int rootOrdinal, @Nullable String rootZone) {
    /** Without both zones, a leaf counts as local. */
    boolean isRemote(LeafEndpoint endpoint) {
        return rootZone != null && endpoint.zone() != null && !rootZone.equals(endpoint.zone());
    }

    /** The local replicas come first, but the first {@code subsetSize} include a remote one, which takes over when the zone is full or lost. */
    List<LeafEndpoint> sortEndpoints(Collection<LeafEndpoint> endpoints, int subsetSize) {
        List<LeafEndpoint> local = new ArrayList<>();
        List<LeafEndpoint> remote = new ArrayList<>();
        endpoints.stream()
                .sorted(Comparator.comparing(LeafEndpoint::leafId).thenComparing(LeafEndpoint::address))
                .forEach(endpoint -> (isRemote(endpoint) ? remote : local).add(endpoint));
        // The roots of one zone have consecutive ordinals, or every n-th of n zones. Either way these are consecutive.
        int zoneOrdinal = rootOrdinal
                / (1 + (int) remote.stream().map(LeafEndpoint::zone).distinct().count());
        int localCount = Math.min(local.size(), remote.isEmpty() ? subsetSize : subsetSize - 1);
        Collections.rotate(local, -zoneOrdinal * localCount);
        Collections.rotate(remote, -zoneOrdinal * (subsetSize - localCount));
        if (!remote.isEmpty()) {
            local.add(localCount, remote.removeFirst());
        }
        local.addAll(remote);
        return local;
    }
}
