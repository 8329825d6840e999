package io.trimfan.storeserver;

import static io.trimfan.storeserver.TestRows.readRevisions;
import static io.trimfan.storeserver.TestRows.writeRows;
import static io.trimfan.storeserver.TestStore.flipBit;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.trimfan.node.Credentials;
import io.trimfan.store.FeatureStore;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A single member has the only copy of its rows. */
final class SingleMemberTest {
    private static final int ROW_COUNT = 20;

    @TempDir
    private Path directory;

    private TestStore store;

    @BeforeEach
    void createStore() {
        store = new TestStore(directory, 1);
    }

    @AfterEach
    void stopStore() {
        store.close();
    }

    /** Writes revisions 1 to 3 in entries of equal size, stops the node, and returns their segment. */
    private Path writeLog() throws IOException {
        store.startAll();
        for (long revision = 1; revision <= 3; revision++) {
            writeRows(store.getReplica(1), ROW_COUNT, revision);
        }
        store.stopNodes(1);
        return store.listFiles(1, "log_inprogress_.*").getFirst();
    }

    @ParameterizedTest
    @ValueSource(strings = {"bit", "bit without applied-index", "truncation"})
    void aLogThatLacksAcknowledgedWritesIsKeptAndNotServedUntilAnOverride(String damage) throws IOException {
        Path segment = writeLog();
        if (damage.equals("truncation")) {
            try (RandomAccessFile content = new RandomAccessFile(segment.toFile(), "rw")) {
                content.setLength(content.length() / 2);
            }
        } else {
            flipBit(segment, Files.size(segment) / 2);
        }
        if (damage.endsWith("applied-index")) {
            Files.deleteIfExists(store.getDirectory(1).resolve("applied-index"));
        }
        byte[] content = Files.readAllBytes(segment);

        store.startNodes(1);

        await().atMost(TestStore.TIMEOUT)
                .until(() -> store.getStatus(1).readable() || store.fetchMetric(1, "replica_restarts_total") >= 3);
        assertThat(store.getStatus(1).readable()).isFalse();
        store.awaitStatus(1, status -> status.detail().contains("the log is intact only up to"));
        assertThat(segment).hasBinaryContent(content);

        store.createAdmin().overrideVoteGuard(1);
        assertThat(readRevisions(store.getReplica(1), ROW_COUNT)).containsExactly(1L);
    }

    @Test
    void aTornLastEntryIsDropped() throws IOException {
        Path segment = writeLog();
        try (RandomAccessFile content = new RandomAccessFile(segment.toFile(), "rw")) {
            content.seek(content.length());
            content.write(new byte[] {100, 8, 1});
            content.write(new byte[4096]);
        }

        store.startNodes(1);

        assertThat(readRevisions(store.getReplica(1), ROW_COUNT)).containsExactly(3L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aMemberWithoutAnIntactIdentityKeepsItsStore(boolean isDeleted) throws IOException {
        store.startAll();
        writeRows(store.getReplica(1), ROW_COUNT, 1);
        UUID storeId = store.getStatus(1).storeId();
        store.stopNodes(1);
        Path identityFile = store.getDirectory(1).resolve("identity.json");
        if (isDeleted) {
            Files.delete(identityFile);
        } else {
            flipBit(identityFile, Files.size(identityFile) / 2);
        }

        store.startNodes(1, 2);

        for (int nodeId : List.of(1, 2)) {
            assertThat(readRevisions(store.getReplica(nodeId), ROW_COUNT)).containsExactly(1L);
            assertThat(store.getStatus(nodeId).storeId()).isEqualTo(storeId);
        }
    }

    @Test
    void aFencedShardIsNotReportedAsWritable() throws IOException {
        store.startAll();
        FeatureStore.setFenced(store.getUri(), Credentials.NONE, true);
        assertThat(store.fetchMetric(1, "writable")).isZero();

        store.stopNodes(1);
        store.startAll();
        assertThat(store.createAdmin().fetchReport().shards().getFirst().writable())
                .isFalse();
        assertThat(store.getStatus(1).detail()).contains("resume-store-writes");

        FeatureStore.setFenced(store.getUri(), Credentials.NONE, false);
        await().atMost(TestStore.TIMEOUT).until(() -> store.fetchMetric(1, "writable") == 1);
    }
}
