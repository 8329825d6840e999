package io.trimfan.ingest;

import static io.trimfan.core.TrimfanException.invalidArgument;

import com.google.common.collect.Lists;
import io.trimfan.core.TrimfanException;
import io.trimfan.ingest.ChunkPacker.InvalidRow;
import io.trimfan.ingest.ChunkPacker.PackedChunk;
import io.trimfan.ingest.file.FeatureFileReader;
import io.trimfan.ingest.file.FeatureFileReader.Chunk;
import io.trimfan.ingest.file.FeatureFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One pass over the files of a load. The calling thread reads chunks, the common pool packs a bounded number of them, and
 * the calling thread emits them in file order. So a pass that stops has emitted exactly the valid rows before that point.
 */
final class RowPipeline {
    private static final int MAX_PENDING_CHUNKS = 8;
    private static final int MAX_ROWS_PER_BATCH = 2048;

    /** Receives the valid rows. */
    interface BatchConsumer {
        void acceptRows(int fileIndex, List<InputEvent> rows) throws IOException;
    }

    private final LoadOptions options;
    private final LoadSchema schema;
    private final LoadListener listener;
    private final BatchConsumer consumer;
    private final Queue<CompletableFuture<PackedChunk>> pendingChunks = new ArrayDeque<>();
    private long validRowCount;
    private long invalidRowCount;
    private int completedFileCount;

    RowPipeline(LoadOptions options, LoadSchema schema, LoadListener listener, BatchConsumer consumer) {
        this.options = options;
        this.schema = schema;
        this.listener = listener;
        this.consumer = consumer;
    }

    long getValidRowCount() {
        return validRowCount;
    }

    long getInvalidRowCount() {
        return invalidRowCount;
    }

    int getCompletedFileCount() {
        return completedFileCount;
    }

    /** Throws {@link TrimfanException} at the first error that the options do not tolerate. */
    void readFiles(List<Path> files) throws IOException {
        double totalSize = files.stream().mapToDouble(RowPipeline::getWeight).sum();
        double completedSize = 0;
        for (Path file : files) {
            double fileSize = getWeight(file);
            try (FeatureFileReader reader =
                    readInput(file, () -> FeatureFiles.openFile(file, options.readOptions(), schema))) {
                Callable<@Nullable Chunk> nextChunk = reader::readChunk;
                for (Chunk chunk = readInput(file, nextChunk); chunk != null; chunk = readInput(file, nextChunk)) {
                    startPacking(chunk);
                    emitChunks(MAX_PENDING_CHUNKS);
                    listener.reportProgress(
                            (completedSize + fileSize * reader.getProgress()) / totalSize, validRowCount);
                }
            }
            emitChunks(0);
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

    /** Runs {@code read}. If it fails, emits the rows that precede the failure, and then throws. */
    private <T extends @Nullable Object> T readInput(Path file, Callable<T> read) throws IOException {
        try {
            return read.call();
        } catch (Exception e) {
            emitChunks(0);
            throw FeatureFiles.createReadError(file, e);
        }
    }

    /** Emits the chunks that are packed, and waits for more until at most {@code maxPendingCount} remain. */
    private void emitChunks(int maxPendingCount) throws IOException {
        while (pendingChunks.size() > maxPendingCount
                || (!pendingChunks.isEmpty() && pendingChunks.element().isDone())) {
            PackedChunk chunk = pendingChunks.remove().join();
            for (InvalidRow row : chunk.invalidRows()) {
                if (++invalidRowCount > options.maxErrorCount()) {
                    emitRows(chunk.events().subList(0, row.precedingEventCount()));
                    throw invalidArgument("%s", row.error());
                }
                listener.reportSkippedRow(row.error());
            }
            emitRows(chunk.events());
        }
    }

    private void emitRows(List<InputEvent> rows) throws IOException {
        for (List<InputEvent> batch : Lists.partition(rows, MAX_ROWS_PER_BATCH)) {
            consumer.acceptRows(completedFileCount, batch);
            validRowCount += batch.size();
        }
    }
}
