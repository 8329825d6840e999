package io.trimfan.storeserver;

import static io.trimfan.storeserver.TestRows.readRevisions;
import static io.trimfan.storeserver.TestRows.writeRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.trimfan.core.Json;
import io.trimfan.core.TrimfanException;
import io.trimfan.node.Credentials;
import io.trimfan.store.member.NodeStatus.RaftRole;
import io.trimfan.store.replicated.ReplicatedUri;
import io.trimfan.storeserver.peer.PeerClient;
import io.trimfan.storeserver.peer.PeerMethod;
import io.trimfan.storeserver.raft.PeerState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class StoreCreationTest {
    /** Longer than an election. */
    private static final Duration OBSERVATION_TIME = Duration.ofSeconds(3);

    @AutoClose
    private TestStore store;

    @BeforeEach
    void createNodes(@TempDir Path directory) {
        store = new TestStore(directory, 3);
    }

    @Test
    void creationNeedsEveryVoterAndThePreconditionAndHappensOnce() throws IOException {
        store.startNodes(1, 2);
        assertThatThrownBy(() -> createStore(Duration.ZERO, _ -> {})).hasMessageContaining("node 3");
        store.startNodes(3);
        assertThatThrownBy(() -> createStore(TestStore.TIMEOUT, _ -> {
                    throw TrimfanException.invalidArgument("refused");
                }))
                .hasMessage("refused");
        assertThat(store.createAdmin().fetchReport().storeId()).isNull();

        StoreCreation.Result first = store.createStore();
        writeRows(store.getReplica(1), 1, 1);

        assertThat(first.created()).isTrue();
        assertThat(store.createStore()).isEqualTo(new StoreCreation.Result(first.storeId(), false));
        assertThat(readRevisions(store.getReplica(3), 1)).containsExactly(1L);
    }

    @Test
    void creationThatReachedOneNodeIsFinishedAfterARestart() throws IOException {
        store.startNodes(1, 2, 3);
        List<UUID> diskIds;
        try (PeerClient client = new PeerClient(Credentials.NONE)) {
            diskIds = IntStream.of(1, 2, 3)
                    .mapToObj(id ->
                            PeerState.fetch(client, store.getOptions(id).self()).diskId())
                    .toList();
            Consumer<List<UUID>> sender = ids -> client.call(
                    store.getOptions(1).self(), null, PeerMethod.CREATE_STORE, Json.toBytes(ids), TestStore.TIMEOUT);
            assertThatThrownBy(() -> sender.accept(diskIds.reversed())).hasMessageContaining("node 1 has disk");
            sender.accept(diskIds);
        }
        store.stopNodes(1, 2, 3);
        store.startNodes(1, 2, 3);

        assertThat(store.createStore().storeId())
                .isEqualTo(StoreJoin.Store.of(diskIds).id());
        store.awaitWritable(1, 2, 3);
    }

    /** K492. */
    @Test
    void votersThatHaveLostTheirEntriesStartNoLogEvenIfTheCommandIsRepeated() throws IOException {
        store.startAll();
        writeRows(store.getReplica(1), 1, 1);
        store.stopNodes(1, 2, 3);
        store.eraseDisk(3);
        for (int nodeId : List.of(1, 2)) {
            // Ratis leaves the same of a single segment whose first entry is damaged.
            for (Path segment : store.listFiles(nodeId, "log_.*")) {
                Files.delete(segment);
            }
        }

        store.startNodes(1, 2, 3);
        for (int nodeId : List.of(1, 2, 3)) {
            store.awaitStatus(nodeId, status -> status.role() != RaftRole.STARTING);
        }

        assertThat(store.createStore().created()).isFalse();
        await().during(OBSERVATION_TIME)
                .atMost(TestStore.TIMEOUT)
                .until(() -> IntStream.of(1, 2, 3)
                        .allMatch(id -> store.getStatus(id).detail().contains("waiting for a voter's log")));
    }

    private void createStore(Duration timeout, Consumer<UUID> precondition) {
        StoreCreation.createStore(ReplicatedUri.parse(store.getUri()), Credentials.NONE, timeout, false, precondition);
    }
}
