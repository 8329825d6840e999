package io.trimfan.launcher;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.Nulls;
import io.trimfan.core.TrimfanException;

/** The feature store of a local cluster. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
@JsonSubTypes({
    @JsonSubTypes.Type(value = StoreSpec.Sqlite.class, name = "sqlite"),
    @JsonSubTypes.Type(value = StoreSpec.Replicated.class, name = "replicated"),
    @JsonSubTypes.Type(value = StoreSpec.Valkey.class, name = "valkey"),
    @JsonSubTypes.Type(value = StoreSpec.External.class, name = "external")
})
public sealed interface StoreSpec {
    /** A database file in the cluster's directory. */
    record Sqlite() implements StoreSpec {}

    /**
     * Nodes of {@code trimfan store}. They are numbered from 1: first the voters, shard by shard, then the listeners.
     *
     * @param listenerCount per shard
     */
    record Replicated(int shardCount, int listenerCount) implements StoreSpec {
        public static final int VOTERS_PER_SHARD = 3;
        private static final int MAX_SHARD_COUNT = 64;
        private static final int MAX_LISTENER_COUNT = 8;

        public Replicated {
            if (shardCount < 1 || shardCount > MAX_SHARD_COUNT) {
                throw TrimfanException.invalidArgument(
                        "the shard count is %d, expected 1 to %d", shardCount, MAX_SHARD_COUNT);
            }
            if (listenerCount < 0 || listenerCount > MAX_LISTENER_COUNT) {
                throw TrimfanException.invalidArgument(
                        "the listener count is %d, expected 0 to %d", listenerCount, MAX_LISTENER_COUNT);
            }
        }

        public int countVoters() {
            return shardCount * VOTERS_PER_SHARD;
        }

        int countNodes() {
            return countVoters() + shardCount * listenerCount;
        }
    }

    /**
     * The Valkey or Redis servers of a cluster that trimfan 0.1 created, which {@link ValkeyMigration} replaces.
     *
     * @param replicaCount per shard. Stored layouts may lack it.
     */
    record Valkey(
            int shardCount,
            @JsonSetter(nulls = Nulls.AS_EMPTY) int replicaCount) implements StoreSpec {}

    /** A store that the user runs. */
    record External(String uri) implements StoreSpec {}
}
