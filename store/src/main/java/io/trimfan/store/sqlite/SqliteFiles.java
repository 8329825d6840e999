package io.trimfan.store.sqlite;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The identity of an open database's files. Connections keep using a file that has been removed or replaced, where no other
 * process sees their writes. They cannot follow the new one, which may be half restored or lie beside the old one's log.
 */
record SqliteFiles(Map<Path, Object> fileKeysByPath) {
    /** A connection must keep {@code file} open from now on, so that its log stays and no key is reused. */
    static SqliteFiles identify(Path file) throws IOException {
        Map<Path, Object> fileKeysByPath = new HashMap<>();
        for (Path path : List.of(file, Path.of(file.toRealPath() + "-wal"), Path.of(file.toRealPath() + "-shm"))) {
            // A read-only database may have no log.
            if (path.equals(file) || Files.exists(path)) {
                fileKeysByPath.put(path, readFileKey(path));
            }
        }
        return new SqliteFiles(fileKeysByPath);
    }

    void checkUnchanged() throws SQLException {
        for (Path path : fileKeysByPath.keySet()) {
            if (!isUnchanged(path)) {
                throw new SQLException(
                        "%s has been removed or replaced since this process opened it; restart the process"
                                .formatted(path));
            }
        }
    }

    /** Returns the log's files if they are still in place but their database is not, and otherwise nothing. */
    List<Path> listOrphanedLogFiles(Path file) {
        List<Path> unchanged =
                fileKeysByPath.keySet().stream().filter(this::isUnchanged).toList();
        return unchanged.size() == 2 && !unchanged.contains(file) ? unchanged : List.of();
    }

    private boolean isUnchanged(Path path) {
        try {
            return readFileKey(path).equals(fileKeysByPath.get(path));
        } catch (IOException _) {
            return false;
        }
    }

    private static Object readFileKey(Path path) throws IOException {
        return Files.readAttributes(path, BasicFileAttributes.class).fileKey();
    }
}
