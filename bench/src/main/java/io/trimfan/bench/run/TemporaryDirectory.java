package io.trimfan.bench.run;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A directory that is deleted on {@link #close}, or when the JVM is interrupted. It may hold gigabytes. */
final class TemporaryDirectory implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(TemporaryDirectory.class);

    private final Path path;
    private final Thread shutdownHook = new Thread(this::deleteFiles);

    TemporaryDirectory() {
        try {
            path = Files.createTempDirectory("trimfan-bench-");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        Runtime.getRuntime().addShutdownHook(shutdownHook);
    }

    Path getPath() {
        return path;
    }

    @Override
    public void close() {
        deleteFiles();
        Runtime.getRuntime().removeShutdownHook(shutdownHook);
    }

    private void deleteFiles() {
        try {
            MoreFiles.deleteRecursively(path);
        } catch (IOException e) {
            LOG.warn("Cannot delete {}: {}", path, e.toString());
        }
    }
}
