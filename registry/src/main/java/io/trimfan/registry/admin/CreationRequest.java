package io.trimfan.registry.admin;

import com.google.common.base.Stopwatch;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/**
 * An operator's permission for members that have no cluster to create one. It is a file in one member's data directory, which
 * that member deletes once it is in a quorum. A flag would stay in a service definition, and so also apply to a later start
 * without the volumes.
 */
public final class CreationRequest {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    private final Path dataDirectory;
    private final Path file;

    public CreationRequest(Path dataDirectory) {
        this.dataDirectory = dataDirectory;
        file = dataDirectory.resolve("creation-requested");
    }

    /** The member may start before or after this. */
    public void createFile() throws IOException {
        if (!Files.isDirectory(dataDirectory)) {
            throw new TrimfanException(Code.NOT_FOUND, "the data directory %s does not exist", dataDirectory);
        }
        Files.write(file, new byte[0]);
    }

    /** Returns once the member is in a quorum, new or not. After {@code timeout} the request is withdrawn. */
    public void createRegistry(Duration timeout) throws IOException, InterruptedException {
        createFile();
        Stopwatch stopwatch = Stopwatch.createStarted();
        while (isPresent() && stopwatch.elapsed().compareTo(timeout) < 0) {
            Thread.sleep(POLL_INTERVAL);
        }
        if (Files.deleteIfExists(file)) {
            throw new TrimfanException(
                    Code.DEADLINE_EXCEEDED,
                    "no quorum formed in %d s: all members must be running, the one of %s too, and a new registry requires"
                            + " that none has data. Their logs say what they are waiting for",
                    timeout.toSeconds(),
                    dataDirectory);
        }
    }

    public boolean isPresent() {
        return Files.exists(file);
    }

    public void deleteFile() throws IOException {
        Files.deleteIfExists(file);
    }
}
