package io.trimfan.registryserver;

import io.trimfan.registry.storage.AccessPolicy;
import java.io.IOException;
import java.util.List;
import org.apache.zookeeper.KeeperException.NoAuthException;
import org.apache.zookeeper.ZooDefs.Perms;
import org.apache.zookeeper.data.ACL;
import org.apache.zookeeper.data.Id;
import org.apache.zookeeper.server.ServerCnxn;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.quorum.LeaderZooKeeperServer;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.jspecify.annotations.Nullable;

/**
 * Authorizes every write by role, whatever ACL a znode has. ZooKeeper's own znodes are open to all, and a node chooses
 * the ACL of its registration. All writes pass through the leader, so no stored ACL has to change.
 */
final class WriteGuardedLeaderServer extends LeaderZooKeeperServer {
    WriteGuardedLeaderServer(FileTxnSnapLog log, QuorumPeer peer, ZKDatabase database) throws IOException {
        super(log, peer, database);
    }

    @Override
    public void checkACL(
            ServerCnxn connection,
            List<ACL> acl,
            int permissions,
            List<Id> clientIds,
            @Nullable String path,
            List<ACL> newAcl)
            throws NoAuthException {
        if (clientIds.stream().anyMatch(AccessPolicy::isAdmin)) {
            return;
        }
        boolean isRegistration = (permissions == Perms.CREATE || permissions == Perms.DELETE)
                && path != null
                && AccessPolicy.isRegistrationPath(path);
        if ((permissions & Perms.READ) == 0 && !isRegistration) {
            throw new NoAuthException();
        }
        super.checkACL(connection, acl, permissions, clientIds, path, newAcl);
    }
}
