package io.trimfan.storeserver;

import static io.trimfan.storeserver.TestRows.readRevisions;
import static io.trimfan.storeserver.TestRows.writeRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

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
            await().during(Duration.ofSeconds(2))
                    .atMost(TestStore.TIMEOUT)
                    .until(() -> store.getStatus(follower).detail().equals("the vote guard is waiting for nodes [3]"));
        }
    }

    /** A node with a new proof has polled the other voter since that one's restart. */
    private static void awaitCurrentToken(TestStore store, int nodeId) {
        long startNanos = System.nanoTime();
        await().atMost(TestStore.TIMEOUT)
                .ignoreExceptions()
                .until(() -> store.getReplica(nodeId).findProof().nanos() - startNanos > 0);
    }
}
