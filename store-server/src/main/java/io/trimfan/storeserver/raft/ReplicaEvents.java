package io.trimfan.storeserver.raft;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** The counters and listeners of a node, which outlive the restarts of its replica. */
public record ReplicaEvents(
        Counter changesApplied,
        Counter rowsRead,
        Counter snapshotsInstalled,
        Counter replicaRestarts,
        Counter peerRejections,
        List<Runnable> progressListeners) {
    public static ReplicaEvents register(MeterRegistry registry, Tags tags) {
        return new ReplicaEvents(
                registry.counter("trimfan.store.changes.applied", tags),
                registry.counter("trimfan.store.rows.read", tags),
                registry.counter("trimfan.store.snapshots.installed", tags),
                registry.counter("trimfan.store.replica.restarts", tags),
                registry.counter("trimfan.store.peer.rejections", tags),
                new CopyOnWriteArrayList<>());
    }

    void reportProgress() {
        progressListeners.forEach(Runnable::run);
    }
}
