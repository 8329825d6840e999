package io.trimfan.systemtest.store;

import static io.trimfan.core.catalog.Scope.CANDIDATE;
import static io.trimfan.systemtest.TestCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.trimfan.core.testing.Programs;
import io.trimfan.store.backend.ShardState;
import io.trimfan.store.valkey.ValkeyKeys;
import io.trimfan.systemtest.Cli;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults in the shard of the first slot. */
abstract class StoreNodeContract extends StoreNodeFixture {
    private static final long[] IDS = LongStream.range(0, 100)
            .filter(id -> ValkeyKeys.getSlot(CANDIDATE, id) < 5000)
            .toArray();

    private String primary;
    private String replica;

    @TempDir
    Path backups;

    StoreNodeContract(String program) {
        super(program);
    }

    @BeforeEach
    void findRoles() {
        waitUntilAllReady();
        writeRows();
        boolean swapped = getShard().primary().equals(cluster.getNode("store-3").address());
        primary = swapped ? "store-3" : "store-0";
        replica = swapped ? "store-0" : "store-3";
    }

    private ShardState getShard() {
        return store.getShardStates().stream()
                .filter(shard -> shard.slots().get(0))
                .findFirst()
                .orElseThrow();
    }

    /** Repeats the write until it is acknowledged, and returns its revisions. */
    @CanIgnoreReturnValue
    private long[] writeRows() {
        return writeRows(IDS);
    }

    private void assertRevisions(long[] expectedRevisions) {
        assertThat(fetchRevisions(IDS)).isEqualTo(expectedRevisions);
    }

    private void backUpDisk(String id) throws IOException {
        Path source = cluster.getDataDirectory(id);
        cluster.pauseNode(id);
        try (Stream<Path> files = Files.walk(source)) {
            for (Path file : files.toList()) {
                Files.copy(file, backups.resolve(id).resolve(source.relativize(file)));
            }
        }
        cluster.resumeNode(id);
    }

    /** Kills the node, and gives it the disk of its backup, or else none. */
    private void replaceDisk(String id) throws Exception {
        cluster.killNode(id);
        MoreFiles.deleteRecursively(cluster.getDataDirectory(id), RecursiveDeleteOption.ALLOW_INSECURE);
        if (Files.exists(backups.resolve(id))) {
            Programs.runProgram(new ProcessBuilder(
                    "mv",
                    backups.resolve(id).toString(),
                    cluster.getDataDirectory(id).toString()));
        }
    }

    private long countLogLines(String id, String text) throws IOException {
        return Files.readString(cluster.getLogFile(id))
                .lines()
                .filter(line -> line.contains(text))
                .count();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void primaryThatRestartsWithOldOrEmptyDiskLosesNothing(boolean empty) throws Exception {
        if (!empty) {
            backUpDisk(primary);
        }
        long[] revisions = writeRows();

        replaceDisk(primary);
        cluster.launchNode(primary);

        assertRevisions(revisions);
        findRoles();
    }

    @Test
    void writesResumeWhilePrimaryIsPaused() {
        cluster.pauseNode(primary);
        long[] revisions = writeRows();
        cluster.resumeNode(primary);

        assertRevisions(revisions);
    }

    @Test
    void replicaThatMissedWritesIsNotPromoted() throws IOException {
        cluster.killNode(replica);
        long[] revisions = writeRows();
        long refusalCount = countLogLines(replica, "which has writes that it lacks");

        cluster.killNode(primary);
        cluster.launchNode(replica);
        await().atMost(TIMEOUT).until(() -> countLogLines(replica, "which has writes that it lacks") > refusalCount);
        cluster.launchNode(primary);

        assertRevisions(revisions);
    }

    @Test
    void wholeStoreRestartsWithOneOldDiskAndLosesNothing() throws Exception {
        backUpDisk(primary);
        long[] revisions = writeRows();

        nodeIds.parallelStream().forEach(cluster::killNode);
        replaceDisk(primary);
        nodeIds.forEach(cluster::launchNode);

        assertRevisions(revisions);
    }

    @Test
    void shardThatIsRestoredFromBackupServesOnceAccepted() throws Exception {
        long[] savedRevisions = writeRows();
        backUpDisk(primary);
        writeRows();

        replaceDisk(replica);
        replaceDisk(primary);
        List.of(primary, replica).forEach(cluster::launchNode);
        await().atMost(TIMEOUT).until(() -> getShard().status() == ShardState.Status.REGRESSED);
        assertThat(Cli.runCommand("admin", "store-status", "--feature-store", getUri())
                        .assertSuccess()
                        .stdout())
                .contains("regressed", "accept-store-restore");
        assertThat(cluster.isReady(primary)).isFalse();

        assertThat(Cli.runCommand("admin", "accept-store-restore", "--feature-store", getUri())
                        .assertSuccess()
                        .stdout())
                .contains(cluster.getNode(primary).address().toString());

        assertRevisions(savedRevisions);
    }
}
