package io.trimfan.launcher;

import com.google.common.base.Splitter;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Orders the servers of a stopped trimfan 0.1 store by their last role. */
final class ValkeyPrimaries {
    // A line of nodes.conf is ID ADDRESS FLAGS PRIMARY_ID PING_TIME PONG_TIME CONFIG_EPOCH LINK_STATE SLOT...
    private static final int FLAGS_INDEX = 2;
    private static final int CONFIG_EPOCH_INDEX = 6;
    private static final long NOT_PRIMARY = -1;

    private ValkeyPrimaries() {}

    /**
     * Returns the data directories of each shard, with its last primary first. One that was replaced while it was down still
     * calls itself a primary, with a lower epoch. Server {@code i} belongs to shard {@code i % shardCount}.
     */
    static List<List<Path>> findDirectories(Path stateDirectory, StoreSpec.Valkey store) throws IOException {
        List<List<Path>> shards = new ArrayList<>();
        for (int shard = 0; shard < store.shardCount(); shard++) {
            Map<Path, Long> epochsByServer = new LinkedHashMap<>();
            for (int copy = 0; copy <= store.replicaCount(); copy++) {
                Path server = stateDirectory.resolve("store-" + (shard + copy * store.shardCount()));
                if (Files.isDirectory(server.resolve("appendonlydir"))) {
                    epochsByServer.put(server, readPrimaryEpoch(server));
                }
            }
            if (epochsByServer.isEmpty()) {
                throw new TrimfanException(
                        Code.FAILED_PRECONDITION,
                        "no server of shard %d has an appendonlydir in %s",
                        shard,
                        stateDirectory);
            }
            shards.add(epochsByServer.entrySet().stream()
                    .sorted(Map.Entry.<Path, Long>comparingByValue().reversed())
                    .map(Map.Entry::getKey)
                    .toList());
        }
        return shards;
    }

    private static long readPrimaryEpoch(Path server) throws IOException {
        if (!Files.exists(server.resolve("nodes.conf"))) {
            return NOT_PRIMARY;
        }
        return Files.readAllLines(server.resolve("nodes.conf")).stream()
                .map(Splitter.on(' ')::splitToList)
                .filter(words -> words.size() > CONFIG_EPOCH_INDEX
                        && words.get(FLAGS_INDEX).startsWith("myself,master"))
                .mapToLong(words -> Long.parseLong(words.get(CONFIG_EPOCH_INDEX)))
                .findFirst()
                .orElse(NOT_PRIMARY);
    }
}
