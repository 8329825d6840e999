package io.trimfan.bench.fault;

import com.google.common.io.MoreFiles;
import io.trimfan.bench.workload.Event.Disk;
import io.trimfan.launcher.LocalCluster;
import io.trimfan.launcher.NodeRole;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Replaces registry members' data. Roots and leaves have none, and the feature store's always stays intact. */
record NodeDisks(LocalCluster cluster) {
    void saveStaleCopy(String nodeId) {
        if (!hasReplaceableDisk(nodeId)) {
            return;
        }
        // Pausing makes the copy crash-consistent, like a volume snapshot.
        cluster.pauseNode(nodeId);
        try {
            copyDirectory(cluster.getDataDirectory(nodeId), getStaleCopy(nodeId));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally {
            cluster.resumeNode(nodeId);
        }
    }

    /** Gives a node that is not running the {@code disk} with which it is to restart. */
    void replaceDisk(String nodeId, Disk disk) {
        if (disk == Disk.INTACT || !hasReplaceableDisk(nodeId)) {
            return;
        }
        Path dataDirectory = cluster.getDataDirectory(nodeId);
        try {
            if (Files.exists(dataDirectory)) {
                MoreFiles.deleteRecursively(dataDirectory);
            }
            if (disk == Disk.STALE) {
                copyDirectory(getStaleCopy(nodeId), dataDirectory);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private boolean hasReplaceableDisk(String nodeId) {
        return cluster.getNode(nodeId).role() == NodeRole.REGISTRY;
    }

    private Path getStaleCopy(String nodeId) {
        return cluster.getDataDirectory(nodeId).resolveSibling(nodeId + ".stale");
    }

    private static void copyDirectory(Path source, Path target) throws IOException {
        for (Path path : MoreFiles.fileTraverser().depthFirstPreOrder(source)) {
            Files.copy(path, target.resolve(source.relativize(path)));
        }
    }
}
