package io.trimfan.registryserver;

import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.jspecify.annotations.Nullable;

/**
 * Ignores ZooKeeper's quotas, which the registry does not use. Earlier releases let the node token write malformed quota
 * statistics, on which every later write fails, also when the log is replayed.
 */
final class QuotaFreeDatabase extends ZKDatabase {
    QuotaFreeDatabase(FileTxnSnapLog log) {
        super(log);
    }

    @Override
    public DataTree createDataTree() {
        return new DataTree() {
            @Override
            public @Nullable String getMaxPrefixWithQuota(String path) {
                return null;
            }
        };
    }
}
