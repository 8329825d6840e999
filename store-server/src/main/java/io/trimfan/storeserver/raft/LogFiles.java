package io.trimfan.storeserver.raft;

import static java.util.Objects.requireNonNull;

import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.storeserver.state.SnapshotFiles;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.util.SizeInBytes;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks the segments of a log before Ratis opens them. Ratis truncates or deletes a segment after any error in reading
 * it, leaks its write buffer if it then finds a gap, and cannot append to a log that ends before the snapshot.
 */
final class LogFiles {
    private static final Logger LOG = LoggerFactory.getLogger(LogFiles.class);
    private static final Pattern SEGMENT_NAME = Pattern.compile("log_(?:inprogress_)?(\\d+)(?:-\\d+)?");

    /**
     * The readable part of a segment.
     *
     * @param damage why the rest is unreadable, or null
     */
    private record Segment(
            Path file, List<TermIndex> entries, @Nullable IOException damage) {}

    private final LogPosition snapshotEntry;
    private final List<Segment> segments = new ArrayList<>();

    /** Reads every entry in the directory of one Ratis group, and changes nothing. */
    LogFiles(Path groupDirectory, SizeInBytes maxEntrySize) throws IOException {
        Path snapshotDirectory = groupDirectory.resolve("sm");
        SnapshotInfo snapshot = Files.exists(snapshotDirectory) ? SnapshotFiles.findLatest(snapshotDirectory) : null;
        snapshotEntry = LogPosition.of(snapshot == null ? null : snapshot.getTermIndex());
        Path logDirectory = groupDirectory.resolve("current");
        if (Files.exists(logDirectory)) {
            try (Stream<Path> files = Files.list(logDirectory)) {
                for (LogSegmentPath path : files.map(LogSegmentPath::matchLogSegment)
                        .filter(Objects::nonNull)
                        .sorted(Comparator.comparing(LogSegmentPath::getStartEnd))
                        .toList()) {
                    segments.add(readSegment(path, maxEntrySize));
                }
            }
        }
    }

    /** Returns the size of each segment in {@code logDirectory}, by its first index. The log may be open. */
    static NavigableMap<Long, Long> measureSegments(File logDirectory) {
        NavigableMap<Long, Long> bytesByFirstIndex = new TreeMap<>();
        for (File file : Objects.requireNonNullElse(logDirectory.listFiles(), new File[0])) {
            Matcher name = SEGMENT_NAME.matcher(file.getName());
            if (name.matches()) {
                bytesByFirstIndex.put(Long.parseLong(name.group(1)), file.length());
            }
        }
        return bytesByFirstIndex;
    }

    private static Segment readSegment(LogSegmentPath path, SizeInBytes maxEntrySize) throws IOException {
        // A file that cannot be opened is not damaged.
        Files.newInputStream(path.getPath()).close();
        List<TermIndex> entries = new ArrayList<>();
        try {
            LogSegment.readSegmentFile(
                    path.getPath().toFile(),
                    path.getStartEnd(),
                    maxEntrySize,
                    CorruptionPolicy.EXCEPTION,
                    null,
                    entry -> entries.add(TermIndex.valueOf(entry)));
            return new Segment(path.getPath(), entries, null);
        } catch (IOException e) {
            return new Segment(path.getPath(), entries, e);
        }
    }

    /**
     * Throws {@code DATA_LOSS} unless the snapshot and the log together have every entry up to {@code appliedIndex}.
     *
     * @param appliedIndex null if it is unknown, in which case any damage may hide applied entries
     */
    void checkAppliedEntries(@Nullable Long appliedIndex) {
        long lastIndex = snapshotEntry.index();
        Segment damaged = null;
        for (Segment segment : segments) {
            for (TermIndex entry : segment.entries) {
                lastIndex = entry.getIndex() == lastIndex + 1 ? lastIndex + 1 : lastIndex;
            }
            damaged = segment.damage != null ? segment : damaged;
        }
        if (appliedIndex == null ? damaged != null : lastIndex < appliedIndex) {
            throw new TrimfanException(
                    Code.DATA_LOSS,
                    "the log is intact only up to index %d (%s), and this store has no other voter; restore the directory"
                            + " or a backup, or drop the later writes with: trimfan admin override-vote-guard",
                    lastIndex,
                    damaged == null
                            ? "expected " + appliedIndex
                            : damaged.file + ": "
                                    + requireNonNull(damaged.damage).getMessage());
        }
    }

    /** Deletes the segments that the snapshot covers but that do not lead up to the later entries, and throws for any other gap. */
    void deleteDetachedSegments() throws IOException {
        int detachedCount = 0;
        LogPosition lastEntry = LogPosition.NONE;
        for (int index = 0; index < segments.size(); index++) {
            Segment segment = segments.get(index);
            if (segment.entries.isEmpty()) {
                continue;
            }
            long firstIndex = segment.entries.getFirst().getIndex();
            if (firstIndex != lastEntry.index() + 1) {
                if (firstIndex > snapshotEntry.index() + 1) {
                    throw new IOException("%s starts at index %d, but the snapshot and the intact entries end at %d"
                            .formatted(segment.file, firstIndex, Math.max(lastEntry.index(), snapshotEntry.index())));
                }
                detachedCount = index;
            }
            lastEntry = LogPosition.of(segment.entries.getLast());
        }
        // A node that is killed while it installs a snapshot keeps its previous log, which is shorter or of an earlier
        // term.
        if (lastEntry.compareTo(snapshotEntry) < 0 || lastEntry.index() < snapshotEntry.index()) {
            detachedCount = segments.size();
        }
        // Newest first, so that the next start finds the same reason for the rest after a crash.
        for (Segment segment : segments.subList(0, detachedCount).reversed()) {
            LOG.warn("Deleting {}, which the snapshot at index {} replaces", segment.file, snapshotEntry.index());
            Files.delete(segment.file);
        }
    }
}
