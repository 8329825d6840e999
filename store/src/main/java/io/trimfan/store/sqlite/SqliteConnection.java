package io.trimfan.store.sqlite;

import com.google.common.util.concurrent.Uninterruptibles;
import io.trimfan.core.Bytes;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.change.EntityChange;
import io.trimfan.core.change.EntityKey;
import io.trimfan.core.change.MoveMark;
import io.trimfan.core.change.StoredEntity;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.store.backend.IdPage;
import io.trimfan.store.backend.StoreBackend.EncodedRows;
import io.trimfan.store.backend.StoreFutures;
import io.trimfan.store.backend.WriteFence;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.sqlite.SQLiteConfig;
import org.sqlite.SQLiteErrorCode;

/** The schema and SQL of the SQLite store. One thread uses a connection at a time. */
final class SqliteConnection implements AutoCloseable {
    private static final int SCHEMA_VERSION = 1;

    /** Replaces the schema version until a restore or copy has been verified, so that earlier releases refuse the file too. */
    private static final int IMPORTING_VERSION = -1;

    /** Replaces the schema version together with the mark {@code MOVED}, so that a read needs no further query. */
    static final int MOVED_VERSION = -2;

    private static final Duration LOCK_TIMEOUT = Duration.ofSeconds(60);
    private static final Duration LOCK_RETRY_INTERVAL = Duration.ofMillis(20);

    /** Holds a dozen rows of 1.2 KB, where the default 4 KB page holds three. */
    private static final int PAGE_BYTES = 16_384;

    interface Transaction {
        void run() throws SQLException;
    }

    private final Connection connection;
    private final Map<String, PreparedStatement> statementsBySql = new HashMap<>();

    private SqliteConnection(Connection connection) {
        this.connection = connection;
    }

    static Connection connect(Path file) throws SQLException {
        SQLiteConfig config = new SQLiteConfig();
        config.setBusyTimeout((int) LOCK_TIMEOUT.toMillis());
        config.setPageSize(PAGE_BYTES);
        config.setSynchronous(SQLiteConfig.SynchronousMode.FULL);
        config.setGetGeneratedKeys(false);
        config.setPragma(SQLiteConfig.Pragma.MMAP_SIZE, Long.toString(Long.MAX_VALUE));
        config.setPragma(SQLiteConfig.Pragma.SECURE_DELETE, "true");
        return config.createConnection("jdbc:sqlite:" + file.toUri());
    }

    static SqliteConnection open(Path file) throws SQLException {
        SqliteConnection connection = new SqliteConnection(connect(file));
        try {
            connection.prepareSchema(file);
            return connection;
        } catch (SQLException | RuntimeException e) {
            connection.close();
            throw e;
        }
    }

    private void prepareSchema(Path file) throws SQLException {
        int version = readVersion();
        if (version == 0) {
            enableWal();
            runTransaction(() -> {
                executeSql("CREATE TABLE IF NOT EXISTS layouts (id INTEGER PRIMARY KEY, json BLOB NOT NULL)");
                for (Scope scope : List.of(Scope.USER, Scope.CANDIDATE)) {
                    executeSql("CREATE TABLE IF NOT EXISTS " + getTable(scope)
                            + " (id INTEGER PRIMARY KEY, row BLOB NOT NULL)");
                }
                // Another process may have created the schema and started an import meanwhile.
                if (readVersion() == 0) {
                    executeSql("PRAGMA user_version = " + SCHEMA_VERSION);
                }
            });
        } else if (version != SCHEMA_VERSION && version != IMPORTING_VERSION && version != MOVED_VERSION) {
            throw new TrimfanException(
                    Code.FAILED_PRECONDITION,
                    "SQLite feature store %s has schema version %d, expected %d",
                    file,
                    version,
                    SCHEMA_VERSION);
        }
        try {
            // A copy by VACUUM INTO has the schema, but a rollback journal, with which a read-only one can still be
            // read.
            enableWal();
        } catch (SQLException e) {
            if (e.getErrorCode() != SQLiteErrorCode.SQLITE_READONLY.code) {
                throw e;
            }
            discardStatements();
        }
        // A process that does not know these tables still reads every row, so they need no new schema version.
        for (Scope scope : List.of(Scope.USER, Scope.CANDIDATE)) {
            String table = getMetadataTable(scope);
            executeSql("CREATE TABLE IF NOT EXISTS " + table
                    + " (id INTEGER PRIMARY KEY, metadata BLOB NOT NULL, expiry_ms INTEGER NOT NULL)");
            executeSql("CREATE INDEX IF NOT EXISTS %1$s_by_expiry ON %1$s (expiry_ms)".formatted(table));
        }
    }

