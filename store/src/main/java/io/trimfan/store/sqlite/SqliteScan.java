package io.trimfan.store.sqlite;

import io.trimfan.core.change.ChangeBatch;
import io.trimfan.core.change.EntityChange;
import io.trimfan.core.change.StoredEntity;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.store.backend.StoreFutures;
import io.trimfan.store.backend.StoreScan;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;

/** One query on a connection of its own, which sees the file as of its start. */
final class SqliteScan implements StoreScan {
    private static final int PAGE_BYTES = 1 << 20;

    private final Connection connection;
    private final long dataVersion;
    private final ResultSet entities;

    /** Takes ownership of {@code connection}. */
    SqliteScan(Connection connection) throws SQLException {
        this.connection = connection;
        try {
            dataVersion = readDataVersion();
            entities = connection
                    .createStatement()
                    .executeQuery(createQuery(Scope.USER) + " UNION ALL " + createQuery(Scope.CANDIDATE));
        } catch (SQLException e) {
            connection.close();
            throw e;
        }
    }

    private static String createQuery(Scope scope) {
        return "SELECT '%s', id, row, metadata FROM %s FULL JOIN %s USING (id)"
                .formatted(scope.name(), SqliteConnection.getTable(scope), SqliteConnection.getMetadataTable(scope));
    }

    @Override
    public List<GroupLayout> readLayouts() {
        List<GroupLayout> layouts = new ArrayList<>();
        try (Statement statement = connection.createStatement();
                ResultSet result = statement.executeQuery("SELECT json FROM layouts")) {
            while (result.next()) {
                layouts.add(GroupLayout.parse(result.getBytes(1)));
            }
            return layouts;
        } catch (SQLException e) {
            throw StoreFutures.translateFailure(e);
        }
    }

    @Override
    public List<EntityChange> readEntities() {
        List<EntityChange> page = new ArrayList<>();
        try {
            for (long byteCount = 0; byteCount < PAGE_BYTES && entities.next(); ) {
                page.add(EntityChange.ofImport(
                        Scope.valueOf(entities.getString(1)),
                        entities.getLong(2),
                        StoredEntity.ofParts(entities.getBytes(3), entities.getBytes(4))));
                byteCount += ChangeBatch.getEncodedSize(page.getLast());
            }
            return page;
        } catch (SQLException e) {
            throw StoreFutures.translateFailure(e);
        }
    }

    @Override
    public boolean hasStoreChanged() {
        try {
            entities.close();
            return readDataVersion() != dataVersion;
        } catch (SQLException e) {
            throw StoreFutures.translateFailure(e);
        }
    }

    /** The value changes with every commit of another connection. */
    private long readDataVersion() throws SQLException {
        try (Statement statement = connection.createStatement();
                ResultSet result = statement.executeQuery("PRAGMA data_version")) {
            return result.getLong(1);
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
