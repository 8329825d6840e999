package io.trimfan.storeserver;

import static io.trimfan.storeserver.TestRows.readRevisions;
import static io.trimfan.storeserver.TestRows.writeRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.trimfan.store.member.NodeStatus;
import io.trimfan.store.member.StoreMember;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Addresses after node 4 has replaced voter 2. */
final class AddressChangeTest {
    private static final int ROW_COUNT = 20;

    @TempDir
    private Path directory;

    private TestStore store;

    @BeforeEach
    void createStore() {
        store = new TestStore(directory, 3);
    }

    @AfterEach
    void stopStore() {
        store.close();
    }

    private void replaceVoter() throws IOException {
        store.startAll();
        store.startNodes(4);
        store.awaitWritable(4);
        store.stopNodes(2);
        await().atMost(TestStore.TIMEOUT)
                .ignoreExceptions()
                .untilAsserted(() -> store.createAdmin().replaceVoter(2, 4, false));
        for (int nodeId : List.of(1, 3, 4)) {
            store.awaitStatus(
                    nodeId, status -> status.writable() && status.members().size() == 3);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theNewVoterMoves(boolean changesMembersOption) throws IOException {
        replaceVoter();
        store.stopNodes(4);
        store.moveNode(4);
        if (changesMembersOption) {
            store.stopNodes(1, 3);
            store.overwriteInitialVoterAddress(2, 4);
            store.startNodes(1, 3);
        }

        store.startNodes(4);

        StoreMember expected = store.getOptions(4).self().withVoter(true);
        for (int nodeId : List.of(1, 3, 4)) {
            store.awaitStatus(
                    nodeId, status -> status.writable() && status.members().contains(expected));
        }
        store.stopNodes(1);
        writeRows(store.getReplica(3), ROW_COUNT, 1);
        assertThat(readRevisions(store.getReplica(4), ROW_COUNT)).containsExactly(1L);
    }

    @Test
    void theOldVoterReturnsAsAListenerAfterItsAddressIsOverwritten() throws IOException {
        replaceVoter();
        store.stopNodes(1, 3, 4);
        store.overwriteInitialVoterAddress(2, 4);

        store.startNodes(1, 3, 4, 2);

        store.awaitStatus(2, status -> status.writable() && status.role() == NodeStatus.RaftRole.LISTENER);
        store.stopNodes(store.awaitLeader());
        writeRows(store.getReplica(2), ROW_COUNT, 1);
        assertThat(readRevisions(store.getReplica(2), ROW_COUNT)).containsExactly(1L);
    }
}
