package io.trimfan.root.status;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import io.trimfan.core.deployment.LeafEndpoint;
import io.trimfan.root.status.ClusterReport.Departure;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;

/** Remembers the leaves that have left the registry, which an orderly shutdown erases them from. Not thread-safe. */
final class LeafDepartures {
    /** A partition that keeps several leaves may have been made smaller on purpose. */
    static final Duration RETENTION = Duration.ofMinutes(10);

    private final List<Departure> departures = new ArrayList<>();
    private Map<String, LeafEndpoint> previousLeaves = Map.of();

    /** Returns the departures, oldest first. A leaf that changes its partition has not left. */
    List<Departure> updateLeaves(List<LeafEndpoint> endpoints, Collection<String> partitions, Instant now) {
        Map<String, LeafEndpoint> leaves = Maps.uniqueIndex(endpoints, LeafEndpoint::leafId);
        for (LeafEndpoint leaf : previousLeaves.values()) {
            if (!leaves.containsKey(leaf.leafId())) {
                departures.add(new Departure(leaf.leafId(), leaf.partition(), now));
            }
        }
        Multiset<String> leafCounts = HashMultiset.create();
        for (LeafEndpoint leaf : endpoints) {
            leafCounts.add(leaf.partition());
            LeafEndpoint previous = previousLeaves.get(leaf.leafId());
            if (previous == null || !previous.partition().equals(leaf.partition())) {
                removeReplacedDeparture(leaf);
            }
        }
        previousLeaves = leaves;
        departures.removeIf(departure -> !partitions.contains(departure.partition())
                || (leafCounts.count(departure.partition()) > 1
                        && now.isAfter(departure.time().plus(RETENTION))));
        return List.copyOf(departures);
    }

    private void removeReplacedDeparture(LeafEndpoint leaf) {
        if (!departures.removeIf(departure -> departure.leafId().equals(leaf.leafId()))) {
            departures.stream()
                    .filter(departure -> departure.partition().equals(leaf.partition()))
                    .findFirst()
                    .ifPresent(departures::remove);
        }
    }
}
