package io.trimfan.registryserver;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import io.trimfan.core.Json;
import io.trimfan.registry.storage.ClusterRecord;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/** Records the cluster and epoch that this member last saw in a quorum. Its log alone may end in an uncommitted epoch. */
final class CommittedClusterFile {
    private final Path file;

    CommittedClusterFile(Path dataDirectory) {
        file = dataDirectory.resolve("committed-cluster");
    }

    /** A file that a crash has torn contains no record. */
    boolean containsRecord(ClusterRecord cluster) throws IOException {
        return Files.exists(file) && Arrays.equals(Files.readAllBytes(file), Json.toBytes(cluster));
    }

    void writeRecord(ClusterRecord cluster) throws IOException {
        if (!containsRecord(cluster)) {
            Files.write(file, Json.toBytes(cluster), CREATE, TRUNCATE_EXISTING, WRITE, SYNC);
        }
    }
}
