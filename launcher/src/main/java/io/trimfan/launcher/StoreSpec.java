package io.trimfan.launcher;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.Nulls;
import io.trimfan.core.TrimfanException;
import io.trimfan.launcher.store.StoreNode;
import io.trimfan.launcher.store.StoreNodeOptions;

/** The feature store of a local cluster. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
@JsonSubTypes({
    @JsonSubTypes.Type(value = StoreSpec.Sqlite.class, name = "sqlite"),
    @JsonSubTypes.Type(value = StoreSpec.Valkey.class, name = "valkey"),
    @JsonSubTypes.Type(value = StoreSpec.External.class, name = "external")
})
public sealed interface StoreSpec {
    /** A database file in the cluster's directory. */
    record Sqlite() implements StoreSpec {}

    /**
     * Valkey or Redis from PATH: a standalone server, or in cluster mode with two or more shards.
     *
     * @param replicaCount per shard. Stored layouts may lack it.
     */
    record Valkey(
            int shardCount,
            @JsonSetter(nulls = Nulls.AS_EMPTY) int replicaCount) implements StoreSpec {
        private static final int MAX_REPLICA_COUNT = 8;

        public Valkey {
            ClusterSpec.checkCount("shard", shardCount);
            if (replicaCount < 0 || replicaCount > MAX_REPLICA_COUNT) {
                throw TrimfanException.invalidArgument(
                        "the store's replica count is %d, expected 0 to %d", replicaCount, MAX_REPLICA_COUNT);
            }
            StoreNodeOptions.checkShardCount(shardCount, replicaCount);
        }

        public static boolean isInstalled() {
            return StoreNode.findServerProgram().isPresent();
        }

        int countNodes() {
            return shardCount * (replicaCount + 1);
        }
    }

    /** A store that the user runs. */
    record External(String uri) implements StoreSpec {}
}
