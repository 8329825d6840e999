package io.trimfan.store.valkey;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.lettuce.core.cluster.api.sync.RedisClusterCommands;
import io.trimfan.store.backend.StoreUri;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ValkeyShardHistoriesTest {
    private static final String HISTORY = "HSET trimfan:history:v1:{379} ";

    @TempDir
    Path directory;

    @AutoClose
    ValkeyServer server;

    @BeforeEach
    void startServer() throws IOException {
        server = new ValkeyServer(directory);
    }

    @Test
    void replicaOutranksAPrimaryWithAnOldDisk() throws IOException {
        ShardHistories old = readCopy(HISTORY + "100 3 epoch 100");
        ShardHistories current = readCopy(HISTORY + "100 5 epoch 100");

        assertThat(ShardHistories.selectCompleteCopies(List.of(List.of(old, current))))
                .containsExactly(1);
        assertThat(ShardHistories.selectCompleteCopies(List.of(List.of(current, current))))
                .containsExactly(0);
    }

    @Test
    void shardThatLacksAWitnessedCommitIsRefusedUntilItsRestoreIsAccepted() throws IOException {
        List<ShardHistories> witness = List.of(readCopy("ZADD trimfan:witness:v1:{1} 5 10125:100"));
        ShardHistories old = readCopy(HISTORY + "100 3 200 9");

        assertThatThrownBy(() -> ShardHistories.selectCompleteCopies(List.of(List.of(old), witness)))
                .hasMessageContaining("lacks acknowledged writes");
        assertThat(ShardHistories.selectCompleteCopies(List.of(List.of(old, readCopy(HISTORY + "100 5")), witness)))
                .containsExactly(1, 0);
        assertThat(ShardHistories.selectCompleteCopies(
                        List.of(List.of(old, readCopy(HISTORY + "300 1 floor 300")), witness)))
                .containsExactly(1, 0);
    }

    @Test
    @SuppressWarnings("unchecked")
    void commitsDuringTheReadAreNotReportedAsLost() {
        try (ValkeyConnector connector = new ValkeyConnector((StoreUri.Valkey) StoreUri.parse(server.getUri()));
                ValkeyConnection connection = connector.connectSeed()) {
            RedisClusterCommands<byte[], byte[]> commands =
                    Reflection.newProxy(RedisClusterCommands.class, (_, method, arguments) -> {
                        server.runCommand("HINCRBY trimfan:history:v1:{379} 100 1");
                        server.runCommand("ZINCRBY trimfan:witness:v1:{1} 1 10125:100");
                        return method.invoke(connection.getChannel().sync(), arguments);
                    });

            assertThat(ShardHistories.selectCompleteCopies(List.of(List.of(ShardHistories.readFrom(commands)))))
                    .containsExactly(0);
        }
    }

    private ShardHistories readCopy(String command) throws IOException {
        server.runOkCommand("FLUSHALL");
        assertThat(server.runCommand(command)).startsWith(":");
        return ShardHistories.readServer((StoreUri.Valkey) StoreUri.parse(server.getUri()));
    }
}
