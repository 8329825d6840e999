package io.trimfan.systemtest.storecheck;

import io.trimfan.systemtest.blackbox.Call;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;

/** Everything that the clients sent and received, and the faults, on one clock. Thread-safe. */
record StoreHistory(int shardCount, Queue<Change> changes, Queue<Exchange> exchanges, List<FaultWindow> faults) {
    private static final DateTimeFormatter TIME_FORMAT =
            DateTimeFormatter.ofPattern("HH:mm:ss.SSS").withZone(ZoneOffset.UTC);

    /** The stamp of a deletion, and of a group that was never written. */
    static final int ABSENT = 0;

    /** How long a fault may affect clients after its end. */
    static final Duration RECOVERY_TIME = Duration.ofSeconds(2);

    /** One group of one entity: the unit that a write replaces. */
    record Register(Group group, long id) {
        /** Applies the documented hash, the finalizer of SplitMix64. */
        int computeShard(int shardCount) {
            long hash = group == Group.PROFILE ? ~id : id;
            hash = (hash ^ (hash >>> 30)) * 0xBF58_476D_1CE4_E5B9L;
            hash = (hash ^ (hash >>> 27)) * 0x94D0_49BB_1331_11EBL;
            return (int) Long.remainderUnsigned(hash ^ (hash >>> 31), shardCount);
        }

        @Override
        public String toString() {
            return "%s of %s %d".formatted(group.getName(), group.getScope(), id);
        }
    }

    /**
     * A write or deletion of one register. If its call failed, it may take effect at any later time, or never.
     *
     * @param revision null for a deletion or a failed call
     */
    record Change(Register register, int stamp, String revision, Call call) {}

    /** A scoring request. An {@code audit} goes to a root that has not cached its rows, while the store is healthy and nothing is written. */
    record Exchange(long userId, List<Long> candidateIds, boolean audit, Call call) {}

    /** What a fault excuses. None excuses a loss, a stale row or a wrong score. */
    enum Severity {
        /** One node, or a planned change: no read fails, and writes resume within 3 s. */
        SINGLE,
        /** An online move, also one that is killed: no read fails, changes are used within 2 s, and writes pause for at most 2 s. */
        MOVE,
        /** A shard has no majority, but a replica is reachable: its writes may fail, and its reads of stored rows may not. */
        MAJORITY,
        /** Several nodes of one shard: its reads and writes may fail. */
        SHARD,
        /** Nodes of every shard: all reads and writes may fail. */
        STORE,
        /** One root: the calls to it may fail. */
        ROOT
    }

    /**
     * The time from a fault until the store was healthy again.
     *
     * @param target the index of the root or shard that {@code severity} refers to
     */
    record FaultWindow(String description, Severity severity, int target, long startNanos, long endNanos) {
        boolean overlaps(long fromNanos, long toNanos) {
            return toNanos >= startNanos && fromNanos <= endNanos + RECOVERY_TIME.toNanos();
        }

        boolean affectsRoot(String root) {
            return severity != Severity.ROOT || Workload.ROOTS.get(target).equals(root);
        }

        boolean excusesRead(String root, int shard) {
            return severity != Severity.MAJORITY && excusesWrite(root, shard);
        }

        boolean excusesWrite(String root, int shard) {
            return switch (severity) {
                case SINGLE, MOVE -> false;
                case MAJORITY, SHARD -> shard == target;
                case STORE, ROOT -> affectsRoot(root);
            };
        }
    }

    StoreHistory(int shardCount) {
        this(shardCount, new ConcurrentLinkedQueue<>(), new ConcurrentLinkedQueue<>(), new CopyOnWriteArrayList<>());
    }

    void recordFault(String description, Severity severity, int target, Runnable action) {
        long startNanos = System.nanoTime();
        try {
            action.run();
        } finally {
            faults.add(new FaultWindow(description, severity, target, startNanos, System.nanoTime()));
        }
    }

    boolean isHealthy(String root, long fromNanos, long toNanos) {
        return faults.stream()
                .noneMatch(fault -> fault.severity != Severity.MOVE
                        && fault.affectsRoot(root)
                        && fault.overlaps(fromNanos, toNanos));
    }

    /** Returns a value of {@link System#nanoTime} as the time of day in UTC, for comparison with the nodes' logs. */
    static String formatTime(long nanos) {
        return TIME_FORMAT.format(Instant.now().plusNanos(nanos - System.nanoTime()));
    }
}
