package io.trimfan.registry.storage;

import com.google.common.primitives.Longs;
import java.util.List;
import java.util.Objects;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.Op;

/**
 * A node reports the epoch that it remembers if the registry's state does not supersede it. That happens when changes
 * were lost and the next epoch came from a clock that is behind the lost one. A report is the name of a znode among the
 * leaves' records, which nodes may create and no release lists for another purpose.
 */
public final class EpochReports {
    /** No leaf ID starts with this. */
    private static final String PREFIX = "@epoch@";

    /** Keeps a malformed report from overflowing the epoch. */
    private static final long MAX_EPOCH = Long.MAX_VALUE / 2;

    private EpochReports() {}

    public static boolean isReport(String znodeName) {
        return znodeName.startsWith(PREFIX);
    }

    public static void createReport(Znodes znodes, String clusterId, long epoch) {
        String path = toPath(clusterId, epoch);
        if (znodes.findStat(path) == null) {
            znodes.tryOperations(List.of(znodes.prepareCreate(path, new byte[0], CreateMode.PERSISTENT)));
        }
    }

    public static List<Long> listEpochs(Znodes znodes, String clusterId) {
        String prefix = PREFIX + clusterId + "@";
        return znodes.listChildren(RegistryPaths.LEAVES).stream()
                .filter(name -> name.startsWith(prefix))
                .map(name -> Longs.tryParse(name.substring(prefix.length())))
                .filter(Objects::nonNull)
                .filter(epoch -> epoch <= MAX_EPOCH)
                .toList();
    }

    /** Returns false if the report no longer exists. */
    public static boolean deleteReport(Znodes znodes, String clusterId, long epoch) {
        return znodes.tryOperations(List.of(Op.delete(toPath(clusterId, epoch), Znodes.ANY_VERSION)));
    }

    private static String toPath(String clusterId, long epoch) {
        return RegistryPaths.LEAVES + "/" + PREFIX + clusterId + "@" + epoch;
    }
}
