package io.trimfan.root.replica;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.trimfan.transport.Message.CatalogReply;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Keeps the catalog of a root without the registry current, by asking its leaves in turn to read it. Only one worker's thread
 * accesses it, except where noted.
 */
public final class CatalogRelay {
    private static final long REQUEST_INTERVAL_NANOS = MILLISECONDS.toNanos(500);
    private static final long REQUEST_TIMEOUT_NANOS = SECONDS.toNanos(3);

    /** Longer than an election of the registry, or a move to another member. */
    private static final long MAX_RECENT_AGE_NANOS = SECONDS.toNanos(10);

    private final ClusterView view;
    private final BooleanSupplier registryConnected;
    private volatile long confirmedNanos;
    private long nextPollNanos;
    private long pollCount;
    private int leafIndex;
    private boolean wasConnected;
    private String knownVersion = "";

    public CatalogRelay(ClusterView view, BooleanSupplier registryConnected, long nowNanos) {
        this.view = view;
        this.registryConnected = registryConnected;
        confirmedNanos = nowNanos;
        nextPollNanos = nowNanos;
    }

    /** Whether the registry has lately confirmed the view's catalog, directly or through a leaf. Thread-safe. */
    public boolean isCatalogRecent(long nowNanos) {
        return registryConnected.getAsBoolean() || nowNanos - confirmedNanos < MAX_RECENT_AGE_NANOS;
    }

    /** Call several times per second. */
    void poll(List<Replica> replicas, long nowNanos) {
        if (nowNanos - nextPollNanos < 0) {
            return;
        }
        pollCount++;
        nextPollNanos = nowNanos + REQUEST_INTERVAL_NANOS;
        boolean connected = registryConnected.getAsBoolean();
        if (connected) {
            view.getPermittedVersions().recordRegistryConnection(nowNanos);
            confirmedNanos = nowNanos;
            knownVersion = "";
            // The registry counts as connected shortly before its state reaches the view.
            if (wasConnected) {
                view.setRelayedCatalog(null);
            }
        } else {
            requestCatalog(replicas, nowNanos);
        }
        wasConnected = connected;
    }

    /** Stays with a leaf for as long as it has the registry. */
    private void requestCatalog(List<Replica> replicas, long nowNanos) {
        long requestNumber = pollCount;
        for (int count = 0; count < replicas.size(); count++) {
            int index = leafIndex++ % replicas.size();
            leafIndex %= replicas.size();
            LeafConnection connection = replicas.get(index).getConnection();
            if (connection != null
                    && !connection.isEjected(nowNanos)
                    && connection.tryRequestCatalog(knownVersion, reply -> {
                        // A reply that a later poll has overtaken may have an older catalog.
                        if (requestNumber == pollCount) {
                            acceptReply(reply, index, nowNanos);
                        }
                    })) {
                nextPollNanos = nowNanos + REQUEST_TIMEOUT_NANOS;
                return;
            }
        }
    }

    private void acceptReply(CatalogReply reply, int index, long requestNanos) {
        nextPollNanos = requestNanos + REQUEST_INTERVAL_NANOS;
        if (reply.version().isEmpty() || registryConnected.getAsBoolean()) {
            return;
        }
        if (reply.catalog() != null) {
            view.setRelayedCatalog(reply.catalog());
        }
        knownVersion = reply.version();
        confirmedNanos = requestNanos;
        leafIndex = index;
    }
}
