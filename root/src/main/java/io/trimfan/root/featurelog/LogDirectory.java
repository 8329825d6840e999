package io.trimfan.root.featurelog;

import com.google.common.io.CountingOutputStream;
import io.micrometer.core.instrument.Counter;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.security.SecureRandom;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;

/**
 * One root's files in a directory that other roots may share. A file gets its name only when it is whole and on disk, so
 * a reader never sees part of one. Only the log's thread accesses it.
 */
final class LogDirectory {
    private static final long MAX_FILE_BYTES = 64 << 20;
    private static final int MIN_FILE_COUNT = 8;
    private static final int BUFFER_BYTES = 64 << 10;
    private static final DateTimeFormatter TIME_FORMAT = DateTimeFormatter.ofPattern(
                    "uuuuMMdd'T'HHmmssSSSSSS'Z'", Locale.ROOT)
            .withZone(ZoneOffset.UTC);

    /** The file that is being written. */
    final class OpenFile {
        private final FileOutputStream file = openLockedFile();
        private final CountingOutputStream counter = new CountingOutputStream(file);
        private final GZIPOutputStream output = new GZIPOutputStream(counter, BUFFER_BYTES) {
            {
                def.setLevel(Deflater.BEST_SPEED);
            }
        };

        private OpenFile() throws IOException {}

        OutputStream getOutput() {
            return output;
        }

        boolean isFull() {
            return counter.getCount() >= maxFileBytes;
        }

        void publish() throws IOException {
            output.finish();
            file.getFD().sync();
            String name = "served-v%d-%s-%s.jsonl.gz"
                    .formatted(ServedRequest.FORMAT_VERSION, TIME_FORMAT.format(Instant.now()), rootId);
            Files.move(openPath, directory.resolve(name), StandardCopyOption.ATOMIC_MOVE);
            output.close();
        }

        void discard() throws IOException {
            try (file) {
                Files.deleteIfExists(openPath);
                output.close();
            }
        }
    }

    private final Path directory;
    private final String rootId;
    private final Path openPath;
    private final Pattern ownName;
    private final long maxTotalBytes;
    private final long maxFileBytes;
    private final Counter deletedFiles;

    /** Fails unless the directory is writable. Removes the files that crashes have left unfinished. */
    LogDirectory(FeatureLogOptions options, String rootId, Counter deletedFiles) throws IOException {
        this.rootId = rootId;
        this.deletedFiles = deletedFiles;
        directory = options.directory();
        // A predecessor with the same ID may still be finishing its file. No ID has an '@'.
        openPath = directory.resolve(".served-%s@%x.tmp".formatted(rootId, new SecureRandom().nextLong()));
        ownName = Pattern.compile("served-v\\d+-\\d{8}T\\d{12}Z-" + Pattern.quote(rootId) + "\\.jsonl\\.gz");
        maxTotalBytes = (long) options.maxMegabytes() << 20;
        maxFileBytes = Math.min(MAX_FILE_BYTES, maxTotalBytes / MIN_FILE_COUNT);
        openFile().discard();
        deleteAbandonedFiles();
    }

    private FileOutputStream openLockedFile() throws IOException {
        FileOutputStream file = new FileOutputStream(openPath.toFile());
        try {
            var _ = file.getChannel().lock();
            return file;
        } catch (IOException e) {
            file.close();
            throw e;
        }
    }

    /** A running root locks its file before it writes the first byte. */
    private void deleteAbandonedFiles() throws IOException {
        try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, ".served-" + rootId + "@*.tmp")) {
            for (Path file : files) {
                try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
                    if (channel.size() > 0 && channel.tryLock() != null) {
                        Files.delete(file);
                    }
                } catch (NoSuchFileException | OverlappingFileLockException _) {
                    // Its writer has published it, or runs in this process.
                }
            }
        }
    }

    OpenFile openFile() throws IOException {
        Files.createDirectories(directory);
        deleteOldestFiles();
        return new OpenFile();
    }

    /** Leaves room for one more file. A collector may remove files at the same time. */
    private void deleteOldestFiles() throws IOException {
        List<Path> newestFirst;
        try (Stream<Path> files = Files.list(directory)) {
            newestFirst = files.filter(file ->
                            ownName.matcher(file.getFileName().toString()).matches())
                    .sorted(Comparator.reverseOrder())
                    .toList();
        }
        long totalBytes = maxFileBytes;
        for (Path file : newestFirst) {
            // Unlike Files.size, this is 0 for a file that no longer exists.
            totalBytes += file.toFile().length();
            if (totalBytes > maxTotalBytes && Files.deleteIfExists(file)) {
                deletedFiles.increment();
            }
        }
    }
}
