package io.trimfan.storeserver;

import static io.trimfan.storeserver.TestRows.readRevisions;
import static io.trimfan.storeserver.TestRows.writeRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.trimfan.node.Credentials;
import io.trimfan.storeserver.peer.PeerClient;
import io.trimfan.storeserver.peer.PeerMethod;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class CleanRestartTest {
    private static final int ROW_COUNT = 20;

    @Test
    void whileOneVoterIsDownTheOthersRestartInTurnButAnOldDiskWaits(@TempDir Path directory) throws IOException {
        try (TestStore store = new TestStore(directory, 3)) {
            store.startAll();
            store.stopNodes(3);
            writeRows(store.getReplica(1), ROW_COUNT, 1);
            int leader = store.awaitLeader();
            int follower = 3 - leader;

            for (int nodeId : new int[] {leader, follower}) {
                awaitCurrentToken(store, nodeId);
                store.stopNodes(nodeId);
                if (nodeId == follower) {
                    store.saveDisk(nodeId);
                }
                store.startNodes(nodeId);
                writeRows(store.getReplica(nodeId), ROW_COUNT, 1 + nodeId);
                assertThat(readRevisions(store.getReplica(3 - nodeId), ROW_COUNT))
                        .containsExactly(1L + nodeId);
            }

            awaitCurrentToken(store, follower);
            store.stopNodes(follower);
            store.restoreDisk(follower);
            store.startNodes(follower);
            awaitClosedGuard(store, follower);
        }
    }

    /** A downgraded node opens its guard with such a poll, and may then acknowledge entries that the record lacks. */
    @Test
    void afterAPollOfAnEarlierReleaseTheRestartWaitsForBothVoters(@TempDir Path directory) throws IOException {
        try (TestStore store = new TestStore(directory, 3);
                PeerClient client = new PeerClient(Credentials.NONE)) {
            store.startAll();
            store.stopNodes(3);
            writeRows(store.getReplica(1), ROW_COUNT, 1);
            int leader = store.awaitLeader();
            int follower = 3 - leader;
            awaitCurrentToken(store, follower);
            store.stopNodes(follower);

            var _ = client.call(
                    store.getOptions(leader).self(), null, PeerMethod.GET_STATE, new byte[0], TestStore.TIMEOUT);

            store.startNodes(follower);
            awaitClosedGuard(store, follower);
        }
    }

    private static void awaitClosedGuard(TestStore store, int nodeId) {
        await().during(Duration.ofSeconds(2))
                .atMost(TestStore.TIMEOUT)
                .until(() -> store.getStatus(nodeId).detail().equals("the vote guard is waiting for nodes [3]"));
    }

    /** A node with a new read index has polled the other voter since that one's restart. */
    private static void awaitCurrentToken(TestStore store, int nodeId) {
        long startNanos = System.nanoTime();
        await().atMost(TestStore.TIMEOUT)
                .ignoreExceptions()
                .until(() -> store.getReplica(nodeId).findReadIndex().nanos() - startNanos > 0);
    }
}
