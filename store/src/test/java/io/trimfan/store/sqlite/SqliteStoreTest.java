package io.trimfan.store.sqlite;

import static io.trimfan.core.feature.Scope.CANDIDATE;
import static io.trimfan.store.backend.StoreFutures.awaitResult;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.trimfan.core.TrimfanException.Code;
import io.trimfan.node.Credentials;
import io.trimfan.store.FeatureStore;
import io.trimfan.store.FeatureStoreContract;
import io.trimfan.store.RecordingListener;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SqliteStoreTest extends FeatureStoreContract {
    @TempDir
    Path directory;

    /** Writes one group of 500 entities, and exits without closing the store. */
    static final class WriterProcess {
        private WriterProcess() {}

        public static void main(String[] arguments) {
            FeatureStore processStore = FeatureStore.open(arguments[0]);
            for (int firstId = 0; firstId < 500; firstId += 50) {
                awaitResult(processStore.writeRows(CANDIDATE, createWrites(firstId, 50, createGroup(arguments[1]))));
            }
            Runtime.getRuntime().halt(0);
        }
    }

    private Path getFile() {
        return directory.resolve("new directory?mode=ro#%41/features.db");
    }

    @Override
    protected String createStore() {
        return "sqlite:" + getFile();
    }

    private void executeSql(String sql) throws SQLException {
        try (Connection connection =
                        DriverManager.getConnection("jdbc:sqlite:" + getFile().toUri());
                Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }

    @Test
    void pathIsNotInterpretedAsUri() {
        assertThat(getFile()).isRegularFile();
    }

    @Test
    void severalProcessesCreateAndWriteOneFile() throws Exception {
        String sharedUri = "sqlite:" + directory.resolve("shared.db");
        List<Process> processes = new ArrayList<>();
        for (String group : List.of("a", "b", "c")) {
            processes.add(new ProcessBuilder(
                            Path.of(System.getProperty("java.home"), "bin", "java")
                                    .toString(),
                            "-Djava.io.tmpdir=" + Files.createDirectory(directory.resolve(group)),
                            "-cp",
                            System.getProperty("java.class.path"),
                            WriterProcess.class.getName(),
                            sharedUri,
                            group)
                    .redirectErrorStream(true)
                    .start());
        }
        for (Process process : processes) {
            String output = process.inputReader().readAllAsString();
            assertThat(process.waitFor()).as(output).isZero();
        }

        try (FeatureStore reader = FeatureStore.open(sharedUri)) {
            assertThat(awaitResult(
                            reader.fetchRows(CANDIDATE, LongStream.range(0, 500).toArray())))
                    .allMatch(row -> row.getLayouts().size() == 3);
        }
    }

    @Test
    void malformedRowIsAnErrorAndCanBeDeleted() throws SQLException {
        writeRow(7, createGroup("tags", 1));
        executeSql("UPDATE candidate_rows SET row = substr(row, 1, 15)");

        assertFailure(store.fetchRows(CANDIDATE, new long[] {7}), Code.DATA_LOSS, "candidate id=7");
        assertThat(awaitResult(store.deleteEntities(CANDIDATE, new long[] {7}))).isOne();
    }

    @Test
    void malformedRowFailsNoOtherWriteAndBlocksNoExpiry() throws Throwable {
        checkMalformedRowFailsAlone(
                () -> executeSql("UPDATE candidate_rows SET row = substr(row, 1, 15) WHERE id = 7"));
    }

    @Test
    void failedTransactionWritesNothingAndLaterWritesSucceed() throws SQLException {
        executeSql("CREATE TRIGGER fault BEFORE INSERT ON candidate_rows WHEN new.id = 2 BEGIN SELECT json('{'); END");

        assertFailure(
                store.writeRows(CANDIDATE, createWrites(1, 2, createGroup("tags"))), Code.UNAVAILABLE, "features.db");

        assertThat(fetchRow(1)).isNull();
        assertThat(writeRow(1, createGroup("tags"))).isEqualTo(fetchRow(1).getRevision());
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "-wal", "-shm"})
    void replacedFileIsNeitherReadNorWrittenNorProven(String suffix) throws IOException {
        RecordingListener listener = new RecordingListener(1);
        store.subscribe(listener);
        writeRow(1, createGroup("tags"));
        long startNanos = listener.awaitProof(1);
        Path file = Path.of(getFile() + suffix);

        Files.delete(file);
        Files.createFile(file);
        long endNanos = System.nanoTime();

        assertFailure(store.fetchRows(CANDIDATE, new long[] {1}), Code.UNAVAILABLE, "removed or replaced");
        assertFailure(
                store.writeRows(CANDIDATE, createWrites(2, 1, createGroup("tags"))),
                Code.UNAVAILABLE,
                "removed or replaced");
        await().during(Duration.ofSeconds(1)).until(() -> !listener.isCovered(1, startNanos, endNanos));
    }

    @Test
    void logOfAReplacedFileGoesToItsOwnDatabase() throws Exception {
        Path file = directory.resolve("live.db");
        Path movedFile = directory.resolve("moved.db");
        Path restoredFile = directory.resolve("restored.db");
        FeatureStore.open("sqlite:" + restoredFile).close();
        try (FeatureStore live = FeatureStore.open("sqlite:" + file)) {
            awaitResult(live.writeRows(CANDIDATE, createWrites(1, 1, createGroup("tags"))));
            Files.move(file, movedFile);
            Files.move(restoredFile, file);

            assertThatThrownBy(() -> FeatureStore.open("sqlite:" + file).close())
                    .hasMessageContaining("live.db-wal is the log of");
        }

        assertThat(hasFirstRow(file)).isFalse();
        assertThat(hasFirstRow(movedFile)).isTrue();
    }

    @Test
    void copyOfTheWholeDirectoryKeepsItsLog() throws IOException {
        writeRow(1, createGroup("tags"));
        for (String suffix : List.of("", "-wal", "-wal-owner")) {
            Files.copy(Path.of(getFile() + suffix), directory.resolve("copy.db" + suffix));
        }

        assertThat(hasFirstRow(directory.resolve("copy.db"))).isTrue();
    }

    private static boolean hasFirstRow(Path file) {
        try (FeatureStore reader = FeatureStore.open("sqlite:" + file)) {
            return awaitResult(reader.fetchRows(CANDIDATE, new long[] {1}))[0] != null;
        }
    }

    @Test
    void copyWithARollbackJournalIsOpenedInWalMode() throws SQLException {
        Path copy = directory.resolve("copy.db");
        executeSql("VACUUM INTO '%s'".formatted(copy));

        try (FeatureStore _ = FeatureStore.open("sqlite:" + copy)) {
            assertThat(directory.resolve("copy.db-wal")).exists();
        }
    }

    @Test
    void readOnlyCopyWithARollbackJournalIsRead() throws Exception {
        writeRow(1, createGroup("tags"));
        Path copy = directory.resolve("copy.db");
        executeSql("VACUUM INTO '%s'".formatted(copy));
        // Unlike file permissions, a write version above 2 makes the database read-only for root too.
        byte[] content = Files.readAllBytes(copy);
        content[18] = 3;
        Files.write(copy, content);

        assertThat(hasFirstRow(copy)).isTrue();
    }

    @Test
    void fenceStopsAWriterThatDoesNotKnowIt() {
        FeatureStore.setFenced(uri, Credentials.NONE, true);

        assertThatThrownBy(() -> executeSql("REPLACE INTO user_rows VALUES (7, x'00')"))
                .hasMessageContaining("takes no writes");
    }

    @Test
    void otherFormatsAreRefused() throws Exception {
        executeSql("PRAGMA user_version = 2");
        Path textFile = Files.writeString(directory.resolve("rows.csv"), "id,ctr\n1,0.5\n");

        assertThatThrownBy(() -> FeatureStore.open(uri)).hasMessageContaining("schema version 2, expected 1");
        assertThatThrownBy(() -> FeatureStore.open("sqlite:" + textFile)).hasMessageContaining("not a database");
        assertThat(textFile).hasContent("id,ctr\n1,0.5\n");
    }
}
