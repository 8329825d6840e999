package io.trimfan.launcher.store;

import static io.trimfan.core.TrimfanException.invalidArgument;

import io.trimfan.node.TlsFiles;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The options of {@code trimfan store}.
 *
 * @param id this node's 1-based index in {@code members}
 * @param members each shard's first primary, followed by its replicas. A single member is a standalone server.
 * @param serverOptions further lines of the server's configuration, which cannot override those that safety needs
 * @param writersSync whether the writers call fsync, through the URI parameter {@code aof_directory}
 */
public record StoreNodeOptions(
        int id,
        List<StoreMember> members,
        int replicaCount,
        Path dataDirectory,
        String host,
        @Nullable Path passwordFile,
        @Nullable TlsFiles tls,
        Path program,
        List<String> serverOptions,
        boolean writersSync) {
    /** An election needs a majority of the primaries while one of them is down. */
    public static final int MIN_REPLICATED_SHARD_COUNT = 3;

    public StoreNodeOptions {
        if (id < 1 || id > members.size()) {
            throw invalidArgument("id=%d is not an index of --members, expected 1 to %d", id, members.size());
        }
        if (members.stream().map(StoreMember::getAddress).distinct().count() < members.size()) {
            throw invalidArgument("--members lists an address twice");
        }
        if (replicaCount < 0 || members.size() % (replicaCount + 1) != 0) {
            throw invalidArgument(
                    "%d members do not divide into shards of one primary and replicas=%d",
                    members.size(), replicaCount);
        }
        checkShardCount(members.size() / (replicaCount + 1), replicaCount);
        if (writersSync && members.size() > 1) {
            throw invalidArgument(
                    "--writers-sync requires a standalone server, but there are %d members", members.size());
        }
        dataDirectory = dataDirectory.toAbsolutePath();
    }

    public static void checkShardCount(int shardCount, int replicaCount) {
        if (replicaCount > 0 && shardCount < MIN_REPLICATED_SHARD_COUNT) {
            throw invalidArgument(
                    "a store with replicas needs at least %d shards to elect one, but has %d",
                    MIN_REPLICATED_SHARD_COUNT, shardCount);
        }
    }

    StoreMember getSelf() {
        return members.get(id - 1);
    }

    boolean isCluster() {
        return members.size() > 1;
    }
}
