package io.trimfan.storeserver.raft;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.apache.ratis.server.raftlog.RaftLog;
import org.jspecify.annotations.Nullable;

/**
 * The highest index that a node has applied. A single voter has no other node to ask how far its log must reach, and so
 * tells a damaged entry from a torn last one by this file. Thread-safe.
 *
 * <p>An entry is synced before it is applied, so the file needs no fsync: an older value is still a lower bound.
 */
public final class AppliedIndexFile {
    private final Path path;

    private long highestIndex;

    AppliedIndexFile(Path raftDirectory) throws IOException {
        Long storedIndex = readIndex(raftDirectory);
        highestIndex = storedIndex == null ? RaftLog.INVALID_LOG_INDEX : storedIndex;
        path = getPath(raftDirectory);
    }

    /** Returns null if the file is missing or damaged. */
    static @Nullable Long readIndex(Path raftDirectory) throws IOException {
        if (!Files.exists(getPath(raftDirectory))) {
            return null;
        }
        byte[] content = Files.readAllBytes(getPath(raftDirectory));
        long index = ByteBuffer.wrap(Arrays.copyOf(content, Long.BYTES)).getLong();
        return Arrays.equals(content, encodeIndex(index)) ? index : null;
    }

    /** Lets the next opening accept a log of any length. */
    public static void resetIndex(Path raftDirectory) throws IOException {
        Files.write(getPath(raftDirectory), encodeIndex(RaftLog.INVALID_LOG_INDEX));
    }

    synchronized void recordIndex(long index) throws IOException {
        if (index > highestIndex) {
            highestIndex = index;
            // Unlike a channel, this survives the interrupts by which Ratis stops its threads.
            try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
                file.write(encodeIndex(index));
            }
        }
    }

    private static Path getPath(Path raftDirectory) {
        return raftDirectory.resolveSibling("applied-index");
    }

    private static byte[] encodeIndex(long index) {
        return ByteBuffer.allocate(Long.BYTES + Integer.BYTES)
                .putLong(index)
                .putInt(Hashing.crc32c().hashLong(index).asInt())
                .array();
    }
}
