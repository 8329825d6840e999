package io.trimfan.store.sqlite;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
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
            fileKeysByPath.put(path, readFileKey(path));
        }
        return new SqliteFiles(fileKeysByPath);
    }

    void checkUnchanged() throws SQLException {
        for (var entry : fileKeysByPath.entrySet()) {
            try {
                if (!readFileKey(entry.getKey()).equals(entry.getValue())) {
                    throw new NoSuchFileException(entry.getKey().toString());
                }
            } catch (IOException e) {
                throw new SQLException(
                        "%s has been removed or replaced since this process opened it; restart the process"
                                .formatted(entry.getKey()),
                        e);
            }
        }
    }

    private static Object readFileKey(Path path) throws IOException {
        return Files.readAttributes(path, BasicFileAttributes.class).fileKey();
    }
}