    private int readVersion() throws SQLException {
        try (ResultSet result = prepareStatement("PRAGMA user_version").executeQuery()) {
            return result.getInt(1);
        }
    }

    /** Throws if the store has an unfinished import, or has moved. */
    void checkComplete() throws SQLException {
        int version = readVersion();
        if (version == MOVED_VERSION) {
            throw MoveMark.createMovedRefusal();
        }
        if (version == IMPORTING_VERSION) {
            throw new SQLException(
                    "a restore or copy into it has not finished, so it may lack rows. Wait for that command. If it has failed"
                            + " or was killed, stop the processes that use the store, delete the file with its -wal and -shm files, and repeat the command");
        }
    }

    /** Only an empty store is marked, so that the advice to delete a marked one loses no acknowledged write. */
    void startImport() throws SQLException {
        runTransaction(() -> {
            checkComplete();
            if (isFenced()) {
                throw WriteFence.createRefusal();
            }
            for (Scope scope : List.of(Scope.USER, Scope.CANDIDATE)) {
                String sql = "SELECT 1 FROM " + getTable(scope) + " UNION ALL SELECT 1 FROM " + getMetadataTable(scope);
                try (ResultSet result = prepareStatement(sql).executeQuery()) {
                    if (result.next()) {
                        throw new TrimfanException(
                                Code.FAILED_PRECONDITION,
                                "another client wrote to the target; stop all writers, and repeat this with a new, empty target");
                    }
                }
            }
            executeSql("PRAGMA user_version = " + IMPORTING_VERSION);
        });
    }

    void finishImport() throws SQLException {
        runTransaction(() -> executeSql("PRAGMA user_version = " + SCHEMA_VERSION));
    }

    // This statement upgrades a read lock, so SQLite ignores the busy timeout when two processes create the file.
    private void enableWal() throws SQLException {
        long deadlineNanos = System.nanoTime() + LOCK_TIMEOUT.toNanos();
        while (true) {
            try {
                executeSql("PRAGMA journal_mode = WAL");
                return;
            } catch (SQLException e) {
                if (e.getErrorCode() != SQLiteErrorCode.SQLITE_BUSY.code || System.nanoTime() - deadlineNanos > 0) {
                    throw e;
                }
                Uninterruptibles.sleepUninterruptibly(LOCK_RETRY_INTERVAL);
            }
        }
    }

    /** Runs {@code transaction} under the file's write lock, and returns after the fsync. */
    void runTransaction(Transaction transaction) throws SQLException {
        executeSql("BEGIN IMMEDIATE");
        try {
            transaction.run();
            executeSql("COMMIT");
        } catch (Throwable failure) {
            try {
                executeSql("ROLLBACK");
            } catch (SQLException alreadyRolledBack) {
                failure.addSuppressed(alreadyRolledBack);
            }
            throw failure;
        }
    }

    /** Moves the log's pages into the file that this connection opened. Returns false if another connection prevents it. */
    boolean truncateWal() throws SQLException {
        try (ResultSet result =
                prepareStatement("PRAGMA wal_checkpoint(TRUNCATE)").executeQuery()) {
            return result.getInt(1) == 0;
        }
    }

    boolean isFenced() throws SQLException {
        try (ResultSet result = prepareStatement("SELECT 1 FROM sqlite_schema WHERE name = 'fence_user_rows_insert'")
                .executeQuery()) {
            return result.next();
        }
    }

    /** The fence consists of triggers, so it stops the writers of every release. */
    void setFenced(boolean fenced, long ownerId) throws SQLException {
        runTransaction(() -> {
            executeSql("CREATE TABLE IF NOT EXISTS fence_owner (id INTEGER NOT NULL)");
            boolean isOwner = prepareStatement("DELETE FROM fence_owner WHERE id = ?", ownerId)
                            .executeUpdate()
                    > 0;
            if (!fenced && !isOwner && ownerId != WriteFence.ANY_OWNER) {
                return;
            }
            executeSql("DELETE FROM fence_owner");
            if (fenced) {
                prepareStatement("INSERT INTO fence_owner VALUES (?)", ownerId).executeUpdate();
            }
            setRefusingTriggers("fence", fenced ? "TRUE" : null, WriteFence.MESSAGE);
        });
    }

