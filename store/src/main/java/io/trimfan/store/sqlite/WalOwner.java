package io.trimfan.store.sqlite;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records which database a write-ahead log belongs to, because SQLite applies it to any file of that name. The record
 * identifies both files, so it does not apply to a copy of the whole directory.
 */
final class WalOwner {
    private static final Logger logger = LoggerFactory.getLogger(WalOwner.class);

    private WalOwner() {}

    /** Call before the first connection to {@code file}. */
    static void checkOwner(Path file) throws IOException {
        deleteStaleRecord(file);
        try {
            String record = Files.readString(getRecordFile(file));
            boolean hasTimes = record.contains("@");
            if (record.startsWith(identifyFile(getWalFile(file), hasTimes) + " ")
                    && (Files.notExists(file) || !record.equals(createRecord(file, hasTimes)))) {
                throw new IOException(
                        ("%1$s-wal is the log of a database that has been moved, deleted or replaced. Stop the processes that use"
                                        + " the store. Then put that database back, or delete %1$s-wal and %1$s-shm"
                                        + " to discard its last writes. If the file is an exact copy of that database, as after a move"
                                        + " to another volume and back, delete only %1$s-wal-owner")
                                .formatted(file.toFile().getCanonicalPath()));
            }
        } catch (NoSuchFileException _) {
            // The store is new or closed, or an earlier release has opened it.
        }
    }

    /** A connection must have {@code file} open. */
    static void recordOwner(Path file) throws IOException {
        if (Files.notExists(getWalFile(file)) || !isDirectoryWritable(file)) {
            return;
        }
        try {
            String record = Files.readString(getRecordFile(file));
            if (record.equals(createRecord(file, record.contains("@")))) {
                return;
            }
        } catch (NoSuchFileException _) {
            // This is the log's first process.
        }
        writeRecord(file, hasCreationTimes(file));
    }

    private static boolean hasCreationTimes(Path file) throws IOException {
        Path probeFile = createTemporaryFile(file);
        try {
            // Without creation times, Java reports the modification time instead.
            Files.setLastModifiedTime(probeFile, FileTime.fromMillis(0));
            return !Files.getAttribute(probeFile, "creationTime").equals(FileTime.fromMillis(0));
        } finally {
            Files.delete(probeFile);
        }
    }

    /** Replaces the record atomically, because other processes may be opening the store, also as other users. */
    static void writeRecord(Path file, boolean hasTimes) throws IOException {
        Path temporaryFile = createTemporaryFile(file);
        try {
            Files.writeString(temporaryFile, createRecord(file, hasTimes));
            // Every user of the database must be able to read it, whatever this process's umask and user are.
            Set<PosixFilePermission> permissions = Files.getPosixFilePermissions(file);
            permissions.addAll(PosixFilePermissions.fromString("r--r--r--"));
            Files.setPosixFilePermissions(temporaryFile, permissions);
            Files.move(temporaryFile, getRecordFile(file), StandardCopyOption.ATOMIC_MOVE);
        } finally {
            Files.deleteIfExists(temporaryFile);
        }
        Files.deleteIfExists(getLinkFile(file));
        if (!hasTimes) {
            reserveInode(file);
        }
    }

    /** A second link keeps a restored file from getting the inode number of the deleted database. */
    private static void reserveInode(Path file) throws IOException {
        try {
            Files.createLink(getLinkFile(file), file.toRealPath());
        } catch (FileAlreadyExistsException _) {
            // Another process is opening the store too.
        } catch (FileSystemException e) {
            logger.warn(
                    "Cannot create a hard link to {}. Delete its -wal and -shm files before you restore it: {}",
                    file,
                    e.toString());
        }
    }

    /** The next log may reuse the inode number of a deleted one. */
    static void deleteStaleRecord(Path file) throws IOException {
        if (Files.exists(file) && Files.notExists(getWalFile(file)) && isDirectoryWritable(file)) {
            Files.deleteIfExists(getRecordFile(file));
            Files.deleteIfExists(getLinkFile(file));
        }
    }

    private static boolean isDirectoryWritable(Path file) throws IOException {
        return Files.isWritable(file.toRealPath().resolveSibling("."));
    }

    private static String createRecord(Path file, boolean hasTimes) throws IOException {
        return identifyFile(getWalFile(file), hasTimes) + " " + identifyFile(file, hasTimes);
    }

    /** Inode numbers are reused, and the device number of a file key can change with each mount. */
    private static String identifyFile(Path path, boolean hasTime) throws IOException {
        return Files.getAttribute(path, "unix:ino") + (hasTime ? "@" + Files.getAttribute(path, "creationTime") : "");
    }

    private static Path createTemporaryFile(Path file) throws IOException {
        Path recordFile = getRecordFile(file);
        return Files.createTempFile(recordFile.resolveSibling("."), recordFile.getFileName() + "-", null);
    }

    private static Path getWalFile(Path file) throws IOException {
        return Path.of(file.toFile().getCanonicalPath() + "-wal");
    }

    private static Path getLinkFile(Path file) throws IOException {
        return Path.of(getRecordFile(file) + "-link");
    }

    private static Path getRecordFile(Path file) throws IOException {
        return Path.of(file.toFile().getCanonicalPath() + "-wal-owner");
    }
}
