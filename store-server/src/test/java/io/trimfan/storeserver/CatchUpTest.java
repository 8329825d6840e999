package io.trimfan.storeserver;

import static io.trimfan.storeserver.TestRows.readRevisions;
import static io.trimfan.storeserver.TestRows.writeRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.trimfan.storeserver.peer.PeerProxy;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A listener that has installed a snapshot, and receives no entries while the leader takes more snapshots. */
final class CatchUpTest {
    private static final int ROW_COUNT = 20;
    private static final int LEADER = 1;
    private static final int LISTENER = 2;

    @TempDir
    private Path directory;

    private TestStore store;
    private PeerProxy proxy;
    private long revision;

    @BeforeEach
    void startLaggingListener() throws IOException {
        store = new TestStore(directory, 1);
        store.takeSnapshotsOften();
        proxy = store.startProxy(LISTENER);
        store.startAll();
        revision = store.writeUntilLogIsPurged(ROW_COUNT, LEADER);
        proxy.setWithholdsEntries(true);
        store.startNodes(LISTENER);
        await().atMost(TestStore.TIMEOUT).until(() -> countInstallations() == 1);
        Set<Path> snapshots = new HashSet<>();
        writeUntil(() -> {
            store.listFiles(LEADER, "[0-9]+_[0-9]+").forEach(snapshot -> snapshots.add(snapshot.getFileName()));
            return snapshots.size() >= 5;
        });
    }

    @AfterEach
    void stopStore() throws IOException {
        store.close();
        proxy.close();
    }

    @Test
    void itCatchesUpFromTheLogWhichIsThenPurged() throws IOException {
        long appliedIndex = store.getStatus(LISTENER).appliedIndex();

        proxy.setWithholdsEntries(false);

        assertThat(readRevisions(store.getReplica(LISTENER), ROW_COUNT)).containsExactly(revision);
        assertThat(countInstallations()).isOne();
        writeUntil(() -> findFirstLogIndex() > appliedIndex + 1);
    }

    @Test
    void aLeaderThatIsLowOnSpacePurgesItsLog() throws IOException {
        long appliedIndex = store.getStatus(LISTENER).appliedIndex();
        await().atMost(TestStore.TIMEOUT).ignoreExceptions().until(() -> findFirstLogIndex() <= appliedIndex + 1);

        store.setFreeBytes(LEADER, 64 << 20);

        await().atMost(TestStore.TIMEOUT).ignoreExceptions().until(() -> findFirstLogIndex() > appliedIndex + 1);
    }

    private double countInstallations() throws IOException {
        return store.fetchMetric(LISTENER, "snapshots_installed_total");
    }

    private long findFirstLogIndex() throws IOException {
        return store.listFiles(LEADER, "log_.*").stream()
                .mapToLong(file -> Long.parseLong(file.getFileName().toString().replaceAll("^\\D+|-.*", "")))
                .min()
                .orElseThrow();
    }

    /** A listing of files throws if one is deleted meanwhile. */
    private void writeUntil(Callable<Boolean> condition) {
        await().atMost(TestStore.TIMEOUT)
                .pollInterval(Duration.ofMillis(10))
                .ignoreExceptions()
                .until(() -> {
                    writeRows(store.getReplica(LEADER), ROW_COUNT, ++revision);
                    return condition.call();
                });
    }
}
