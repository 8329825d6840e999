package io.trimfan.ingest;

import static io.trimfan.core.TrimfanException.invalidArgument;

import com.google.common.collect.Lists;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.ingest.ChunkPacker.InvalidRow;
import io.trimfan.ingest.ChunkPacker.PackedChunk;
import io.trimfan.ingest.file.FeatureFileReader;
import io.trimfan.ingest.file.FeatureFileReader.Chunk;
import io.trimfan.ingest.file.FeatureFiles;
import io.trimfan.store.BulkWriter;
import io.trimfan.store.EntityWrite;
import io.trimfan.store.FeatureStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Streams files into a store. The calling thread reads chunks, the common pool packs a bounded number of them, and the
 * calling thread writes them in file order. So the last row of an entity wins, and a load that stops has written
 * exactly the valid rows before that point.
 */
public final class FeatureLoader {
    private static final int MAX_PENDING_CHUNKS = 8;
    private static final int MAX_ROWS_PER_WRITE = 2048;

    private final LoadOptions options;
    private final LoadSchema schema;
    private final @Nullable BulkWriter writer;
    private final LoadListener listener;
    private final Queue<CompletableFuture<PackedChunk>> pendingChunks = new ArrayDeque<>();
    private long validRowCount;
    private long invalidRowCount;
    private int completedFileCount;

    private FeatureLoader(Catalog catalog, LoadOptions options, @Nullable FeatureStore store, LoadListener listener) {
        this.options = options;
        this.listener = listener;
        schema = new LoadSchema(catalog, options);
        writer = store == null ? null : new BulkWriter(store, options.scope());
    }

    /**
     * Loads files and directories. Invalid options and paths throw; any later failure is in the summary.
     *
     * @param store null to validate the rows without writing them
     */
    public static LoadSummary loadFiles(
            List<Path> paths, Catalog catalog, LoadOptions options, @Nullable FeatureStore store, LoadListener listener)
            throws IOException {
        return new FeatureLoader(catalog, options, store, listener).runLoad(FeatureFiles.listFiles(paths));
    }

    private LoadSummary runLoad(List<Path> files) throws IOException {
        long startNanos = System.nanoTime();
        Set<String> errors = new LinkedHashSet<>();
        try {
            readFiles(files);
        } catch (TrimfanException e) {
            errors.add(String.valueOf(e.getMessage()));
        }
        long writtenRowCount = 0;
        long unconfirmedRowCount = 0;
        if (writer != null) {
            try {
                writer.awaitCompletion();
            } catch (TrimfanException e) {
                errors.add(String.valueOf(e.getMessage()));
            }
            writtenRowCount = writer.getAcknowledgedRowCount();
            unconfirmedRowCount = writer.getSubmittedRowCount() - writtenRowCount;
        }
        return new LoadSummary(
                schema.getLayouts().stream()
                        .map(layout -> layout.getGroup().name())
                        .toList(),
                validRowCount,
                writtenRowCount,
                unconfirmedRowCount,
                invalidRowCount,
                completedFileCount,
                files.size(),
                schema.getIgnoredColumns(),
                (System.nanoTime() - startNanos) / 1e9,
                errors.isEmpty() ? null : String.join("; ", errors));
    }

    private void readFiles(List<Path> files) throws IOException {
        double totalSize = files.stream().mapToDouble(FeatureLoader::getWeight).sum();
        double completedSize = 0;
        for (Path file : files) {
            double fileSize = getWeight(file);
            try (FeatureFileReader reader =
                    readInput(file, () -> FeatureFiles.openFile(file, options.readOptions(), schema))) {
                Callable<@Nullable Chunk> nextChunk = reader::readChunk;
                for (Chunk chunk = readInput(file, nextChunk); chunk != null; chunk = readInput(file, nextChunk)) {
                    startPacking(chunk);
                    writeChunks(MAX_PENDING_CHUNKS);
                    listener.reportProgress(
                            (completedSize + fileSize * reader.getProgress()) / totalSize, validRowCount);
                }
            }
            writeChunks(0);
            completedSize += fileSize;
            completedFileCount++;
        }
        listener.reportProgress(1, validRowCount);
    }

    private void startPacking(Chunk chunk) {
        pendingChunks.add(CompletableFuture.supplyAsync(() -> ChunkPacker.packChunk(schema, chunk)));
    }

    /** Returns a file's share of the progress bar. The size of a pipe is 0. */
    private static double getWeight(Path file) {
        return (double) Math.max(1, file.toFile().length());
    }

    /** Runs {@code read}. If it fails, writes the rows that precede the failure, and then throws. */
    private <T extends @Nullable Object> T readInput(Path file, Callable<T> read) {
        try {
            return read.call();
        } catch (Exception e) {
            writeChunks(0);
            throw FeatureFiles.createReadError(file, e);
        }
    }

    /** Writes the chunks that are packed, and waits for more until at most {@code maxPendingCount} remain. */
    private void writeChunks(int maxPendingCount) {
        while (pendingChunks.size() > maxPendingCount
                || (!pendingChunks.isEmpty() && pendingChunks.element().isDone())) {
            PackedChunk chunk = pendingChunks.remove().join();
            for (InvalidRow row : chunk.invalidRows()) {
                if (++invalidRowCount > options.maxErrorCount()) {
                    writeRows(chunk.writes().subList(0, row.precedingWriteCount()));
                    throw invalidArgument("%s", row.error());
                }
                listener.reportSkippedRow(row.error());
            }
            writeRows(chunk.writes());
        }
    }

    private void writeRows(List<EntityWrite> writes) {
        for (List<EntityWrite> batch : Lists.partition(writes, MAX_ROWS_PER_WRITE)) {
            if (writer != null) {
                var _ = writer.writeRows(batch);
            }
            validRowCount += batch.size();
        }
    }
}
