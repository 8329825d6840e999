package io.trimfan.launcher;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;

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

    /** Valkey or Redis from PATH: a standalone server, or in cluster mode with two or more shards. */
    record Valkey(int shardCount) implements StoreSpec {
        public Valkey {
            ClusterSpec.checkCount("shard", shardCount);
        }

        public static boolean isInstalled() {
            return ValkeyServers.findServerProgram().isPresent();
        }
    }

    /** A store that the user runs. */
    record External(String uri) implements StoreSpec {}
}
