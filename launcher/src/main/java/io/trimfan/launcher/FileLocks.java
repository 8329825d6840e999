package io.trimfan.launcher;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.function.Supplier;

/** Mutual exclusion among the launchers of one cluster, which may be threads or processes. */
final class FileLocks {
    /** A process may hold a file's lock only once. */
    private static final LoadingCache<Path, Object> MONITORS_BY_FILE =
            CacheBuilder.newBuilder().weakValues().build(CacheLoader.from(() -> new Object()));

    private FileLocks() {}

    /** Waits for the lock of {@code file}, which it creates, and runs {@code action} under it. */
    @CanIgnoreReturnValue
    static <T> T callLocked(Path file, Supplier<T> action) {
        synchronized (MONITORS_BY_FILE.getUnchecked(file.toAbsolutePath().normalize())) {
            try (FileChannel channel = FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                    FileLock _ = channel.lock()) {
                return action.get();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    static void runLocked(Path file, Runnable action) {
        callLocked(file, () -> {
            action.run();
            return true;
        });
    }
}
