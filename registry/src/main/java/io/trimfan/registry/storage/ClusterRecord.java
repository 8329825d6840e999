package io.trimfan.registry.storage;

import java.time.Instant;
import java.util.UUID;

/** The identity of a cluster, and the epoch of its revisions. */
public record ClusterRecord(String clusterId, long epoch) {
    static ClusterRecord createUnique() {
        return new ClusterRecord(UUID.randomUUID().toString(), 0).advanceEpoch();
    }

    /** Uses the time as a lower bound, because the latest epoch may be among the changes that were lost. */
    public ClusterRecord advanceEpoch() {
        return new ClusterRecord(clusterId, Math.max(epoch + 1, Instant.now().toEpochMilli()));
    }
}
