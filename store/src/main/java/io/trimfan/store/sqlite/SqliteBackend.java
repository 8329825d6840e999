package io.trimfan.store.sqlite;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.io.MoreFiles;
import com.google.common.util.concurrent.Uninterruptibles;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.change.ChangeOutcome;
import io.trimfan.core.change.ChangeResult;
import io.trimfan.core.change.ChangeRule;
import io.trimfan.core.change.EntityKey;
import io.trimfan.core.change.MoveMark;
import io.trimfan.core.change.MoveMark.Phase;
import io.trimfan.core.change.StoredEntity;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.store.backend.ChangeWriter;
import io.trimfan.store.backend.ExpirySweeper;
import io.trimfan.store.backend.FetchPart;
import io.trimfan.store.backend.IdPage;
import io.trimfan.store.backend.LayoutCache;
import io.trimfan.store.backend.MoveAccess;
import io.trimfan.store.backend.PauseWatchdog;
import io.trimfan.store.backend.RowChange;
import io.trimfan.store.backend.ShardState;
import io.trimfan.store.backend.StoreBackend;
import io.trimfan.store.backend.StoreBackend.EncodedRows;
import io.trimfan.store.backend.StoreFutures;
import io.trimfan.store.backend.StoreScan;
import io.trimfan.store.backend.WriteFence;
import io.trimfan.store.backend.WriteQueue;
import io.trimfan.store.feed.ChangeListener;
import io.trimfan.store.feed.FeedThread;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A SQLite file that the processes of one machine share. In WAL mode, readers never wait for a writer. */
public final class SqliteBackend implements StoreBackend {
    private static final Logger logger = LoggerFactory.getLogger(SqliteBackend.class);

    private static final int READER_COUNT = 4;
    private static final int MAX_QUEUED_READS = 1024;
    private static final Duration PAUSE_TIMEOUT = Duration.ofSeconds(10);

    interface Query<T> {
        T execute(SqliteConnection connection) throws SQLException;
    }

    private final Path file;
    private final SqliteFiles openFiles;
    private final SqliteConnection writeConnection;
    private final Queue<SqliteConnection> idleReadConnections;
    private final ExecutorService readExecutor = new ThreadPoolExecutor(
            READER_COUNT,
            READER_COUNT,
            0,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(MAX_QUEUED_READS),
            Thread.ofPlatform().name("store-reader-", 0).daemon().factory(),
            (_, _) -> {
                throw new TrimfanException(
                        Code.UNAVAILABLE, "the feature store is closed or has %d reads queued", MAX_QUEUED_READS);
            });

    /** Whether this instance has started an import. The file's mark of an unfinished one does not apply to it. */
    private volatile boolean isImporting;

    private final SqliteMoveAccess moveAccess = new SqliteMoveAccess(this);
    private final PauseWatchdog pauseWatchdog = new PauseWatchdog(moveAccess);

    private SqliteBackend(Path file, Queue<SqliteConnection> connections) throws IOException {
        this.file = file;
        openFiles = SqliteFiles.identify(file);
        writeConnection = connections.remove();
        idleReadConnections = connections;
    }

    /** Opens {@code file}, and creates it if necessary. */
    public static SqliteBackend open(Path file) {
        Queue<SqliteConnection> connections = new ConcurrentLinkedQueue<>();
        try {
            MoreFiles.createParentDirectories(file);
            WalOwner.checkOwner(file);
            while (connections.size() < READER_COUNT + 1) {
                connections.add(SqliteConnection.open(file));
            }
            WalOwner.recordOwner(file);
            return new SqliteBackend(file, connections);
        } catch (IOException | SQLException e) {
            connections.forEach(SqliteConnection::close);
            throw new TrimfanException(Code.UNAVAILABLE, e, "cannot open the SQLite feature store %s: %s", file, e);
        }
    }

    @Override
    public List<FetchPart<EncodedRows>> fetchRows(List<EntityKey> keys, boolean linearizable) {
        return FetchPart.startPartsByScope(
                keys, (scope, ids) -> submitQuery(connection -> connection.readRows(scope, ids)));
    }

    @Override
    public CompletableFuture<Optional<byte[]>> fetchLayout(long layoutId) {
        return submitQuery(connection -> connection.readLayout(layoutId));
    }

    @Override
    public CompletableFuture<long[]> sampleIds(Scope scope, int maxIdCount) {
        return submitQuery(connection -> connection.sampleIds(scope, maxIdCount));
    }

    @Override
    public CompletableFuture<IdPage> listIds(Scope scope, int shard, String cursor) {
        return submitQuery(connection -> IdPage.ofOrderedIds(
                connection.listIds(List.of(SqliteConnection.getTable(scope)), IdPage.parseLastId(cursor))));
    }

    @Override
    public FeedThread startFeed(ChangeListener listener) {
        return new FeedThread(_ -> createFeed(listener));
    }

    SqliteFeed createFeed(ChangeListener listener) {
        return new SqliteFeed(this::connectFile, openFiles, SqliteConnection::getTable, listener);
    }

    @Override
    public MoveAccess getMoveAccess() {
        return moveAccess;
    }

    /** Blocks, and works also on a store that has moved. */
    <T> T runOnNewConnection(Query<T> query) {
        try (SqliteConnection connection = openConnection()) {
            T result = query.execute(connection);
            openFiles.checkUnchanged();
            return result;
        } catch (SQLException e) {
            throw StoreFutures.translateFailure(e);
        }
    }

    @Override
    public String fetchStoreId() {
        try (Connection connection = connectFile()) {
            return SqliteStoreId.readId(connection, getDefaultStoreId());
        } catch (SQLException e) {
            throw StoreFutures.translateFailure(e);
        }
    }

