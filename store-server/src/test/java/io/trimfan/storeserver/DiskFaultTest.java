package io.trimfan.storeserver;

import static io.trimfan.storeserver.TestRows.readRevisions;
import static io.trimfan.storeserver.TestRows.writeRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.micrometer.core.instrument.Tags;
import io.trimfan.node.Credentials;
import io.trimfan.node.Metrics;
import io.trimfan.storeserver.config.StoreNodeOptions;
import io.trimfan.storeserver.peer.PeerClient;
import io.trimfan.storeserver.raft.ReplicaEvents;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class DiskFaultTest {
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

    /** Commits revision 2 on nodes 1 and 2, and starts node 2 with its earlier disk beside node 3, which missed it. */
    private void startOldDiskBesideLaggingNode() throws IOException {
        store.startAll();
        writeRows(store.getReplica(1), ROW_COUNT, 1);
        assertThat(readRevisions(store.getReplica(3), ROW_COUNT)).containsExactly(1L);
        store.stopNodes(2);
        store.saveDisk(2);
        store.startNodes(2);
        store.awaitWritable(2);
        store.stopNodes(3);
        writeRows(store.getReplica(1), ROW_COUNT, 2);
        store.stopNodes(1, 2);
        store.restoreDisk(2);
        store.startNodes(2, 3);
    }

    @Test
    void theGuardWaitsForTheOnlyCopyOfAWrite() throws IOException {
        startOldDiskBesideLaggingNode();
        await().during(Duration.ofSeconds(3))
                .atMost(TestStore.TIMEOUT)
                .until(() -> store.getStatus(3).detail().equals("the vote guard is waiting for nodes [1]")
                        && store.getStatus(3).leaderId() == null);

        store.startNodes(1);

        assertThat(readRevisions(store.getReplica(2), ROW_COUNT)).containsExactly(2L);
    }

    @Test
    void theGuardWaitsForAReplicaThatFailsToOpen() throws IOException {
        startOldDiskBesideLaggingNode();
        // A directory in place of Ratis's lock file fails every opening. A wrong permission would not stop root.
        Path lock = store.listFiles(1, "current").getFirst().resolveSibling("in_use.lock");
        Files.deleteIfExists(lock);
        Files.createDirectory(lock);
        store.startNodes(1);
        await().atMost(TestStore.TIMEOUT).until(() -> store.fetchMetric(1, "replica_restarts_total") >= 5);

        assertThat(store.getStatus(3).detail()).isEqualTo("the vote guard is waiting for nodes [1]");

        Files.delete(lock);
        assertThat(readRevisions(store.getReplica(2), ROW_COUNT)).containsExactly(2L);
    }

    @Test
    void aMajorityThatIsLowOnSpaceRefusesWritesAndServesReads() throws IOException {
        long lowFreeBytes = 40 << 20;
        store.setFreeBytes(1, lowFreeBytes);
        store.startAll();
        writeRows(store.getReplica(1), ROW_COUNT, 1);

        store.setFreeBytes(2, lowFreeBytes);
        store.awaitStatus(3, status -> !status.writable() && status.detail().contains("[1, 2] are almost full"));

        assertThat(store.getReplica(3).submitBatch(new byte[0]))
                .failsWithin(TestStore.TIMEOUT)
                .withThrowableThat()
                .withMessageContaining("almost full");
        assertThat(readRevisions(store.getReplica(3), ROW_COUNT)).containsExactly(1L);

        store.setFreeBytes(2, Long.MAX_VALUE);
        writeRows(store.getReplica(3), ROW_COUNT, 2);
        assertThat(readRevisions(store.getReplica(1), ROW_COUNT)).containsExactly(2L);
    }

    @Test
    void theSameFaultsLoseTheWriteWithoutTheGuard() throws IOException {
        store.disableVoteGuard();
        startOldDiskBesideLaggingNode();

        assertThat(readRevisions(store.getReplica(2), ROW_COUNT)).containsExactly(1L);
    }

    @Test
    void anOverrideEndsTheWait() throws IOException {
        startOldDiskBesideLaggingNode();

        store.createAdmin().overrideVoteGuard(2);
        store.createAdmin().overrideVoteGuard(3);

        writeRows(store.getReplica(2), ROW_COUNT, 3);
        assertThat(readRevisions(store.getReplica(3), ROW_COUNT)).containsExactly(3L);
    }

    @Test
    void anOverrideWaitsForAVoterThatIsLoading() throws IOException {
        startOldDiskBesideLaggingNode();
        String injectionPoint = "RaftServerImpl.startComplete";
        CompletableFuture<Void> loadGate = new CompletableFuture<>();
        CodeInjectionForTesting.put(injectionPoint, (localId, _, _) -> {
            if (localId.toString().equals("1")) {
                loadGate.join();
            }
            return true;
        });
        try {
            store.startNodes(1);
            store.createAdmin().overrideVoteGuard(2);
            store.createAdmin().overrideVoteGuard(3);

            await().during(Duration.ofSeconds(4))
                    .atMost(TestStore.TIMEOUT)
                    .until(() -> store.getStatus(3).detail().equals("the vote guard is waiting for nodes [1]"));
        } finally {
            CodeInjectionForTesting.remove(injectionPoint);
            loadGate.complete(null);
        }

        assertThat(readRevisions(store.getReplica(3), ROW_COUNT)).containsExactly(2L);
    }

    @Test
    void aListenerDropsItsRowsAfterAllVotersReturnWithOldDisks() throws IOException {
        store.startAll();
        writeRows(store.getReplica(1), ROW_COUNT, 1);
        store.stopNodes(1, 2, 3);
        for (int nodeId : List.of(1, 2, 3)) {
            store.saveDisk(nodeId);
        }
        store.startAll();
        store.startNodes(4);
        for (int entryCount = 0; entryCount < 100; entryCount++) {
            writeRows(store.getReplica(1), ROW_COUNT, 2);
        }
        assertThat(readRevisions(store.getReplica(4), ROW_COUNT)).containsExactly(2L);
        store.stopNodes(1, 2, 3);
        for (int nodeId : List.of(1, 2, 3)) {
            store.restoreDisk(nodeId);
        }

        store.startAll();

        await().atMost(TestStore.TIMEOUT)
                .ignoreExceptions()
                .untilAsserted(() -> assertThat(readRevisions(store.getReplica(4), ROW_COUNT))
                        .containsExactly(1L));
    }

    @Test
    void twoEmptyDisksWaitForAnOverride() throws IOException {
        store.takeSnapshotsOften();
        store.startAll();
        long revision = store.writeUntilLogIsPurged(ROW_COUNT, 1, 2, 3);
        store.stopNodes(1, 2);
        store.eraseDisk(1);
        store.eraseDisk(2);
        store.startNodes(1, 2);
        store.awaitStatus(3, status -> !status.writable());
        assertThat(store.getStatus(1).storeId()).isNull();

        store.createAdmin().overrideVoteGuard(1);

        assertThat(readRevisions(store.getReplica(2), ROW_COUNT)).containsExactly(revision);
    }

    @Test
    void anEmptyDiskReceivesASnapshotAndAllRestartFromTheirs() throws IOException {
        store.takeSnapshotsOften();
        store.startAll();
        long revision = store.writeUntilLogIsPurged(ROW_COUNT, 1, 2, 3);
        int follower = store.awaitLeader() % 3 + 1;

        store.stopNodes(follower);
        store.eraseDisk(follower);
        store.startNodes(follower);

        assertThat(readRevisions(store.getReplica(follower), ROW_COUNT)).containsExactly(revision);
        assertThat(store.fetchMetric(follower, "snapshots_installed_total")).isPositive();
        assertThat(store.getReplica(follower)
                        .readChanges(0, Integer.MAX_VALUE)
                        .entities()
                        .decode())
                .hasSize((int) revision * ROW_COUNT);

        store.stopNodes(1, 2, 3);
        store.startAll();
        assertThat(readRevisions(store.getReplica(follower), ROW_COUNT)).containsExactly(revision);
    }

    @Test
    void recoversFromDamageToEachKindOfFile() throws IOException {
        store.takeSnapshotsOften();
        store.startAll();
        long revision = store.writeUntilLogIsPurged(ROW_COUNT, 1, 2, 3);

        for (String pattern :
                List.of("log_.*", ".*[.]sst", "MANIFEST-[0-9]*", "raft-meta", "raft-meta.conf", "identity.json")) {
            store.stopNodes(2);
            List<Path> files = store.listFiles(2, pattern);
            assertThat(files).as(pattern).isNotEmpty();
            for (Path file : files) {
                byte[] bytes = Files.readAllBytes(file);
                Arrays.fill(bytes, bytes.length / 3, bytes.length * 2 / 3, (byte) 'x');
                Files.write(file, bytes);
            }
            store.startNodes(2);

            assertThat(readRevisions(store.getReplica(2), ROW_COUNT))
                    .as(pattern)
                    .containsExactly(revision);
        }
    }

    @Test
    void aFullDiskIsNotReportedAsLostAndRecoversWithSpace() throws IOException {
        StoreNodeOptions options = new TestStore(directory, 1).getOptions(1);
        AtomicLong freeBytes = new AtomicLong();
        ReplicaEvents events = ReplicaEvents.register(Metrics.createRegistry(), Tags.empty());
        try (DataDirectory data = new DataDirectory(options);
                PeerClient peers = new PeerClient(Credentials.NONE);
                ReplicaSupervisor supervisor = new ReplicaSupervisor(
                        options, data, freeBytes::get, System::currentTimeMillis, peers, events)) {
            data.createStore(List.of(data.getDiskId()));
            supervisor.start();
            await().atMost(TestStore.TIMEOUT)
                    .until(() -> supervisor.getStatus().detail().startsWith("the disk has 0 free bytes"));
            assertThat(supervisor.getPeerState().log()).isNull();

            freeBytes.set(Long.MAX_VALUE);

            await().atMost(TestStore.TIMEOUT).until(() -> supervisor.getStatus().writable());
        }
    }
}