    /** Makes every change of an entity fail while the SQL {@code condition} holds. Null removes the triggers. */
    private void setRefusingTriggers(String prefix, @Nullable String condition, String message) throws SQLException {
        for (Scope scope : List.of(Scope.USER, Scope.CANDIDATE)) {
            for (String table : List.of(getTable(scope), getMetadataTable(scope))) {
                for (String event : List.of("insert", "update", "delete")) {
                    String trigger = prefix + "_" + table + "_" + event;
                    executeSql(
                            condition == null
                                    ? "DROP TRIGGER IF EXISTS " + trigger
                                    : "CREATE TRIGGER IF NOT EXISTS %s BEFORE %s ON %s WHEN %s BEGIN SELECT RAISE(ABORT, '%s'); END"
                                            .formatted(trigger, event, table, condition, message));
                }
            }
        }
    }

    MoveMark readMoveMark() throws SQLException {
        if (queryIds("SELECT 1 FROM sqlite_schema WHERE name = 'move_mark'").length == 0) {
            return MoveMark.NONE;
        }
        try (ResultSet result = prepareStatement("SELECT mark FROM move_mark").executeQuery()) {
            return MoveMark.decode(result.next() ? result.getBytes(1) : null);
        }
    }

    /** Call it in a transaction. Only the first mark changes the schema, which leaves a gap in the change feed. */
    void writeMoveMark(MoveMark mark) throws SQLException {
        executeSql("CREATE TABLE IF NOT EXISTS move_mark (mark BLOB NOT NULL, stops_writes INTEGER NOT NULL)");
        // Writers of earlier releases do not read the mark.
        setRefusingTriggers("move", "(SELECT stops_writes FROM move_mark)", MoveMark.PAUSED_MESSAGE.replace("'", "''"));
        executeSql("DELETE FROM move_mark");
        prepareStatement("INSERT INTO move_mark VALUES (?, ?)", mark.encode(), mark.stopsSourceWrites())
                .executeUpdate();
        if (mark.phase() == MoveMark.Phase.MOVED) {
            executeSql("PRAGMA user_version = " + MOVED_VERSION);
        }
    }

    EncodedRows readRows(Scope scope, long[] ids) throws SQLException {
        // A JSON array is one parameter, so one prepared statement serves any number of IDs.
        String sql = "SELECT ids.key, row, metadata FROM json_each(?) ids LEFT JOIN " + getTable(scope)
                + " stored ON stored.id = ids.value LEFT JOIN " + getMetadataTable(scope) + " m ON m.id = ids.value";
        byte[] @Nullable [] metadata = new byte[ids.length][];
        byte[] @Nullable [] rows = new byte[ids.length][];
        try (ResultSet result = prepareStatement(sql, Arrays.toString(ids)).executeQuery()) {
            for (long byteCount = 0; result.next(); ) {
                byte[] row = result.getBytes(2);
                rows[result.getInt(1)] = row;
                metadata[result.getInt(1)] = result.getBytes(3);
                byteCount += row == null ? 0 : row.length;
                if (byteCount > Bytes.MAX_BUFFER_SIZE) {
                    throw new TrimfanException(
                            Code.TOO_LARGE,
                            "%d %s rows have more than the limit of %d bytes",
                            ids.length,
                            scope,
                            Bytes.MAX_BUFFER_SIZE);
                }
            }
        }
        return EncodedRows.ofCurrent(rows, metadata, System.currentTimeMillis());
    }

    StoredEntity readEntity(EntityKey key) throws SQLException {
        String sql = "SELECT (SELECT row FROM " + getTable(key.scope()) + " WHERE id = ?1), (SELECT metadata FROM "
                + getMetadataTable(key.scope()) + " WHERE id = ?1)";
        try (ResultSet result = prepareStatement(sql, key.id()).executeQuery()) {
            return StoredEntity.ofParts(result.getBytes(1), result.getBytes(2));
        }
    }

