package io.trimfan.registry;

import io.trimfan.core.TrimfanException;
import io.trimfan.core.deployment.LeafEndpoint;
import io.trimfan.registry.storage.RecordCodec;
import io.trimfan.registry.storage.RecordReader;
import io.trimfan.registry.storage.RegistryPaths;
import io.trimfan.registry.storage.RegistrySession;
import io.trimfan.registry.storage.Znodes;
import java.util.ArrayList;
import java.util.List;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.data.Stat;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Keeps one node's latest record in the registry, across outages and sessions. */
final class NodeRegistration implements AutoCloseable {
    private record Entry(
            String path, Object record, @Nullable LeafEndpoint endpoint) {}

    private final RegistrySession session;
    private final RetryingTask task = new RetryingTask("registry-registration", this::storeLatestEntry);
    private volatile @Nullable Entry latestEntry;
    private @Nullable Entry storedEntry;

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
            storedEntry = session.runOperation(znodes -> storeEntry(znodes, entry));
        }
    }

    private Entry storeEntry(Znodes znodes, Entry entry) {
        Stat stat = znodes.findStat(entry.path());
        if (stat != null && stat.getEphemeralOwner() == znodes.getSessionId() && entry.equals(storedEntry)) {
            return entry;
        }
        storedEntry = null;
        List<Op> operations = new ArrayList<>();
        if (stat != null) {
            // This also replaces the record of a killed predecessor, whose session has yet to expire.
            operations.add(Op.delete(entry.path(), Znodes.ANY_VERSION));
        }
        operations.add(
                znodes.prepareCreate(entry.path(), RecordCodec.encodeRecord(entry.record()), CreateMode.EPHEMERAL));
        LeafEndpoint endpoint = entry.endpoint();
        if (endpoint != null && znodes.findStat(RegistryPaths.toEndpointPath(endpoint)) == null) {
            for (LeafEndpoint other : new RecordReader(znodes).listEndpoints()) {
                if (other.leafId().equals(endpoint.leafId())) {
                    operations.add(prepareDeletion(other));
                }
            }
            operations.add(
                    znodes.prepareCreate(RegistryPaths.toEndpointPath(endpoint), new byte[0], CreateMode.PERSISTENT));
        }
        znodes.applyOperations(operations);
        return entry;
    }

    /** Removes a leaf's endpoint, unless a successor has taken over its ID. */
    @Override
    public void close() {
        task.close();
        Entry entry = latestEntry;
        LeafEndpoint endpoint = entry == null ? null : entry.endpoint();
        if (entry == null || endpoint == null || !session.isConnected()) {
            return;
        }
        try {
            session.runOperation(znodes -> {
                boolean isOwner = znodes.isOwnedBySession(entry.path());
                if (isOwner) {
                    znodes.applyOperations(
                            List.of(Op.delete(entry.path(), Znodes.ANY_VERSION), prepareDeletion(endpoint)));
                }
                return isOwner;
            });
        } catch (TrimfanException e) {
            LoggerFactory.getLogger(NodeRegistration.class)
                    .warn("Leaf {} stays registered as offline: {}", endpoint.leafId(), e.getMessage());
        }
    }

    private static Op prepareDeletion(LeafEndpoint endpoint) {
        return Op.delete(RegistryPaths.toEndpointPath(endpoint), Znodes.ANY_VERSION);
    }
}
