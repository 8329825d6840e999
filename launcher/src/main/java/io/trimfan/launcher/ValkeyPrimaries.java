package io.trimfan.launcher;

import com.google.common.base.Splitter;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Finds the servers of a stopped trimfan 0.1 store that have every acknowledged write. */
final class ValkeyPrimaries {
    // A line of nodes.conf is ID ADDRESS FLAGS PRIMARY_ID PING_TIME PONG_TIME CONFIG_EPOCH LINK_STATE SLOT...
    private static final int FLAGS_INDEX = 2;
    private static final int CONFIG_EPOCH_INDEX = 6;
    private static final long NOT_PRIMARY = -1;

    private ValkeyPrimaries() {}

    /** Returns the data directory of each shard's primary. Server {@code i} belongs to shard {@code i % shardCount}. */
    static List<Path> findDirectories(Path stateDirectory, StoreSpec.Valkey store) throws IOException {
        List<Path> primaries = new ArrayList<>();
        for (int shard = 0; shard < store.shardCount(); shard++) {
            List<Path> servers = Stream.iterate(shard, index -> index + store.shardCount())
                    .limit(store.replicaCount() + 1L)
                    .map(index -> stateDirectory.resolve("store-" + index))
                    .toList();
            primaries.add(servers.size() == 1 ? servers.getFirst() : selectLatestPrimary(servers));
        }
        return primaries;
    }

    /** A primary that was replaced while it was down still calls itself one, with a lower epoch. */
    private static Path selectLatestPrimary(List<Path> servers) throws IOException {
        Path primary = null;
        long maxEpoch = NOT_PRIMARY;
        for (Path server : servers) {
            long epoch = readPrimaryEpoch(server);
            if (epoch > maxEpoch) {
                primary = server;
                maxEpoch = epoch;
            }
        }
        if (primary == null) {
            throw new TrimfanException(Code.FAILED_PRECONDITION, "none of the servers in %s was a primary", servers);
        }
        return primary;
    }

    private static long readPrimaryEpoch(Path server) throws IOException {
        return Files.readAllLines(server.resolve("nodes.conf")).stream()
                .map(Splitter.on(' ')::splitToList)
                .filter(words -> words.size() > CONFIG_EPOCH_INDEX
                        && words.get(FLAGS_INDEX).startsWith("myself,master"))
                .mapToLong(words -> Long.parseLong(words.get(CONFIG_EPOCH_INDEX)))
                .findFirst()
                .orElse(NOT_PRIMARY);
    }
}