    @Override
    public void saveStoreId() {
        try (Connection connection = connectFile()) {
            SqliteStoreId.writeIdIfAbsent(connection, getDefaultStoreId());
        } catch (SQLException e) {
            throw StoreFutures.translateFailure(e);
        }
    }

    private String getDefaultStoreId() {
        return "sqlite:" + file.normalize();
    }

    private Connection connectFile() throws SQLException {
        openFiles.checkUnchanged();
        return SqliteConnection.connect(file);
    }

    @Override
    public boolean setFenced(boolean fenced, long ownerId) {
        try (SqliteConnection connection = SqliteConnection.open(file)) {
            boolean wasFenced = connection.isFenced();
            connection.setFenced(fenced, ownerId);
            openFiles.checkUnchanged();
            return wasFenced;
        } catch (SQLException e) {
            throw StoreFutures.translateFailure(e);
        }
    }

    @Override
    public void setImporting(boolean importing) {
        try (SqliteConnection connection = openConnection()) {
            if (importing) {
                isImporting = true;
                connection.startImport();
            } else {
                connection.finishImport();
            }
            openFiles.checkUnchanged();
        } catch (SQLException e) {
            throw StoreFutures.translateFailure(e);
        }
    }

    private SqliteConnection openConnection() throws SQLException {
        openFiles.checkUnchanged();
        return SqliteConnection.open(file);
    }

    private void checkComplete(SqliteConnection connection) throws SQLException {
        if (!isImporting) {
            connection.checkComplete();
        }
    }

    <T> CompletableFuture<T> submitQuery(Query<T> query) {
        return CompletableFuture.supplyAsync(
                () -> {
                    SqliteConnection connection = idleReadConnections.remove();
                    try {
                        openFiles.checkUnchanged();
                        checkComplete(connection);
                        return query.execute(connection);
                    } catch (SQLException e) {
                        throw handleFailure(connection, e);
                    } finally {
                        idleReadConnections.add(connection);
                    }
                },
                readExecutor);
    }

    @Override
    public List<ShardState> getShardStates() {
        return List.of();
    }

    @Override
    public ChangeWriter createWriter(LayoutCache layouts) {
        return new ExpirySweeper(
                new WriteQueue(changes -> applyChanges(changes, layouts)),
                maxCount -> submitQuery(connection -> connection.findExpiries(System.currentTimeMillis(), maxCount)));
    }

    @Override
    public StoreScan openScan() {
        try {
            try (SqliteConnection connection = openConnection()) {
                checkComplete(connection);
            }
            return new SqliteScan(connectFile());
        } catch (SQLException e) {
            throw StoreFutures.translateFailure(e);
        }
    }

    private Commit applyChanges(List<RowChange> changes, LayoutCache layouts) {
        long startNanos = System.nanoTime();
        while (true) {
            List<ChangeResult> results = tryTransaction(changes, layouts);
            if (results.size() == changes.size()) {
                return new Commit(results, completedFuture(null));
            }
            if (StoreFutures.hasElapsed(startNanos, PAUSE_TIMEOUT)) {
                throw new TrimfanException(Code.UNAVAILABLE, "%s", MoveMark.PAUSED_MESSAGE);
            }
            pauseWatchdog.reportPause(0);
            Uninterruptibles.sleepUninterruptibly(PauseWatchdog.RETRY_DELAY);
        }
    }

    /** Returns no results while a move has paused the writes. */
    private List<ChangeResult> tryTransaction(List<RowChange> changes, LayoutCache layouts) {
        List<ChangeResult> results = new ArrayList<>();
        ChangeRule rule = layouts.createRule();
        try {
            openFiles.checkUnchanged();
            writeConnection.runTransaction(() -> {
                MoveMark mark = writeConnection.readMoveMark();
                if (mark.phase() == Phase.MOVED) {
                    changes.forEach(_ -> results.add(ChangeResult.of(ChangeOutcome.MOVED)));
                }
                if (mark.stopsSourceWrites()) {
                    return;
                }
                checkComplete(writeConnection);
                if (writeConnection.isFenced()) {
                    throw WriteFence.createRefusal();
                }
                for (GroupLayout layout : layouts.addLayouts(changes)) {
                    writeConnection.writeLayout(layout);
                }
                long commitMillis = System.currentTimeMillis();
                for (RowChange change : changes) {
                    StoredEntity previous = writeConnection.readEntity(change.getKey());
                    ChangeRule.Result result = rule.applyChange(previous, change.change(), commitMillis);
                    writeConnection.writeEntity(
                            change.getKey(),
                            previous,
                            result.entity(),
                            result.getSweepMillis(commitMillis),
                            mark.phase() == Phase.COPYING);
                    results.add(result.change());
                }
            });
            openFiles.checkUnchanged();
        } catch (SQLException e) {
            throw handleFailure(writeConnection, e);
        }
        return results;
    }

    private TrimfanException handleFailure(SqliteConnection connection, SQLException failure) {
        connection.discardStatements();
        return new TrimfanException(
                Code.UNAVAILABLE, failure, "SQLite feature store %s failed: %s", file, failure.getMessage());
    }

    @Override
    public void close() {
        readExecutor.close();
        idleReadConnections.forEach(SqliteConnection::close);
        try {
            try (writeConnection) {
                // SQLite leaves the log of a moved database behind, where the next process would find it.
                if (!openFiles.listOrphanedLogFiles(file).isEmpty() && writeConnection.truncateWal()) {
                    for (Path path : openFiles.listOrphanedLogFiles(file)) {
                        Files.deleteIfExists(path);
                    }
                }
            }
            WalOwner.deleteStaleRecord(file);
        } catch (IOException | SQLException e) {
            logger.warn("Cannot remove the log of the SQLite feature store {}: {}", file, e.toString());
        }
    }
}
