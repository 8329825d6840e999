package io.trimfan.store.sqlite;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;

/** The table {@code store_id}, which exists once a command has recorded the store in a registry. */
final class SqliteStoreId {
    private SqliteStoreId() {}

    static String readId(Connection connection, String defaultId) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            try (ResultSet table = statement.executeQuery("SELECT 1 FROM sqlite_schema WHERE name = 'store_id'")) {
                if (!table.next()) {
                    return defaultId;
                }
            }
            try (ResultSet row = statement.executeQuery("SELECT id FROM store_id")) {
                return row.next() ? row.getString(1) : defaultId;
            }
        }
    }

    static void writeIdIfAbsent(Connection connection, String id) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.executeUpdate("CREATE TABLE IF NOT EXISTS store_id (id TEXT NOT NULL)");
        }
        try (PreparedStatement insertion = connection.prepareStatement(
                "INSERT INTO store_id SELECT ? WHERE NOT EXISTS (SELECT 1 FROM store_id)")) {
            insertion.setString(1, id);
            insertion.executeUpdate();
        }
    }
}
