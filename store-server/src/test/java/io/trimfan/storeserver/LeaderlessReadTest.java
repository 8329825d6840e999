package io.trimfan.storeserver;

import static io.trimfan.storeserver.TestRows.createBatch;
import static io.trimfan.storeserver.TestRows.createWrite;
import static io.trimfan.storeserver.TestRows.writeRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.trimfan.core.feature.Scope;
import io.trimfan.core.row.RowFormat;
import io.trimfan.storeserver.raft.LogState;
import io.trimfan.storeserver.raft.RaftReplica;
import io.trimfan.storeserver.state.ShardReplica;
import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The two followers serve every acknowledged write, and prove absences, before they have elected a new leader. */
final class LeaderlessReadTest {
    @TempDir
    private Path directory;

    private TestStore store;

    @BeforeEach
    void startStore() throws IOException {
        store = new TestStore(directory, 3);
        store.startAll();
        IntStream.rangeClosed(1, 3)
                .forEach(nodeId -> await().atMost(TestStore.TIMEOUT).until(() -> findKnownCommitIndex(nodeId) != null));
    }

    @AfterEach
    void stopStore() {
        store.close();
    }

    @Test
    void aMajorityKnowsOfACommitBeforeItIsAcknowledged() {
        int leader = store.awaitLeader();
        for (int revision = 1; revision <= 100; revision++) {
            byte[] batch = createBatch(UUID.randomUUID(), 0, 0, createWrite(0, revision))
                    .encode();
            // The callback counts at the moment of the acknowledgement.
            long voterCount = await().atMost(TestStore.TIMEOUT)
                    .pollDelay(Duration.ZERO)
                    .ignoreExceptions()
                    .until(
                            () -> store.getReplica(leader)
                                    .submitBatch(batch)
                                    .thenApply(commit -> countVotersAt(commit.index()))
                                    .join(),
                            Objects::nonNull);
            assertThat(voterCount).isGreaterThanOrEqualTo(2);
        }
    }

    @Test
    void followersProveAnAbsenceWhileNoElectionCanFinish() throws ReflectiveOperationException {
        writeRows(store.getReplica(1), 1, 7);
        int leader = store.awaitLeader();
        List<Integer> followers = List.of(leader % 3 + 1, (leader + 1) % 3 + 1);
        // Ratis needs this lock to vote, to become a candidate and to append.
        synchronized (getRatisServer(followers.getFirst())) {
            synchronized (getRatisServer(followers.getLast())) {
                store.stopNodes(leader);
                long stopNanos = System.nanoTime();

                ShardReplica.Rows rows = await().atMost(TestStore.TIMEOUT)
                        .until(
                                () -> followers.stream()
                                        .map(nodeId -> store.getReplica(nodeId)
                                                .readRows(
                                                        new Scope[] {Scope.CANDIDATE, Scope.CANDIDATE},
                                                        new long[] {0, 1}))
                                        .filter(read -> read.readIndex().nanos() - stopNanos > 0)
                                        .findAny()
                                        .orElse(null),
                                Objects::nonNull);

                assertThat(RowFormat.readRevision(rows.rows()[0])).isEqualTo(7);
                assertThat(rows.rows()[1]).isNull();
            }
        }
    }

    @Test
    void aRestartedVoterReportsNoCommitIndexUntilALeaderConfirmsIt() throws IOException {
        // A snapshot gives a restarted node a commit index, which may be below those that it has confirmed.
        store.stopNodes(1, 2, 3);
        store.takeSnapshotsOften();
        store.startAll();
        var _ = store.writeUntilLogIsPurged(20, 1, 2, 3);
        store.stopNodes(1, 2, 3);
        store.startNodes(1, 2);

        for (int nodeId : List.of(1, 2)) {
            await().atMost(TestStore.TIMEOUT)
                    .ignoreExceptions()
                    .until(() -> getReplica(nodeId).findLogState() != null);
            assertThat(findKnownCommitIndex(nodeId)).isNull();
        }
    }

    private long countVotersAt(long commitIndex) {
        return IntStream.rangeClosed(1, 3)
                .mapToObj(this::findKnownCommitIndex)
                .filter(known -> known != null && known >= commitIndex)
                .count();
    }

    private RaftReplica getReplica(int nodeId) {
        return ((LocalReplica) store.getReplica(nodeId)).getReplica();
    }

    private @Nullable Long findKnownCommitIndex(int nodeId) {
        LogState state = getReplica(nodeId).findLogState();
        return state == null ? null : state.knownCommitIndex();
    }

    private Object getRatisServer(int nodeId) throws ReflectiveOperationException {
        Field field = RaftReplica.class.getDeclaredField("division");
        field.setAccessible(true);
        return field.get(getReplica(nodeId));
    }
}
