package io.trimfan.ingest;

import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.core.value.FeatureValue;
import io.trimfan.store.EntityEvent;
import io.trimfan.store.EntityUpdate;
import io.trimfan.store.EntityWrite;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.sqlite.SQLiteConfig;

/**
 * Removes the values that an earlier row of the load has set with a later event time in the same millisecond. The store keeps
 * only milliseconds, so it would apply them over the newer ones. Not thread-safe.
 *
 * <p>The times are in a temporary SQLite database, which has no file until it outgrows its cache, and unlinks that file as it opens.
 */
final class StaleEventFilter implements AutoCloseable {
    private static final int CACHE_KIB = 64 << 10;
    private static final int ALL_FEATURES = -1;

    private final Map<String, Integer> numberByFeatureName = new HashMap<>();

    /** Null until an event time has a fraction of a millisecond. */
    private @Nullable Connection connection;

    /** Must be called in reading order. Omits the rows of which nothing remains. */
    List<EntityEvent> removeStaleValues(List<InputEvent> rows) {
        try {
            if (connection == null) {
                if (rows.stream().allMatch(row -> row.nanoOfMillisecond() == 0)) {
                    return rows.stream().map(InputEvent::event).toList();
                }
                SQLiteConfig config = new SQLiteConfig();
                config.setGetGeneratedKeys(false);
                connection = config.createConnection("jdbc:sqlite:");
                createTable(connection);
            }
            List<EntityEvent> events = new ArrayList<>();
            try (PreparedStatement upsert = connection.prepareStatement("INSERT INTO times VALUES (?, ?, ?, ?)"
                    + " ON CONFLICT DO UPDATE SET nanos = excluded.nanos WHERE nanos <= excluded.nanos")) {
                for (InputEvent row : rows) {
                    EntityEvent event = filterRow(upsert, row);
                    if (event != null) {
                        events.add(event);
                    }
                }
            }
            return events;
        } catch (SQLException e) {
            throw createFailure(e);
        }
    }

    private static void createTable(Connection connection) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute("PRAGMA journal_mode = OFF");
            statement.execute("PRAGMA cache_size = -" + CACHE_KIB);
            statement.execute("CREATE TABLE times (millis INTEGER, id INTEGER, feature INTEGER, nanos INTEGER,"
                    + " PRIMARY KEY (millis, id, feature)) WITHOUT ROWID");
        }
        connection.setAutoCommit(false);
    }

    private @Nullable EntityEvent filterRow(PreparedStatement upsert, InputEvent row) throws SQLException {
        if (!(row.event() instanceof EntityUpdate update)
                || update.valuesByGroup().isEmpty()) {
            // Two deletions in one millisecond have the same effect.
            return row.event() instanceof EntityWrite && !advanceTime(upsert, row, ALL_FEATURES) ? null : row.event();
        }
        Map<GroupLayout, Map<String, FeatureValue>> valuesByGroup = new HashMap<>();
        for (Map.Entry<GroupLayout, Map<String, FeatureValue>> group :
                update.valuesByGroup().entrySet()) {
            for (Map.Entry<String, FeatureValue> entry : group.getValue().entrySet()) {
                int featureNumber =
                        numberByFeatureName.computeIfAbsent(entry.getKey(), _ -> numberByFeatureName.size());
                if (advanceTime(upsert, row, featureNumber)) {
                    valuesByGroup
                            .computeIfAbsent(group.getKey(), _ -> new HashMap<>())
                            .put(entry.getKey(), entry.getValue());
                }
            }
        }
        return valuesByGroup.isEmpty() ? null : new EntityUpdate(update.id(), valuesByGroup, update.eventTimeMillis());
    }

    /** Records the time of {@code row}, or returns false if its millisecond already has a later one. */
    private static boolean advanceTime(PreparedStatement upsert, InputEvent row, int featureNumber)
            throws SQLException {
        upsert.setLong(1, row.event().eventTimeMillis());
        upsert.setLong(2, row.event().id());
        upsert.setInt(3, featureNumber);
        upsert.setInt(4, row.nanoOfMillisecond());
        return upsert.executeUpdate() > 0;
    }

    private static TrimfanException createFailure(SQLException cause) {
        return new TrimfanException(
                Code.UNAVAILABLE,
                cause,
                "cannot keep event times that are finer than a millisecond in a temporary database: %s; set TMPDIR to a directory with free space",
                cause.getMessage());
    }

    @Override
    public void close() {
        try {
            if (connection != null) {
                connection.close();
            }
        } catch (SQLException e) {
            throw createFailure(e);
        }
    }
}
