package io.trimfan.registryserver;

import io.trimfan.registry.storage.CommitReports;
import io.trimfan.registry.storage.EpochReports;
import java.util.ArrayDeque;
import java.util.Deque;
import org.apache.zookeeper.KeeperException.NoNodeException;
import org.apache.zookeeper.server.DataNode;
import org.apache.zookeeper.server.DataTree;
import org.jspecify.annotations.Nullable;

/** Bounds the heap that one {@link Category} of the znodes that nodes create takes. Only the leader's thread that prepares writes accesses it. */
final class RegistrationBudget {
    private static final long MAX_REGISTRATION_BYTES = 32 << 20;
    private static final long MAX_REPORT_BYTES = 4 << 20;

    /** Covers a znode's objects, and an ACL of the size that a node may choose. */
    private static final int ZNODE_OVERHEAD_BYTES = 1024;

    private record Creation(long zxid, long byteCount) {}

    /** Reports have their own budget, so that a directory full of registrations does not hide a loss of changes. */
    record Category(String directory, boolean isReport) {
        static Category of(String path) {
            int separatorIndex = path.lastIndexOf('/');
            return new Category(path.substring(0, separatorIndex), isReportName(path.substring(separatorIndex + 1)));
        }
    }

    private final Category category;
    private final long maxBytes;

    /** The tree does not have these yet. One that fails is dropped too, since its error is a transaction. */
    private final Deque<Creation> pendingCreations = new ArrayDeque<>();

    private long pendingBytes;
    private long storedBytes;

    /** The tree's last transaction when {@code storedBytes} was measured. */
    private long measuredZxid = -1;

    RegistrationBudget(Category category) {
        this.category = category;
        maxBytes = category.isReport() ? MAX_REPORT_BYTES : MAX_REGISTRATION_BYTES;
    }

    /** Returns whether transaction {@code zxid} may create {@code path}, which replaces any znode that {@code tree} has there. */
    boolean tryReserveZnode(DataTree tree, long zxid, String path, byte @Nullable [] data) {
        long byteCount = estimateBytes(path, data);
        // The sum only overestimates between measurements, so most creations need none.
        if (measuredZxid == -1 || storedBytes + pendingBytes + byteCount > maxBytes) {
            measureDirectory(tree);
        }
        if (storedBytes + pendingBytes + byteCount - measureZnode(tree, path) > maxBytes) {
            return false;
        }
        pendingCreations.add(new Creation(zxid, byteCount));
        pendingBytes += byteCount;
        return true;
    }

    private void measureDirectory(DataTree tree) {
        // Read first, so that a creation that applies meanwhile counts twice rather than not at all.
        long appliedZxid = tree.lastProcessedZxid;
        if (appliedZxid == measuredZxid) {
            return;
        }
        measuredZxid = appliedZxid;
        while (!pendingCreations.isEmpty() && pendingCreations.getFirst().zxid() <= appliedZxid) {
            pendingBytes -= pendingCreations.removeFirst().byteCount();
        }
        try {
            storedBytes = tree.getChildren(category.directory(), null, null).stream()
                    .filter(name -> isReportName(name) == category.isReport())
                    .mapToLong(name -> measureZnode(tree, category.directory() + "/" + name))
                    .sum();
        } catch (NoNodeException _) {
            storedBytes = 0;
        }
    }

    private static boolean isReportName(String znodeName) {
        return EpochReports.isReport(znodeName) || CommitReports.isReport(znodeName);
    }

    private static long measureZnode(DataTree tree, String path) {
        DataNode znode = tree.getNode(path);
        return znode == null ? 0 : estimateBytes(path, znode.getData());
    }

    /** The tree holds both the path and its last element, at up to 2 bytes per character. */
    private static long estimateBytes(String path, byte @Nullable [] data) {
        return ZNODE_OVERHEAD_BYTES + 4L * path.length() + (data == null ? 0 : data.length);
    }
}
