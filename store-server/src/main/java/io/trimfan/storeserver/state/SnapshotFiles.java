package io.trimfan.storeserver.state;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.impl.FileListSnapshotInfo;
import org.jspecify.annotations.Nullable;

/** Snapshots on disk. Each is a RocksDB checkpoint in a directory named {@code TERM_INDEX}. */
public final class SnapshotFiles {
    private static final Pattern NAME = Pattern.compile("(\\d+)_(\\d+)");

    private SnapshotFiles() {}

    public static @Nullable SnapshotInfo findLatest(Path parent) throws IOException {
        SnapshotInfo latest = null;
        for (Path directory : listFiles(parent)) {
            Matcher name = NAME.matcher(String.valueOf(directory.getFileName()));
            if (name.matches() && (latest == null || Long.parseLong(name.group(2)) > latest.getIndex())) {
                // Ratis adds a digest file beside each file that it receives.
                List<FileInfo> files = listFiles(directory).stream()
                        .filter(file -> !file.toString().endsWith(".md5"))
                        .map(file -> new FileInfo(file, null))
                        .toList();
                latest = new FileListSnapshotInfo(files, Long.parseLong(name.group(1)), Long.parseLong(name.group(2)));
            }
        }
        return latest;
    }

    /** Durably makes {@code checkpoint} the only snapshot in {@code parent}, and moves the others to {@code obsoleteDirectory}. */
    static void publishCheckpoint(Path checkpoint, TermIndex lastEntry, Path parent, Path obsoleteDirectory)
            throws IOException {
        List<Path> olderSnapshots = listFiles(parent);
        Files.move(checkpoint, parent.resolve(lastEntry.getTerm() + "_" + lastEntry.getIndex()));
        syncFile(parent);
        Files.createDirectories(obsoleteDirectory);
        for (Path snapshot : olderSnapshots) {
            Files.move(snapshot, obsoleteDirectory.resolve(snapshot.getFileName()));
        }
    }

    /** Fills {@code target} with a database that can change without changing the snapshot. */
    static void copySnapshot(SnapshotInfo snapshot, Path target) throws IOException {
        for (FileInfo file : snapshot.getFiles()) {
            Path copy = target.resolve(String.valueOf(file.getPath().getFileName()));
            if (copy.toString().endsWith(".sst") || copy.toString().endsWith(BlobFiles.SUFFIX)) {
                Files.createLink(copy, file.getPath());
            } else {
                Files.copy(file.getPath(), copy);
            }
        }
    }

    /** Calls fsync on {@code root} and on everything in it. */
    static void syncTree(Path root) throws IOException {
        try (Stream<Path> files = Files.walk(root)) {
            for (Path file : files.toList()) {
                syncFile(file);
            }
        }
    }

    /** Calls fsync on a file or a directory. */
    public static void syncFile(Path file) throws IOException {
        try (FileChannel channel = FileChannel.open(file)) {
            channel.force(true);
        }
    }

    static List<Path> listFiles(Path directory) throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return files.toList();
        }
    }
}
