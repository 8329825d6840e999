package io.trimfan.registryserver;

import io.trimfan.registry.storage.AccessPolicy;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.zookeeper.KeeperException.NoAuthException;
import org.apache.zookeeper.KeeperException.QuotaExceededException;
import org.apache.zookeeper.ZooDefs.OpCode;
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
    /** A node's own ACL has one entry, whose ID has 33 characters. */
    private static final int MAX_ACL_ENTRY_COUNT = 2;

    private static final int MAX_ACL_ID_LENGTH = 128;

    private final Map<RegistrationBudget.Category, RegistrationBudget> budgetByCategory = new HashMap<>();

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
            @Nullable List<ACL> newAcl)
            throws NoAuthException {
        if (clientIds.stream().anyMatch(AccessPolicy::isAdmin)) {
            return;
        }
        boolean isRegistration = (permissions == Perms.CREATE || permissions == Perms.DELETE)
                && path != null
                && AccessPolicy.isRegistrationPath(path)
                && (newAcl == null || isSmallAcl(newAcl));
        if ((permissions & Perms.READ) == 0 && !isRegistration) {
            throw new NoAuthException();
        }
        super.checkACL(connection, acl, permissions, clientIds, path, newAcl);
    }

    /** Replaces ZooKeeper's quotas, which miss the writes in progress and the size of names. */
    @Override
    public void checkQuota(String path, byte @Nullable [] lastData, byte @Nullable [] data, int type)
            throws QuotaExceededException {
        if (type == OpCode.create && AccessPolicy.isRegistrationPath(path)) {
            RegistrationBudget budget =
                    budgetByCategory.computeIfAbsent(RegistrationBudget.Category.of(path), RegistrationBudget::new);
            if (!budget.tryReserveZnode(getZKDatabase().getDataTree(), getZxid(), path, data)) {
                throw new QuotaExceededException(path);
            }
        }
    }

    private static boolean isSmallAcl(List<ACL> acl) {
        return acl.size() <= MAX_ACL_ENTRY_COUNT
                && acl.stream().allMatch(entry -> entry.getId().getId().length() <= MAX_ACL_ID_LENGTH);
    }
}
