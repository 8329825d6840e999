package io.trimfan.registry.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.Op;

/**
 * The latest commit that any process has seen in each Valkey or Redis feature store. Like {@link EpochReports}, a report is
 * the name of a znode among the leaves' records, so nodes may write it and a backup omits it.
 */
public final class CommitReports {
    /** No leaf ID starts with this. */
    private static final String PREFIX = "@commit@";

    /** The limits keep a malformed report exact in the server's Lua numbers, so that an operator can accept its loss. */
    private static final Pattern POSITION = Pattern.compile("([1-8]?\\d{1,15})@(\\d{1,15})");

    private static final Comparator<Report> ORDER =
            Comparator.comparingLong(Report::epoch).thenComparingLong(Report::commitCount);

    /** Commit number {@code commitCount} of the primary's term {@code epoch}. */
    public record Report(long epoch, long commitCount) {}

    private CommitReports() {}

    public static boolean isReport(String znodeName) {
        return znodeName.startsWith(PREFIX);
    }

    public static Optional<Report> findReport(Znodes znodes, String storeName) {
        znodes.syncWithLeader();
        return listNames(znodes, storeName).stream()
                .map(CommitReports::parseReport)
                .max(ORDER);
    }

    /** Replaces the store's report, unless that is as recent as {@code report}. Returns whether it did. */
    public static boolean advanceReport(Znodes znodes, String storeName, Report report) {
        List<Matcher> names = listNames(znodes, storeName);
        if (names.stream().anyMatch(name -> ORDER.compare(parseReport(name), report) >= 0)) {
            return false;
        }
        String pathPrefix = RegistryPaths.LEAVES + "/" + toNamePrefix(storeName);
        List<Op> operations = new ArrayList<>();
        names.forEach(name -> operations.add(Op.delete(pathPrefix + name.group(), Znodes.ANY_VERSION)));
        operations.add(znodes.prepareCreate(
                pathPrefix + report.epoch() + "@" + report.commitCount(), new byte[0], CreateMode.PERSISTENT));
        znodes.applyOperations(operations);
        return true;
    }

    private static List<Matcher> listNames(Znodes znodes, String storeName) {
        String prefix = toNamePrefix(storeName);
        return znodes.listChildren(RegistryPaths.LEAVES).stream()
                .filter(name -> name.startsWith(prefix))
                .map(name -> POSITION.matcher(name.substring(prefix.length())))
                .filter(Matcher::matches)
                .toList();
    }

    private static Report parseReport(Matcher name) {
        return new Report(Long.parseLong(name.group(1)), Long.parseLong(name.group(2)));
    }

    private static String toNamePrefix(String storeName) {
        return PREFIX + Hashing.farmHashFingerprint64().hashString(storeName, UTF_8) + "@";
    }
}
