package io.trimfan.ingest;

import static io.trimfan.core.feature.Scope.CANDIDATE;
import static io.trimfan.store.backend.StoreFutures.awaitResult;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.ValueType;
import io.trimfan.core.row.Row;
import io.trimfan.core.value.FeatureValue;
import io.trimfan.ingest.file.ReadOptions;
import io.trimfan.ingest.file.RowError;
import io.trimfan.store.FeatureStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** A temporary directory with a SQLite store, and the settings of the next load. */
final class TestLoad implements LoadListener, AutoCloseable {
    static final Feature CTR =
            Feature.of("ctr_7d", CANDIDATE, ValueType.FLOAT32).asNullable();
    static final Feature AGE = Feature.of("age", CANDIDATE, ValueType.INT8);
    static final Feature TAGS =
            Feature.of("tags", CANDIDATE, ValueType.INT64).asList().asNullable();

    final Path directory;
    final FeatureStore store;
    final List<RowError> skippedRows = new ArrayList<>();
    final List<Double> progressFractions = new ArrayList<>();
    List<Feature> features = List.of(CTR, AGE, TAGS);
    Catalog addedGroups = Catalog.EMPTY;
    List<String> groupNames = List.of();
    ReadOptions readOptions = ReadOptions.DEFAULT;
    EventOptions events = EventOptions.DEFAULT;
    LoadRate rate = LoadRate.UNLIMITED;
    boolean ignoreUnknownKeys;
    boolean lastFileWins;
    long maxErrorCount;

    TestLoad() {
        try {
            directory = Files.createTempDirectory("trimfan-ingest");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        store = FeatureStore.open("sqlite:" + directory.resolve("store.db"));
    }

    Path writeText(String name, String text) throws IOException {
        MoreFiles.createParentDirectories(directory.resolve(name));
        return Files.writeString(directory.resolve(name), text);
    }

    Path writeParquet(String query, String compression) throws SQLException {
        Path file = directory.resolve("rows.parquet");
        try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = connection.createStatement()) {
            statement.execute("COPY (%s) TO '%s' (FORMAT parquet, COMPRESSION %s, ROW_GROUP_SIZE 2048)"
                    .formatted(query, file, compression));
        }
        return file;
    }

    LoadSummary loadText(String text) throws IOException {
        return loadFile(writeText("rows", text));
    }

    LoadSummary loadFile(Path file) throws IOException {
        return loadFile(file, store);
    }

    LoadSummary loadFile(Path file, FeatureStore target) throws IOException {
        return loadFiles(List.of(file), target);
    }

    LoadSummary loadFiles(List<Path> files, FeatureStore target) throws IOException {
        LoadOptions options = new LoadOptions(
                CANDIDATE, groupNames, readOptions, ignoreUnknownKeys, maxErrorCount, events, lastFileWins);
        return FeatureLoader.loadFiles(files, Catalog.of(features).merge(addedGroups), options, target, rate, this);
    }

    Map<String, FeatureValue> fetchValues(long id) {
        Row row = awaitResult(store.fetchRows(CANDIDATE, new long[] {id}))[0];
        return row == null ? null : row.toValues();
    }

    @Override
    public void reportSkippedRow(RowError error) {
        skippedRows.add(error);
    }

    @Override
    public void reportProgress(double fraction, long validRowCount) {
        progressFractions.add(fraction);
    }

    @Override
    public void close() throws IOException {
        store.close();
        MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
}
