package io.trimfan.registryserver;

import com.google.common.base.Stopwatch;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;

/**
 * An operator's permission to form a quorum without the logs of the unreachable or empty members. It is a file that a member consumes once it
 * is in a quorum, because a flag would stay in a service definition and disable the gate for good. The file counts only
 * while its command holds a lock, so a command that is killed leaves no permission behind.
 */
public final class QuorumOverride {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    private final Path dataDirectory;
    private final Path file;

    /** The member owns this file, so it can test the lock whichever user runs the command. */
    private final Path lockFile;

    public QuorumOverride(Path dataDirectory) {
        this.dataDirectory = dataDirectory;
        file = dataDirectory.resolve("quorum-override");
        lockFile = dataDirectory.resolve(ZooKeeperConfiguration.ID_FILE);
    }

    /** Returns once the member is in a quorum. After {@code timeout} the permission is withdrawn. */
    public void forceQuorum(Duration timeout) throws IOException, InterruptedException {
        if (!Files.exists(lockFile)) {
            throw new TrimfanException(
                    Code.NOT_FOUND, "%s is not the data directory of a registry member", dataDirectory);
        }
        try (FileChannel channel = FileChannel.open(lockFile, StandardOpenOption.WRITE);
                FileLock _ = channel.lock()) {
            deleteFile();
            Files.createFile(file);
            Stopwatch stopwatch = Stopwatch.createStarted();
            while (Files.exists(file) && stopwatch.elapsed().compareTo(timeout) < 0) {
                Thread.sleep(POLL_INTERVAL);
            }
            if (Files.deleteIfExists(file)) {
                throw new TrimfanException(
                        Code.DEADLINE_EXCEEDED,
                        "no quorum formed in %d s: the member of %s must be running, and a majority must be up",
                        timeout.toSeconds(),
                        dataDirectory);
            }
        }
    }

    /** Synchronized, because a process cannot hold two locks on one file. */
    synchronized boolean isPresent() throws IOException {
        if (!Files.exists(file)) {
            return false;
        }
        try (FileChannel channel = FileChannel.open(lockFile)) {
            return channel.tryLock(0, Long.MAX_VALUE, /* shared= */ true) == null;
        }
    }

    void deleteFile() throws IOException {
        Files.deleteIfExists(file);
    }
}
