package io.trimfan.store.sqlite;

import io.trimfan.core.feature.Scope;
import io.trimfan.store.feed.ChangeFeed;
import io.trimfan.store.feed.ChangeListener;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads a SQLite store's table of changes. Triggers fill it in the writer's transaction, so it covers every writer,
 * whatever its release. The first subscriber creates them.
 */
public final class SqliteFeed implements ChangeFeed {
    private static final Logger logger = LoggerFactory.getLogger(SqliteFeed.class);

    /** About 16 MB, and ten seconds of the fastest load. */
    static final int RETAINED_CHANGE_COUNT = 1 << 20;

    private static final int TRIM_INTERVAL = 4096;
    private static final int PAGE_SIZE = 16_384;
    /** The index is the value of the column {@code scope}. */
    private static final List<Scope> SCOPES = List.of(Scope.USER, Scope.CANDIDATE);

    /** Opens a connection to the store's file. */
    public interface Connector {
        Connection connect() throws SQLException;
    }

    /** The changes up to {@code sequence} are all those that were committed by {@code nanos}. */
    private record Position(int schemaVersion, long sequence, long nanos) {}

    private final Connector connector;
    private final SqliteFiles openFiles;
    private final Function<Scope, String> tableByScope;
    private final ChangeListener listener;
    private @Nullable Connection connection;
    private @Nullable Position position;
    private boolean failing;

    SqliteFeed(
            Connector connector, SqliteFiles openFiles, Function<Scope, String> tableByScope, ChangeListener listener) {
        this.connector = connector;
        this.openFiles = openFiles;
        this.tableByScope = tableByScope;
        this.listener = listener;
    }

    @Override
    public void poll() {
        try {
            if (connection == null) {
                connection = connector.connect();
            }
            try (Statement statement = connection.createStatement()) {
                Position previous = position;
                position = previous == null ? startReading(statement) : readChanges(statement, previous);
            }
            failing = false;
        } catch (SQLException e) {
            if (!failing) {
                logger.warn("Cannot read the feature store's changes, so cached rows expire: {}", e.toString());
            }
            failing = true;
            close();
        }
    }

    private Position startReading(Statement statement) throws SQLException {
        int schemaVersion = readSchemaVersion(statement);
        // AUTOINCREMENT is not needed: the last row is never deleted, so sequence numbers are consecutive.
        statement.execute("CREATE TABLE IF NOT EXISTS changes"
                + " (sequence INTEGER PRIMARY KEY, scope INTEGER NOT NULL, id INTEGER NOT NULL)");
        statement.execute(
                ("CREATE TRIGGER IF NOT EXISTS trim_changes AFTER INSERT ON changes WHEN new.sequence %% %d = 0"
                                + " BEGIN DELETE FROM changes WHERE sequence <= new.sequence - %d; END")
                        .formatted(TRIM_INTERVAL, RETAINED_CHANGE_COUNT));
        for (Scope scope : SCOPES) {
            createTrigger(statement, scope, "insert", "new");
            createTrigger(statement, scope, "update", "old");
            createTrigger(statement, scope, "delete", "old");
        }
        // If that changed the schema, the next poll starts again.
        return new Position(schemaVersion, readLastSequence(statement), System.nanoTime());
    }

    private void createTrigger(Statement statement, Scope scope, String event, String row) throws SQLException {
        statement.execute(("CREATE TRIGGER IF NOT EXISTS log_%1$s_%2$s AFTER %2$s ON %1$s"
                        + " BEGIN INSERT INTO changes (scope, id) VALUES (%3$d, %4$s.id); END")
                .formatted(tableByScope.apply(scope), event, SCOPES.indexOf(scope), row));
    }

    /** Returns null if changes may be missing. A restored backup and a dropped trigger both change the schema version. */
    private @Nullable Position readChanges(Statement statement, Position previous) throws SQLException {
        long startNanos = System.nanoTime();
        if (readNumber(statement, "PRAGMA user_version") == SqliteConnection.MOVED_VERSION) {
            listener.onMoved();
            return previous;
        }
        long lastSequence = readLastSequence(statement);
        long sequence = previous.sequence;
        while (sequence < lastSequence) {
            long pageEnd = Math.min(lastSequence, sequence + PAGE_SIZE);
            if (reportChanges(statement, sequence, pageEnd) != pageEnd - sequence) {
                return null;
            }
            sequence = pageEnd;
        }
        if (sequence != lastSequence || readSchemaVersion(statement) != previous.schemaVersion) {
            return null;
        }
        openFiles.checkUnchanged();
        listener.onProof(0, previous.nanos, startNanos);
        return new Position(previous.schemaVersion, sequence, startNanos);
    }

    /** Returns the number of changes in the range. */
    private int reportChanges(Statement statement, long afterSequence, long lastSequence) throws SQLException {
        List<LongStream.Builder> idsByScope = List.of(LongStream.builder(), LongStream.builder());
        int count = 0;
        try (ResultSet result =
                statement.executeQuery("SELECT scope, id FROM changes WHERE sequence > %d AND sequence <= %d"
                        .formatted(afterSequence, lastSequence))) {
            for (; result.next(); count++) {
                idsByScope.get(result.getInt(1)).add(result.getLong(2));
            }
        }
        for (int index = 0; index < SCOPES.size(); index++) {
            listener.onChanges(SCOPES.get(index), idsByScope.get(index).build().toArray());
        }
        return count;
    }

    private static int readSchemaVersion(Statement statement) throws SQLException {
        return (int) readNumber(statement, "PRAGMA schema_version");
    }

    private static long readLastSequence(Statement statement) throws SQLException {
        return readNumber(statement, "SELECT coalesce(max(sequence), 0) FROM changes");
    }

    private static long readNumber(Statement statement, String sql) throws SQLException {
        try (ResultSet result = statement.executeQuery(sql)) {
            return result.getLong(1);
        }
    }

    @Override
    public void close() {
        try {
            if (connection != null) {
                connection.close();
            }
        } catch (SQLException e) {
            logger.warn("Cannot close the connection of the change feed: {}", e.toString());
        }
        connection = null;
        position = null;
    }
}
