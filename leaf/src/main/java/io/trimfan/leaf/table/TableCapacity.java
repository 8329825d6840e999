package io.trimfan.leaf.table;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.trimfan.resident.table.TableMemory;
import io.trimfan.stream.ResidentSetChannel;
import io.trimfan.stream.wire.BlockHeader;
import io.trimfan.stream.wire.LeafCapacity;
import io.trimfan.stream.wire.ResidentSetStatus;
import java.util.Collection;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Tells the publishers how many ordinals the leaf can hold, and follows the limit that they choose. A table that has not fit counts
 * too, so the resident set shrinks to make room for it. Only the stream's thread accesses it.
 */
final class TableCapacity {
    /** Tables grow by chunks of up to 3%, and rows may grow while the set shrinks. */
    private static final double USABLE_FRACTION = 0.95;

    /** Each table's subscription has a batch number per ordinal. */
    private static final int SUBSCRIPTION_BYTES_PER_ORDINAL = 5;

    /** A new version may reduce the rows of loaded ones to this share, which leaves room for a second table of their size. */
    private static final double MIN_RETAINED_FRACTION = 0.4;

    private static final long REPORT_INTERVAL_NANOS = SECONDS.toNanos(1);

    /** The active publisher applies a report within a tick, or within 3 s during a failover. */
    private static final long ACCEPTANCE_TIMEOUT_NANOS = SECONDS.toNanos(4);

    /** What a version whose table has not fit can expect. */
    enum Outlook {
        /** The set is small enough now. */
        FITS,
        /** The set is about to shrink. */
        PENDING,
        /** The leaf does not ask for a smaller set, or the publishers do not follow it. */
        REFUSED
    }

    private final ResidentSetChannel channel;
    private final TableMemory memory;
    private final Supplier<String> partition;
    private int reportedCount = BlockHeader.MAX_ORDINAL_COUNT;
    private long reportNanos;
    private boolean requestsRoom;
    private long acceptanceDueNanos;

    TableCapacity(ResidentSetChannel channel, TableMemory memory, Supplier<String> partition, long nowNanos) {
        this.channel = channel;
        this.memory = memory;
        this.partition = partition;
        reportNanos = nowNanos - REPORT_INTERVAL_NANOS;
    }

    /** Reports the capacity, and truncates {@code tables} to the set. {@code missingTables} are the closed ones that versions need. */
    Outlook updateCapacity(List<StreamedTable> tables, Collection<StreamedTable> missingTables, long nowNanos) {
        int requestedCount = computeOrdinalCount(Stream.concat(tables.stream(), missingTables.stream()));
        int loadedCount = tables.stream()
                .filter(StreamedTable::isLoaded)
                .mapToInt(StreamedTable::getOrdinalCount)
                .max()
                .orElse(0);
        boolean isModerate =
                requestedCount >= Math.max(LeafCapacity.MIN_ORDINAL_COUNT, MIN_RETAINED_FRACTION * loadedCount);
        int count = isModerate
                ? requestedCount
                : computeOrdinalCount(tables.stream().filter(StreamedTable::isLoaded));
        boolean didRequestRoom = requestsRoom;
        requestsRoom = isModerate && !missingTables.isEmpty();
        ResidentSetStatus status = channel.findStatus();
        boolean isAccepted = status != null && status.ordinalLimit() <= count;
        if (isAccepted || (requestsRoom && !didRequestRoom)) {
            acceptanceDueNanos = status == null ? nowNanos : nowNanos + ACCEPTANCE_TIMEOUT_NANOS;
        }
        if ((requestsRoom || !tables.isEmpty())
                && (nowNanos - reportNanos >= REPORT_INTERVAL_NANOS || (count < reportedCount && !isAccepted))) {
            reportNanos = nowNanos;
            reportedCount = count;
            channel.sendCapacity(new LeafCapacity(partition.get(), memory.getLimitBytes(), count));
        }
        boolean hasShrunk = status != null && !status.shrinking();
        if (status != null && hasShrunk) {
            tables.forEach(table -> table.truncateOrdinals(status.ordinalLimit()));
        }
        if (requestsRoom && isAccepted && hasShrunk) {
            return Outlook.FITS;
        }
        return requestsRoom && nowNanos - acceptanceDueNanos < 0 ? Outlook.PENDING : Outlook.REFUSED;
    }

    private int computeOrdinalCount(Stream<StreamedTable> tables) {
        double ordinalBytes = tables.mapToDouble(
                        table -> table.getTable().estimateBytesPerOrdinal() + SUBSCRIPTION_BYTES_PER_ORDINAL)
                .sum();
        return (int) Math.min(
                BlockHeader.MAX_ORDINAL_COUNT, USABLE_FRACTION * memory.getLimitBytes() / Math.max(1, ordinalBytes));
    }
}
