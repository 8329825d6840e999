package io.trimfan.storeserver.raft;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;
import org.apache.ratis.util.AtomicFileOutputStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A copy, with a checksum, of the log entry with the members that Ratis keeps without one in {@code raft-meta.conf}. */
final class MemberListFile {
    private static final Logger LOG = LoggerFactory.getLogger(MemberListFile.class);

    private final Path originalFile;
    private final Path copyFile;

    MemberListFile(Path groupDirectory) {
        originalFile = groupDirectory.resolve("current").resolve("raft-meta.conf");
        copyFile = groupDirectory.resolve("members");
    }

    /** Follows each of Ratis's own writes, which come from several threads. */
    synchronized void saveCopy(LogEntryProto entry) throws IOException {
        writeFile(copyFile, prependChecksum(entry.toByteArray()));
    }

    /** Runs before Ratis starts. */
    void repairOriginal() throws IOException {
        LogEntryProto original = Files.exists(originalFile) ? parseEntry(Files.readAllBytes(originalFile)) : null;
        LogEntryProto copy = readCopy();
        if (original != null && (copy == null || isSuccessor(original, copy))) {
            saveCopy(original);
        } else if (copy != null && !copy.equals(original) && Files.exists(originalFile.resolveSibling("raft-meta"))) {
            LOG.warn("Restoring {} from {}", originalFile, copyFile);
            writeFile(originalFile, copy.toByteArray());
        }
    }

    /** A crash or an earlier release leaves the copy behind. A later entry differs in more than its index, unlike a damaged one. */
    private static boolean isSuccessor(LogEntryProto entry, LogEntryProto earlier) {
        return entry.getIndex() > earlier.getIndex()
                && (entry.getTerm() > earlier.getTerm()
                        || !entry.getConfigurationEntry().equals(earlier.getConfigurationEntry()));
    }

    private @Nullable LogEntryProto readCopy() throws IOException {
        if (!Files.exists(copyFile)) {
            return null;
        }
        byte[] content = Files.readAllBytes(copyFile);
        byte[] entry = Arrays.copyOfRange(content, Math.min(Integer.BYTES, content.length), content.length);
        return Arrays.equals(content, prependChecksum(entry)) ? parseEntry(entry) : null;
    }

    private static byte[] prependChecksum(byte[] entry) {
        return Bytes.concat(Hashing.crc32c().hashBytes(entry).asBytes(), entry);
    }

    private static @Nullable LogEntryProto parseEntry(byte[] content) {
        try {
            LogEntryProto entry = LogEntryProto.parseFrom(content);
            return entry.hasConfigurationEntry() ? entry : null;
        } catch (InvalidProtocolBufferException _) {
            return null;
        }
    }

    private static void writeFile(Path file, byte[] content) throws IOException {
        try (OutputStream output = new AtomicFileOutputStream(file.toFile())) {
            output.write(content);
        }
    }
}
