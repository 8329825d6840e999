package io.trimfan.store.valkey;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/**
 * Calls fsync on the append-only files of a server on this machine, so that its single thread does not have to. An
 * fsync flushes a file's data whichever process wrote it. Thread-safe.
 *
 * <p>WAITAOF is meant for this purpose, but Valkey 9.1 answers it before the fsync; see journal/feature-store.md.
 */
final class AofSyncer implements AutoCloseable {
    private static final String FILE_PATTERN = "*.incr.aof";

    private final Path directory;
    private final ExecutorService executor = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("store-fsync").daemon().factory());

    @GuardedBy("this")
    private @Nullable CompletableFuture<?> unstartedSync;

    AofSyncer(Path directory) {
        this.directory = directory;
    }

    /** Completes when everything that the server wrote to its files before this call is on disk. */
    synchronized CompletableFuture<?> requestSync() {
        if (unstartedSync == null) {
            unstartedSync = CompletableFuture.runAsync(this::syncFiles, executor);
        }
        return unstartedSync;
    }

    private void syncFiles() {
        synchronized (this) {
            unstartedSync = null;
        }
        int fileCount = 0;
        try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, FILE_PATTERN)) {
            for (Path file : files) {
                syncFile(file);
                fileCount++;
            }
        } catch (IOException e) {
            throw new TrimfanException(Code.UNAVAILABLE, e, "cannot fsync aof_directory=%s: %s", directory, e);
        }
        if (fileCount == 0) {
            throw new TrimfanException(Code.UNAVAILABLE, "aof_directory=%s has no %s file", directory, FILE_PATTERN);
        }
    }

    private static void syncFile(Path file) throws IOException {
        try (FileChannel channel = FileChannel.open(file)) {
            channel.force(false);
        } catch (NoSuchFileException _) {
            // A rewrite deletes a file only after it has synced the replacement.
        }
    }

    @Override
    public void close() {
        executor.close();
    }
}
