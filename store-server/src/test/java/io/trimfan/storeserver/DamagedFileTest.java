package io.trimfan.storeserver;

import static io.trimfan.storeserver.TestRows.readRevisions;
import static io.trimfan.storeserver.TestRows.writeRows;
import static io.trimfan.storeserver.TestStore.flipBit;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.trimfan.store.member.StoreMember;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Damage to one voter's files neither spreads nor stops another voter, and nothing else deletes a replica. */
final class DamagedFileTest {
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

    /** Node 3 may still consider itself the leader for a moment. */
    private int awaitReachableLeader() {
        return await().atMost(TestStore.TIMEOUT).until(store::awaitLeader, nodeId -> nodeId != 3);
    }

    @ParameterizedTest
    @CsvSource({"sst, false", "sst, true", "blob, false"})
    void aLeaderDoesNotSpreadItsDamagedSnapshot(String suffix, boolean isTruncated) throws IOException {
        if (suffix.equals("blob")) {
            store.setMinBlobBytes(1000);
        }
        int rowCount = 300;
        store.setSnapshotBytes(2 << 20);
        store.startAll();
        // A restart of node 3 would be a second failure if the leader found its damage first.
        store.closePeerPort(3);
        long revision = store.writeUntilLogIsPurged(rowCount, 1, 2);
        int leader = awaitReachableLeader();
        await().atMost(TestStore.TIMEOUT).ignoreExceptions().untilAsserted(() -> {
            List<Path> tables = store.listFiles(leader, ".*[.]" + suffix).stream()
                    .filter(file -> file.toString().contains("/sm/"))
                    .toList();
            assertThat(tables).isNotEmpty();
            for (Path table : tables) {
                try (RandomAccessFile content = new RandomAccessFile(table.toFile(), "rw")) {
                    if (isTruncated) {
                        content.setLength(100);
                    } else {
                        content.seek(100);
                        content.writeLong(-1);
                    }
                }
            }
        });

        store.openPeerPort(3);

        assertThat(readRevisions(store.getReplica(3), rowCount)).containsExactly(revision);
        assertThat(store.fetchMetric(3, "replica_restarts_total")).isZero();
        assertThat(readRevisions(store.getReplica(leader), rowCount)).containsExactly(revision);
    }

    @Test
    void aLeaderThatCannotReadItsLogIsReplaced() throws IOException {
        store.startAll();
        store.closePeerPort(3);
        // Each write fills a segment, and the leader keeps only two of them in memory.
        for (long revision = 1; revision <= 6; revision++) {
            writeRows(store.getReplica(1), 9000, revision);
        }
        int leader = awaitReachableLeader();
        for (Path segment : store.listFiles(leader, "log_[0-9]+-[0-9]+")) {
            flipBit(segment, Files.size(segment) / 2);
        }

        store.openPeerPort(3);

        assertThat(readRevisions(store.getReplica(3), ROW_COUNT)).containsExactly(6L);
        assertThat(readRevisions(store.getReplica(leader), ROW_COUNT)).containsExactly(6L);
    }

    /** A kill between the publication of a received snapshot and the purge of the log leaves this state. */
    @Test
    void aVoterWhoseLogEndsBeforeItsSnapshotCatchesUp() throws IOException {
        store.takeSnapshotsOften();
        store.startAll();
        Map<Path, byte[]> earlySegments = new HashMap<>();
        store.stopNodes(3);
        for (Path segment : store.listFiles(3, "log_.*")) {
            earlySegments.put(segment, Files.readAllBytes(segment));
        }
        store.startNodes(3);
        long revision = store.writeUntilLogIsPurged(ROW_COUNT, 1, 2, 3);
        store.stopNodes(3);
        for (Path segment : store.listFiles(3, "log_.*")) {
            Files.delete(segment);
        }
        for (Map.Entry<Path, byte[]> segment : earlySegments.entrySet()) {
            Files.write(segment.getKey(), segment.getValue());
        }

        store.startNodes(3);
        writeRows(store.getReplica(1), ROW_COUNT, revision + 1);

        assertThat(readRevisions(store.getReplica(3), ROW_COUNT)).containsExactly(revision + 1);
        assertThat(store.fetchMetric(3, "replica_restarts_total")).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDamagedListOfMembersIsRepaired(boolean isCopyLost) throws IOException {
        store.takeSnapshotsOften();
        store.startAll();
        long revision = store.writeUntilLogIsPurged(ROW_COUNT, 1, 2, 3);
        int leader = store.awaitLeader();
        int follower = leader % 3 + 1;
        store.stopNodes(follower);
        Path file = store.listFiles(follower, "raft-meta.conf").getFirst();
        // A peer's ID is field 1, of length 1.
        flipBit(file, Files.readString(file, StandardCharsets.ISO_8859_1).indexOf("\n\u0001" + (follower % 3 + 1)) + 2);
        if (isCopyLost) {
            Files.deleteIfExists(file.getParent().resolveSibling("members"));
        }

        store.startNodes(follower);

        store.awaitStatus(
                follower,
                status -> status.writable()
                        && status.voting()
                        && status.selectVoters().stream()
                                .map(StoreMember::id)
                                .toList()
                                .equals(List.of(1, 2, 3)));
        if (!isCopyLost) {
            assertThat(store.fetchMetric(follower, "replica_restarts_total")).isZero();
        }
        store.stopNodes(leader);
        writeRows(store.getReplica(follower), ROW_COUNT, revision + 1);
    }

    @Test
    void aReplicaThatFailsWithoutDamageIsKept() throws IOException {
        store.startAll();
        writeRows(store.getReplica(1), ROW_COUNT, 1);
        store.stopNodes(3);
        Path raftDirectory = store.getDirectory(3).resolve("raft");
        Path otherLog = Files.createDirectory(raftDirectory.resolve(new UUID(1, 2).toString()));
        Path sentinel = Files.createFile(raftDirectory.resolve("sentinel"));

        store.startNodes(3);

        await().atMost(TestStore.TIMEOUT).until(() -> store.fetchMetric(3, "replica_restarts_total") >= 5);
        assertThat(sentinel).exists();
        Files.delete(otherLog);
        assertThat(readRevisions(store.getReplica(3), ROW_COUNT)).containsExactly(1L);
    }
}
