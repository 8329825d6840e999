package io.trimfan.registry;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.trimfan.core.TrimfanException;
import io.trimfan.core.deployment.LeafEndpoint;
import io.trimfan.registry.storage.RecordCodec;
import io.trimfan.registry.storage.Registrations;
import io.trimfan.registry.storage.RegistryPaths;
import io.trimfan.registry.storage.RegistrySession;
import io.trimfan.registry.storage.Znodes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.Watcher;
import org.apache.zookeeper.data.Stat;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Keeps one node's latest record in the registry, across outages and sessions. */
final class NodeRegistration implements AutoCloseable {
    private record Entry(
            String path, Object record, @Nullable LeafEndpoint endpoint) {}

    /** Lets a recursive deletion of the chroot finish, which a record that reappears at once would fail. */
    static final long REPAIR_DELAY_MILLIS = 2000;

    private final RegistrySession session;
    private final RetryingTask task = new RetryingTask("registry-registration", this::storeLatestEntry);
    private final Watcher recordWatcher =
            _ -> CompletableFuture.delayedExecutor(REPAIR_DELAY_MILLIS, MILLISECONDS, Runnable::run)
                    .execute(task::requestRun);

    /** The session that last stored the record, or 0 before the first. Only the task's thread accesses it. */
    private long ownerSessionId;

    private volatile @Nullable Entry latestEntry;
    private volatile boolean mayBeRegistered;

    NodeRegistration(RegistrySession session) {
        this.session = session;
        session.addConnectionListener(isConnected -> {
            if (isConnected) {
                task.requestRun();
            }
        });
    }

    /** Stores {@code record} at the ephemeral {@code path}, and a leaf's {@code endpoint} persistently. */
    void updateRecord(String path, Object record, @Nullable LeafEndpoint endpoint) {
        latestEntry = new Entry(path, record, endpoint);
        task.requestRun();
    }

    private void storeLatestEntry() {
        Entry entry = latestEntry;
        if (entry != null) {
            session.runOperation(znodes -> storeEntry(znodes, entry));
        }
    }

    /** Compares with what is stored, since a registry that loses changes can keep the session. Returns whether it wrote. */
    private boolean storeEntry(Znodes znodes, Entry entry) {
        Znodes watched = znodes.withWatcher(recordWatcher);
        Stat stat = watched.findStat(entry.path());
        mayBeRegistered = true;
        boolean isOwner = stat != null && stat.getEphemeralOwner() == znodes.getSessionId();
        if (isOwner) {
            ownerSessionId = znodes.getSessionId();
        } else if (stat != null && ownerSessionId != 0 && stat.getEphemeralOwner() != ownerSessionId) {
            // A successor has taken over the ID. This node registers again if that record disappears.
            return false;
        }
        LeafEndpoint endpoint = entry.endpoint();
        List<String> endpointPaths = endpoint == null ? List.of() : RegistryPaths.toEndpointPaths(endpoint);
        boolean lacksEndpoint = endpointPaths.stream().anyMatch(path -> watched.findStat(path) == null);
        byte[] data = RecordCodec.encodeRecord(entry.record());
        if (isOwner && !lacksEndpoint && Arrays.equals(data, znodes.findData(entry.path()))) {
            return false;
        }
        List<Op> operations = new ArrayList<>();
        if (stat != null) {
            // This also replaces the record of a killed predecessor, whose session has yet to expire.
            operations.add(Op.delete(entry.path(), Znodes.ANY_VERSION));
        }
        operations.add(znodes.prepareCreate(entry.path(), data, CreateMode.EPHEMERAL));
        if (endpoint != null) {
            List<String> storedPaths = isOwner && !lacksEndpoint
                    ? endpointPaths
                    : Registrations.listEndpointPaths(znodes, endpoint.leafId());
            storedPaths.stream()
                    .filter(path -> !endpointPaths.contains(path))
                    .forEach(path -> operations.add(Op.delete(path, Znodes.ANY_VERSION)));
            // The check fails if 'admin deregister-leaf' or a predecessor is deleting the znode.
            endpointPaths.forEach(path -> operations.add(
                    storedPaths.contains(path)
                            ? Op.check(path, Znodes.ANY_VERSION)
                            : znodes.prepareCreate(path, new byte[0], CreateMode.PERSISTENT)));
        }
        znodes.applyOperations(operations);
        ownerSessionId = znodes.getSessionId();
        return true;
    }

    /** Removes a leaf's endpoint, unless a successor has taken over its ID. Waits out a failover of the registry. */
    @Override
    public void close() {
        task.close();
        Entry entry = latestEntry;
        LeafEndpoint endpoint = entry == null ? null : entry.endpoint();
        if (entry == null || endpoint == null || !mayBeRegistered) {
            return;
        }
        try {
            session.runOperation(znodes -> {
                znodes.syncWithLeader();
                if (RegistryPaths.toEndpointPaths(endpoint).stream().anyMatch(path -> znodes.findStat(path) == null)) {
                    return false;
                }
                if (znodes.isOwnedBySession(entry.path())) {
                    List<Op> operations = new ArrayList<>(Registrations.prepareEndpointDeletion(endpoint));
                    operations.addFirst(Op.delete(entry.path(), Znodes.ANY_VERSION));
                    znodes.applyOperations(operations);
                } else if (znodes.findStat(entry.path()) == null) {
                    znodes.applyOperations(Registrations.prepareOfflineDeletion(znodes, endpoint));
                }
                return true;
            });
        } catch (TrimfanException e) {
            LoggerFactory.getLogger(NodeRegistration.class)
                    .warn("Leaf {} stays registered as offline: {}", endpoint.leafId(), e.getMessage());
        }
    }
}
