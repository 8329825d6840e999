package io.trimfan.registryserver;

import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;

/**
 * Writes every snapshot atomically and with fsync. ZooKeeper does neither for a new member's first snapshot, and refuses
 * to start if a power loss has left that file empty.
 */
final class SyncedSnapshotLog extends FileTxnSnapLog {
    SyncedSnapshotLog(Path dataDirectory) throws IOException {
        super(dataDirectory.toFile(), dataDirectory.toFile());
    }

    @Override
    public File save(DataTree dataTree, ConcurrentHashMap<Long, Integer> sessionTimeouts, boolean syncSnap)
            throws IOException {
        return super.save(dataTree, sessionTimeouts, true);
    }
}
