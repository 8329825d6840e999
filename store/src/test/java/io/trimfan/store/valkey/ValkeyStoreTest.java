package io.trimfan.store.valkey;

import static io.trimfan.core.feature.Scope.CANDIDATE;
import static io.trimfan.store.backend.StoreFutures.awaitResult;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.row.Row;
import io.trimfan.store.FeatureStore;
import io.trimfan.store.FeatureStoreContract;
import io.trimfan.store.StallingProxy;
import io.trimfan.store.backend.StoreFutures;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ValkeyStoreTest extends FeatureStoreContract {
    @TempDir
    Path directory;

    @AutoClose
    ValkeyServer server;

    @Override
    protected String createStore() throws IOException {
        server = new ValkeyServer(directory);
        return server.getUri();
    }

    private Row awaitRow(long id) {
        return await().atMost(ValkeyServer.TIMEOUT).ignoreExceptions().until(() -> fetchRow(id), Objects::nonNull);
    }

    private static List<CompletableFuture<Row[]>> startFetches(FeatureStore reader, int fetchCount) {
        return Stream.generate(() -> reader.fetchRows(CANDIDATE, new long[] {2}))
                .limit(fetchCount)
                .toList();
    }

    @Test
    void outageFailsOperationsAndLosesNoAcknowledgedWrite() throws IOException {
        long revision = writeRow(1, createGroup("tags", 1));

        server.killProcess();
        assertFailure(store.fetchRows(CANDIDATE, new long[] {1}), Code.UNAVAILABLE, "feature store");
        assertFailure(store.deleteEntities(CANDIDATE, new long[] {1}), Code.UNAVAILABLE, "feature store");
        assertThatThrownBy(() -> FeatureStore.open(uri)).hasMessageContaining("127.0.0.1:" + server.getPort());
        server.startProcess();

        assertThat(awaitRow(1).getRevision()).isEqualTo(revision);
    }

    @Test
    void malformedRowFailsNoOtherWriteAndBlocksNoExpiry() throws Throwable {
        checkMalformedRowFailsAlone(() -> server.runOkCommand("SET trimfan:candidate:7 malformed-row"));
    }

    @Test
    void fetchesFromPausedServerAreBounded() throws IOException {
        long revision = writeRow(1, createGroup("tags", 1));

        server.sendSignal("STOP");
        List<CompletableFuture<Row[]>> fetches = startFetches(store, 3000);
        assertFailure(fetches.getLast(), Code.UNAVAILABLE, "has not answered 1024 reads");
        assertFailure(fetches.get(1023), Code.UNAVAILABLE, "Timeout");
        server.sendSignal("CONT");

        assertThat(awaitRow(1).getRevision()).isEqualTo(revision);
    }

    @ParameterizedTest
    @ValueSource(strings = {"trimfan:candidate:", "HGET\r"})
    void fetchSucceedsDespiteStalledConnection(String stalledCommand) throws IOException {
        long revision = writeRow(1, createGroup("tags", 1));

        try (StallingProxy proxy = new StallingProxy(server.getPort(), stalledCommand);
                FeatureStore reader = FeatureStore.open("valkey://127.0.0.1:" + proxy.getPort())) {
            assertThat(fetchRow(reader, 1).getRevision()).isEqualTo(revision);
            assertThat(proxy.hasStalled()).isTrue();
        }
    }

    @Test
    void hedgedFetchesAreBoundedUntilStalledConnectionReconnects() throws IOException {
        long revision = writeRow(1, createGroup("tags", 1));

        try (StallingProxy proxy = new StallingProxy(server.getPort(), "trimfan:candidate:");
                FeatureStore reader = FeatureStore.open("valkey://127.0.0.1:" + proxy.getPort())) {
            // The hedge succeeds, and the first attempt still counts as one of the 1,024 pending reads.
            assertThat(fetchRow(reader, 2)).isNull();
            server.sendSignal("STOP");
            assertFailure(startFetches(reader, 1024).getLast(), Code.UNAVAILABLE, "has not answered 1024 reads");
            server.sendSignal("CONT");

            await().atMost(ValkeyServer.TIMEOUT).ignoreExceptions().untilAsserted(() -> {
                startFetches(reader, 1024).forEach(StoreFutures::awaitResult);
                assertThat(proxy.isStalledConnectionClosed()).isTrue();
                assertThat(proxy.getLaterTriggerCount()).isGreaterThanOrEqualTo(1024);
            });
            assertThat(fetchRow(reader, 1).getRevision()).isEqualTo(revision);
        }
    }

    @Test
    void restoredBackupRepeatsNoRevisionAndRegainsLayouts() throws IOException {
        try (ValkeyServer snapshotServer = new ValkeyServer(directory.resolve("snapshots"), "--appendonly", "no");
                FeatureStore writer = FeatureStore.open(snapshotServer.getUri() + "?durability=rebuildable")) {
            long savedRevision = awaitResult(writer.writeRows(CANDIDATE, createWrites(1, 1, createGroup("saved"))))[0];
            assertThat(snapshotServer.runCommand("SAVE")).isEqualTo("+OK");
            long lostRevision = awaitResult(writer.writeRows(CANDIDATE, createWrites(1, 1, createGroup("tags", 1))))[0];
            snapshotServer.killProcess();
            snapshotServer.startProcess();

            await().atMost(ValkeyServer.TIMEOUT)
                    .ignoreExceptions()
                    .untilAsserted(() ->
                            awaitResult(writer.writeRows(CANDIDATE, createWrites(1, 1, createGroup("tags", 2)))));

            try (FeatureStore reader = FeatureStore.open(snapshotServer.getUri())) {
                Row row = fetchRow(reader, 1);
                assertThat(row.getRevision()).isNotIn(savedRevision, lostRevision);
                assertThat(row.copyGroups()).containsExactlyInAnyOrder(createGroup("saved"), createGroup("tags", 2));
            }
        }
    }

    @Test
    void writerSyncsCurrentAofBeforeItAcknowledges() throws IOException {
        assertThat(server.runCommand("CONFIG SET appendfsync no")).isEqualTo("+OK");
        Path recordingFile = directory.resolve("fsyncs.jfr");
        try (FeatureStore writer = FeatureStore.open(uri + "?aof_directory=" + directory.resolve("appendonlydir"));
                Recording recording = new Recording()) {
            awaitResult(writer.writeRows(CANDIDATE, createWrites(1, 1, createGroup("tags"))));
            assertThat(server.runCommand("BGREWRITEAOF")).contains("started");
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            awaitResult(writer.writeRows(CANDIDATE, createWrites(2, 1, createGroup("tags"))));
            recording.stop();
            recording.dump(recordingFile);
        }

        assertThat(RecordingFile.readAllEvents(recordingFile))
                .map(event -> Path.of(event.getString("path")))
                .anySatisfy(file -> assertThat(file).content(ISO_8859_1).contains("trimfan:candidate:2"));
    }

    @Test
    void writeIsNotAcknowledgedWithWrongAofDirectory() {
        try (FeatureStore writer = FeatureStore.open(uri + "?aof_directory=" + directory)) {
            assertFailure(
                    writer.writeRows(CANDIDATE, createWrites(1, 1, createGroup("tags"))),
                    Code.UNAVAILABLE,
                    "no *.incr.aof file");
        }
    }

    @Test
    void rowOfNewerFormatIsNeitherReadNorOverwritten() throws IOException {
        assertThat(server.runCommand("SET trimfan:candidate:7 \"\\x02abcdefgh\""))
                .isEqualTo("+OK");

        assertThatThrownBy(() -> writeRow(7, createGroup("tags"))).hasMessageContaining("format version 2");
        assertFailure(store.fetchRows(CANDIDATE, new long[] {7}), Code.DATA_LOSS, "format version 2");
    }

    @Test
    void databasesAreSeparate() {
        writeRow(1, createGroup("tags"));

        try (FeatureStore otherDatabase = FeatureStore.open(uri + "/3")) {
            assertThat(fetchRow(otherDatabase, 1)).isNull();
        }
    }
}
