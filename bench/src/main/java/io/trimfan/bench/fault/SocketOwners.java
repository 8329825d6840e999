package io.trimfan.bench.fault;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Finds the process behind a loopback connection. All roots connect to a leaf's one address, so only this differs. */
final class SocketOwners {
    // Columns of /proc/net/tcp.
    private static final int LOCAL_ADDRESS_COLUMN = 1;
    private static final int REMOTE_ADDRESS_COLUMN = 2;
    private static final int INODE_COLUMN = 9;

    private SocketOwners() {}

    /** Returns what a file descriptor of the connection's client socket links to. */
    static Optional<Path> findClientSocket(int clientPort, int serverPort) {
        String clientSuffix = ":%04X".formatted(clientPort);
        String serverSuffix = ":%04X".formatted(serverPort);
        return Stream.of(Path.of("/proc/net/tcp6"), Path.of("/proc/net/tcp"))
                .filter(Files::exists)
                .flatMap(table -> readLines(table).stream())
                .filter(line -> line.contains(clientSuffix))
                .map(Splitter.on(' ').omitEmptyStrings()::splitToList)
                .filter(columns -> columns.get(LOCAL_ADDRESS_COLUMN).endsWith(clientSuffix)
                        && columns.get(REMOTE_ADDRESS_COLUMN).endsWith(serverSuffix)
                        && !columns.get(INODE_COLUMN).equals("0"))
                .map(columns -> Path.of("socket:[" + columns.get(INODE_COLUMN) + "]"))
                .findFirst();
    }

    static boolean holdsSocket(long pid, Path socket) {
        try (Stream<Path> descriptors = Files.list(Path.of("/proc", Long.toString(pid), "fd"))) {
            return descriptors.anyMatch(descriptor -> linksTo(descriptor, socket));
        } catch (IOException | UncheckedIOException _) {
            return false; // The process has exited.
        }
    }

    private static boolean linksTo(Path descriptor, Path target) {
        try {
            return Files.readSymbolicLink(descriptor).equals(target);
        } catch (IOException _) {
            return false; // The descriptor was closed.
        }
    }

    private static List<String> readLines(Path file) {
        try {
            return Files.readAllLines(file);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
