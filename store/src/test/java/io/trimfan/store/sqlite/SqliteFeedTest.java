package io.trimfan.store.sqlite;

import static io.trimfan.core.feature.Scope.CANDIDATE;
import static io.trimfan.core.feature.Scope.USER;
import static io.trimfan.store.FeatureStoreContract.createGroup;
import static io.trimfan.store.FeatureStoreContract.createWrites;
import static io.trimfan.store.backend.StoreFutures.awaitResult;
import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.store.FeatureStore;
import io.trimfan.store.RecordingListener;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SqliteFeedTest {
    private final RecordingListener listener = new RecordingListener(1);

    @TempDir
    Path directory;

    @AutoClose
    private FeatureStore store;

    @AutoClose
    private SqliteFeed feed;

    private Path file;

    @BeforeEach
    void openStore() throws IOException {
        file = directory.resolve("features.db");
        store = FeatureStore.open("sqlite:" + file);
        feed = new SqliteFeed(
                () -> SqliteConnection.connect(file), SqliteFiles.identify(file), SqliteConnection::getTable, listener);
    }

    @Test
    void subscriberLearnsOfEveryWriteAndDeletionBeforeTheProof() {
        awaitResult(store.writeRows(CANDIDATE, createWrites(-1, 1, createGroup("tags"))));
        store.subscribe(listener);
        long startNanos = listener.awaitProof(0);
        awaitResult(store.writeRows(CANDIDATE, createWrites(0, 20_000, createGroup("tags"))));
        awaitResult(store.deleteEntities(CANDIDATE, new long[] {-1}));
        listener.awaitCoverage(0, startNanos);

        assertThat(listener.getChangedIds(CANDIDATE).stream().sorted().toList())
                .isEqualTo(LongStream.range(-1, 20_000).boxed().toList());
    }

    @Test
    void writerThatKnowsNothingOfTheFeedIsReported() throws SQLException {
        long startNanos = pollUntilProven();
        executeSql("REPLACE INTO user_rows VALUES (7, x'00')");
        long endNanos = pollUntilProven();

        assertThat(listener.getChangedIds(USER)).containsExactly(7L);
        assertThat(listener.isCovered(0, startNanos, endNanos)).isTrue();
        try (Connection connection = SqliteConnection.connect(file);
                Statement statement = connection.createStatement()) {
            assertThat(statement.executeQuery("PRAGMA user_version").getInt(1)).isOne();
        }
    }

    @Test
    void restoredBackupLeavesAGapEvenAtTheSameSequenceNumber() throws SQLException {
        long startNanos = pollUntilProven();
        executeSql("BACKUP TO " + directory.resolve("backup.db"));
        executeSql("REPLACE INTO user_rows VALUES (7, x'00')");
        executeSql("RESTORE FROM " + directory.resolve("backup.db"));

        assertGapAfter(startNanos);
    }

    @Test
    void backupWithoutTheTriggersGetsThemAgain() throws SQLException {
        executeSql("BACKUP TO " + directory.resolve("backup.db"));
        long startNanos = pollUntilProven();
        executeSql("RESTORE FROM " + directory.resolve("backup.db"));

        assertGapAfter(startNanos);
    }

    @Test
    void subscriberThatFallsBehindTheRetainedChangesHasAGap() throws SQLException {
        long startNanos = pollUntilProven();
        executeSql("WITH RECURSIVE ids(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids LIMIT 1100000)"
                + " INSERT INTO changes (scope, id) SELECT 0, id FROM ids");

        assertGapAfter(startNanos);
    }

    private void assertGapAfter(long startNanos) throws SQLException {
        long recoveryNanos = pollUntilProven();
        assertThat(listener.isCovered(0, startNanos, recoveryNanos)).isFalse();
        executeSql("REPLACE INTO candidate_rows VALUES (8, x'00')");
        assertThat(listener.isCovered(0, recoveryNanos, pollUntilProven())).isTrue();
        assertThat(listener.getChangedIds(CANDIDATE)).containsExactly(8L);
    }

    /** Returns a time that a proof covers. */
    private long pollUntilProven() {
        for (int count = 0; count < 4; count++) {
            feed.poll();
        }
        long nanos = System.nanoTime();
        feed.poll();
        return nanos;
    }

    private void executeSql(String sql) throws SQLException {
        try (Connection connection = SqliteConnection.connect(file);
                Statement statement = connection.createStatement()) {
            statement.executeUpdate(sql);
        }
    }
}
