package io.trimfan.launcher;

import com.google.common.io.MoreFiles;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;

/** The files of a local cluster: {@code cluster.yaml}, {@code logs/}, and {@code state/}, which only its owner reads. */
record ClusterDirectory(Path path) {
    /** Version 2 adds the replicated feature store. */
    private static final int FORMAT_VERSION = 2;

    /** What a later command needs to find or restart the nodes. */
    record Manifest(int formatVersion, ClusterSpec spec, List<Node> nodes) {
        Manifest {
            if (formatVersion < 1 || formatVersion > FORMAT_VERSION) {
                throw TrimfanException.invalidArgument(
                        "format_version is %d, expected 1 to %d", formatVersion, FORMAT_VERSION);
            }
        }
    }

    /**
     * Creates the subdirectories, and runs {@code initializer}, which writes the manifest last. Of several launchers that do this
     * at once, one succeeds. A lock file that outlives its process marks the state directory as an unfinished attempt.
     */
    void createLayout(Runnable initializer) {
        Path lockFile = path.resolve("state.lock");
        try {
            Files.createDirectories(path.resolve("logs"));
            if (Files.exists(getStateDirectory()) && !Files.exists(lockFile)) {
                throw createConflictError();
            }
            try (FileChannel channel =
                    FileChannel.open(lockFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
                if (channel.tryLock() == null || hasManifest()) {
                    throw createConflictError();
                }
                deleteLayout();
                Files.createDirectory(
                        getStateDirectory(),
                        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
                Files.deleteIfExists(getClusterFile());
                initializer.run();
                Files.delete(lockFile);
            }
        } catch (OverlappingFileLockException _) {
            throw createConflictError();
        } catch (FileAlreadyExistsException e) {
            throw new TrimfanException(
                    Code.FAILED_PRECONDITION, "cannot create a cluster in %s: %s already exists", path, e.getFile());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private TrimfanException createConflictError() {
        return new TrimfanException(
                Code.FAILED_PRECONDITION,
                "cannot create a cluster in %s: %s already exists",
                path,
                getStateDirectory());
    }

    boolean hasManifest() {
        return Files.exists(getManifestFile());
    }

    void writeManifest(ClusterSpec spec, List<Node> nodes) {
        YamlFiles.write(getManifestFile(), new Manifest(FORMAT_VERSION, spec, nodes));
    }

    Manifest readManifest() {
        if (!hasManifest()) {
            throw new TrimfanException(
                    Code.NOT_FOUND,
                    "%s holds no cluster; create one with: trimfan cluster start --directory %s --partitions N",
                    path,
                    path);
        }
        return YamlFiles.read(getManifestFile(), Manifest.class);
    }

    /** Deletes the files of a cluster whose first start failed, except the logs. */
    void deleteLayout() {
        try {
            MoreFiles.deleteRecursively(getStateDirectory());
        } catch (IOException _) {
            // The start-up failure is the error to report, and createLayout names whatever remains.
        }
    }

    Path getClusterFile() {
        return path.resolve("cluster.yaml");
    }

    Path getSqliteFile() {
        return getStateDirectory().resolve("features.db");
    }

    Path getSecretsDirectory() {
        return getStateDirectory().resolve("secrets");
    }

    Path getDataDirectory(Node node) {
        return (node.role() == NodeRole.FEATURE_STORE ? getStoreDirectory() : getStateDirectory()).resolve(node.id());
    }

    /** Returns the parent of the store nodes' data directories. */
    Path getStoreDirectory() {
        return getStateDirectory().resolve("feature-store");
    }

    Path getLogFile(String nodeId) {
        return path.resolve("logs", nodeId + ".log");
    }

    Path getPidFile(String nodeId) {
        return getStateDirectory().resolve(nodeId + ".pid");
    }

    private Path getManifestFile() {
        return getStateDirectory().resolve("nodes.yaml");
    }

    Path getStateDirectory() {
        return path.resolve("state");
    }
}
