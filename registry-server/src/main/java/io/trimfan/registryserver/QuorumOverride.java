package io.trimfan.registryserver;

import com.google.common.base.Stopwatch;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/**
 * An operator's permission to form a quorum without the unreachable members. It is a file that a waiting member
 * consumes, because a flag would stay in a service definition and disable the gate for good.
 */
public final class QuorumOverride {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    private final Path dataDirectory;
    private final Path file;

    public QuorumOverride(Path dataDirectory) {
        this.dataDirectory = dataDirectory;
        file = dataDirectory.resolve("quorum-override");
    }

    /** Returns once the member has joined a quorum. After {@code timeout} the permission is withdrawn. */
    public void forceQuorum(Duration timeout) throws IOException, InterruptedException {
        if (!Files.exists(dataDirectory.resolve(ZooKeeperConfiguration.ID_FILE))) {
            throw new TrimfanException(
                    Code.NOT_FOUND, "%s is not the data directory of a registry member", dataDirectory);
        }
        Files.write(file, new byte[0]);
        Stopwatch stopwatch = Stopwatch.createStarted();
        while (isPresent() && stopwatch.elapsed().compareTo(timeout) < 0) {
            Thread.sleep(POLL_INTERVAL);
        }
        if (Files.deleteIfExists(file)) {
            throw new TrimfanException(
                    Code.DEADLINE_EXCEEDED,
                    "no quorum formed in %d s: the member of %s must be running and waiting, and a majority must be up",
                    timeout.toSeconds(),
                    dataDirectory);
        }
    }

    boolean isPresent() {
        return Files.exists(file);
    }

    void deleteFile() throws IOException {
        Files.deleteIfExists(file);
    }
}
