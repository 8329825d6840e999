package io.trimfan.storeserver;

import static io.trimfan.core.feature.Scope.CANDIDATE;
import static io.trimfan.store.FeatureStoreContract.assertFailure;
import static io.trimfan.store.FeatureStoreContract.createWrites;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.net.HostAndPort;
import com.google.common.reflect.Reflection;
import io.trimfan.core.Json;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.node.Credentials;
import io.trimfan.node.PortAllocator;
import io.trimfan.store.FeatureStore;
import io.trimfan.store.member.NodeStatus;
import io.trimfan.storeserver.state.ShardReplica;
import io.trimfan.storeserver.wire.StoreServer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class FailedWriteTest {
    private final List<byte[]> delayedBatches = new CopyOnWriteArrayList<>();

    @Test
    void batchThatArrivesAfterItsCallHasFailedChangesNothing(@TempDir Path directory) throws IOException {
        try (TestStore nodes = new TestStore(directory, 1)) {
            nodes.startAll();
            ShardReplica replica = nodes.getReplica(1);
            await().atMost(TestStore.TIMEOUT).until(() -> replica.findDeadlineClock() != null);
            HostAndPort address = HostAndPort.fromParts("127.0.0.1", PortAllocator.reservePortUntilExit());
            try (StoreServer _ = new StoreServer(address, Credentials.NONE, delayBatches(replica, address.getPort()));
                    FeatureStore store = FeatureStore.open("trimfan://" + address)) {
                assertFailure(
                        store.writeRows(CANDIDATE, createWrites(0, 1, TestRows.GROUP)), Code.UNAVAILABLE, "timed out");
            }
            TestRows.writeRows(replica, 1, 7);

            assertThat(delayedBatches).isNotEmpty();
            for (byte[] batch : List.of(delayedBatches.getFirst(), delayedBatches.getLast())) {
                await().atMost(TestStore.TIMEOUT)
                        .untilAsserted(() ->
                                assertFailure(replica.submitBatch(batch), Code.UNAVAILABLE, "after its deadline"));
            }
            assertThat(TestRows.readRevisions(replica, 1)).containsExactly(7L);
        }
    }

    /** Returns {@code replica} as the only member, at {@code port}, with its batches going to {@link #delayedBatches}. */
    private ShardReplica delayBatches(ShardReplica replica, int port) {
        return Reflection.newProxy(ShardReplica.class, (_, method, arguments) -> switch (method.getName()) {
            case "submitBatch" -> {
                delayedBatches.add((byte[]) arguments[0]);
                yield CompletableFuture.failedFuture(new TrimfanException(Code.UNAVAILABLE, "the batch is delayed"));
            }
            case "getStatus" ->
                Json.parse(
                        new String(Json.toBytes(replica.getStatus()), UTF_8)
                                .replaceAll("\"port\":\\d+", "\"port\":" + port)
                                .getBytes(UTF_8),
                        NodeStatus.class,
                        "the status");
            default -> method.invoke(replica, arguments);
        });
    }
}
