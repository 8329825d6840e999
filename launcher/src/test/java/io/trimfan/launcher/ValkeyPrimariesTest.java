package io.trimfan.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ValkeyPrimariesTest {
    @TempDir
    private Path directory;

    @Test
    void promotedReplicaOutranksThePrimaryThatItReplaced() throws IOException {
        writeStateFile("store-0", "master", 1);
        writeStateFile("store-1", "master", 2);
        writeStateFile("store-2", "master", 3);
        writeStateFile("store-3", "slave", 4);

        assertThat(ValkeyPrimaries.findDirectories(directory, new StoreSpec.Valkey(2, 1)))
                .containsExactly(
                        List.of(directory.resolve("store-2"), directory.resolve("store-0")),
                        List.of(directory.resolve("store-1"), directory.resolve("store-3")));
    }

    private void writeStateFile(String nodeId, String role, int epoch) throws IOException {
        Files.writeString(
                Files.createDirectories(directory.resolve(nodeId, "appendonlydir"))
                        .resolveSibling("nodes.conf"),
                """
                aa 127.0.0.1:1@2 master - 0 0 9 connected 0-99
                bb 127.0.0.1:3@4 myself,%s,nofailover - 0 0 %d connected
                vars currentEpoch 9 lastVoteEpoch 0
                """.formatted(role, epoch));
    }
}
