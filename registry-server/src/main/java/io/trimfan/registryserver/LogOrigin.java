package io.trimfan.registryserver;

import io.trimfan.registry.storage.RegistryPaths;
import org.apache.zookeeper.server.DataNode;
import org.apache.zookeeper.server.DataTree;

/**
 * Which creation of a registry a member's log descends from. A restore gives a new log an old cluster's ID, so two logs of one
 * cluster can be unrelated, and then their lengths say nothing.
 *
 * @param creationMillis when the log's cluster was created, or {@link #NONE}
 * @param creationRequested whether the member has a {@link io.trimfan.registry.admin.CreationRequest}
 */
record LogOrigin(int id, long creationMillis, boolean creationRequested) {
    /** For a log without a cluster, and for a member of an earlier release. */
    static final long NONE = 0;

    static long readCreationMillis(DataTree tree) {
        DataNode base = tree.getNode(RegistryPaths.BASE);
        return base == null ? NONE : base.stat.getCtime();
    }

    boolean isUnrelatedTo(LogOrigin other) {
        return creationMillis != NONE && other.creationMillis != NONE && creationMillis != other.creationMillis;
    }
}