    /**
     * Writes only the parts that differ from {@code previous}, so the change feed reports no skipped event.
     *
     * @param isMoving whether the feed must also report a change that no read can see
     */
    void writeEntity(EntityKey key, StoredEntity previous, StoredEntity next, long sweepMillis, boolean isMoving)
            throws SQLException {
        if (isMoving ? !next.hasSameBytes(previous) : next.mayReadDifferently(previous)) {
            // The feed's triggers are on the rows, so an entity that neither had nor has one gets an empty one first.
            if (next.hasRow() || !previous.hasRow()) {
                prepareStatement("REPLACE INTO " + getTable(key.scope()) + " VALUES (?, ?)", key.id(), next.row())
                        .executeUpdate();
            }
            if (!next.hasRow()) {
                deleteRecord(getTable(key.scope()), key.id());
            }
        }

        if (next.metadata().length > 0) {
            prepareStatement(
                            "REPLACE INTO " + getMetadataTable(key.scope()) + " VALUES (?, ?, ?)",
                            key.id(),
                            next.metadata(),
                            sweepMillis)
                    .executeUpdate();
        } else if (previous.metadata().length > 0) {
            deleteRecord(getMetadataTable(key.scope()), key.id());
        }
    }

    private void deleteRecord(String table, long id) throws SQLException {
        prepareStatement("DELETE FROM " + table + " WHERE id = ?", id).executeUpdate();
    }

    List<EntityChange> findExpiries(long timeMillis, int maxCount) throws SQLException {
        List<EntityChange> expiries = new ArrayList<>();
        for (Scope scope : List.of(Scope.USER, Scope.CANDIDATE)) {
            String sql = "SELECT id FROM " + getMetadataTable(scope) + " WHERE expiry_ms <= ? LIMIT ?";
            try (ResultSet result = prepareStatement(sql, timeMillis, maxCount - expiries.size())
                    .executeQuery()) {
                while (result.next()) {
                    expiries.add(EntityChange.ofExpiry(scope, result.getLong(1)));
                }
            }
        }
        return expiries;
    }

    long[] sampleIds(Scope scope, int maxIdCount) throws SQLException {
        return queryIds("SELECT id FROM " + getTable(scope) + " ORDER BY random() LIMIT ?", maxIdCount);
    }

    /** Returns a page of IDs in ascending order, from the first if {@code lastId} is null. */
    long[] listIds(List<String> tables, @Nullable Long lastId) throws SQLException {
        return queryIds(
                tables.stream()
                        .map(table -> "SELECT id FROM %s WHERE id %s ?1".formatted(table, lastId == null ? ">=" : ">"))
                        .collect(Collectors.joining(" UNION ", "", " ORDER BY id LIMIT ?2")),
                lastId == null ? Long.MIN_VALUE : lastId,
                IdPage.SIZE);
    }

    private long[] queryIds(String sql, Object... parameters) throws SQLException {
        LongStream.Builder ids = LongStream.builder();
        try (ResultSet result = prepareStatement(sql, parameters).executeQuery()) {
            while (result.next()) {
                ids.add(result.getLong(1));
            }
        }
        return ids.build().toArray();
    }

    Optional<byte[]> readLayout(long layoutId) throws SQLException {
        try (ResultSet result = prepareStatement("SELECT json FROM layouts WHERE id = ?", layoutId)
                .executeQuery()) {
            return result.next() ? Optional.of(result.getBytes(1)) : Optional.empty();
        }
    }

    /** Stores {@code layout} unless it is there already. */
    void writeLayout(GroupLayout layout) throws SQLException {
        try (ResultSet result = prepareStatement("SELECT 1 FROM layouts WHERE id = ?", layout.getId())
                .executeQuery()) {
            if (result.next()) {
                return;
            }
        }
        prepareStatement("INSERT INTO layouts VALUES (?, ?)", layout.getId(), layout.toJson())
                .executeUpdate();
    }

    static String getMetadataTable(Scope scope) {
        return scope == Scope.USER ? "user_metadata" : "candidate_metadata";
    }

    static String getTable(Scope scope) {
        return scope == Scope.USER ? "user_rows" : "candidate_rows";
    }

    private PreparedStatement prepareStatement(String sql, Object... parameters) throws SQLException {
        PreparedStatement statement = statementsBySql.get(sql);
        if (statement == null) {
            statement = connection.prepareStatement(sql);
            statementsBySql.put(sql, statement);
        }
        for (int index = 0; index < parameters.length; index++) {
            statement.setObject(index + 1, parameters[index]);
        }
        return statement;
    }

    /** Call after a failure: the driver finalizes a statement that fails, for example on a full disk. */
    void discardStatements() {
        try {
            for (PreparedStatement statement : statementsBySql.values()) {
                statement.close();
            }
        } catch (SQLException _) {
            // Closing a failed statement reports its failure again.
        } finally {
            statementsBySql.clear();
        }
    }

    private void executeSql(String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }

    @Override
    public void close() {
        try {
            connection.close();
        } catch (SQLException e) {
            throw StoreFutures.translateFailure(e);
        }
    }
}
