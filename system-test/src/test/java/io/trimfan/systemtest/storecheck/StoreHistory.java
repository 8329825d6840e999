package io.trimfan.systemtest.storecheck;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.trimfan.systemtest.blackbox.Call;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;

/** Everything that the clients sent and received, and the faults, on one clock. Thread-safe. */
record StoreHistory(
        long originNanos,
        Queue<Change> changes,
        Queue<Exchange> exchanges,
        List<FaultWindow> faults,
        List<Restore> restores) {

    /** The stamp of a deletion, and of a group that was never written. */
    static final int ABSENT = 0;

    /** How long a fault may affect clients after its end. */
    static final Duration RECOVERY_TIME = Duration.ofSeconds(2);

    /** One group of one entity: the unit that a write replaces. */
    record Register(Group group, long id) {
        /** Returns the Cluster slot of the entity's documented key: its CRC-16/XMODEM, modulo 16,384. */
        int computeSlot() {
            int checksum = 0;
            for (byte next : "trimfan:%s:%d".formatted(group.getScope(), id).getBytes(US_ASCII)) {
                checksum ^= next << Byte.SIZE;
                for (int bit = 0; bit < Byte.SIZE; bit++) {
                    checksum = (checksum << 1) ^ ((checksum & 0x8000) == 0 ? 0 : 0x1021);
                }
            }
            return checksum & 0x3fff;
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

    /** A scoring request. An {@code audit} goes to a new root, while the store is healthy and nothing is written. */
    record Exchange(long userId, List<Long> candidateIds, boolean audit, Call call) {}

    /** What a fault excuses. None excuses a loss, a stale row or a wrong score. */
    enum Severity {
        /** One server, or a planned change: reads continue, and writes resume. */
        SINGLE,
        /** Several servers of one shard: reads and writes of its slots may fail. */
        SHARD,
        /** Servers of every shard: all reads and writes may fail. */
        STORE,
        /** One root: the calls to it may fail. */
        ROOT
    }

    /**
     * The time from a fault until its target was healthy again.
     *
     * @param root the target of a {@code ROOT} fault
     * @param slots the target of a {@code SHARD} fault
     */
    record FaultWindow(
            String description, Severity severity, String root, Set<Integer> slots, long startNanos, long endNanos) {
        boolean overlaps(long fromNanos, long toNanos) {
            return toNanos >= startNanos && fromNanos <= endNanos + RECOVERY_TIME.toNanos();
        }

        boolean affectsRoot(String id) {
            return severity != Severity.ROOT || root.equals(id);
        }

        boolean excusesAllFailures(String rootId) {
            return severity == Severity.STORE || (severity == Severity.ROOT && root.equals(rootId));
        }

        boolean excusesFailure(String rootId, Register register) {
            return excusesAllFailures(rootId) || (severity == Severity.SHARD && slots.contains(register.computeSlot()));
        }
    }

    /**
     * The replacement of shards by their backup. Once accepted, it is a change of every register in {@code slots}.
     *
     * @param stopNanos when the last server with the newer data had exited
     */
    record Restore(
            Set<Integer> slots,
            long backupStartNanos,
            long backupEndNanos,
            long stopNanos,
            long acceptStartNanos,
            long acceptEndNanos) {}

    StoreHistory(long originNanos) {
        this(
                originNanos,
                new ConcurrentLinkedQueue<>(),
                new ConcurrentLinkedQueue<>(),
                new CopyOnWriteArrayList<>(),
                new CopyOnWriteArrayList<>());
    }

    void recordFault(String description, Severity severity, String root, Set<Integer> slots, Runnable action) {
        long startNanos = System.nanoTime();
        try {
            action.run();
        } finally {
            faults.add(new FaultWindow(description, severity, root, slots, startNanos, System.nanoTime()));
        }
    }

    List<Restore> findRestores(Register register) {
        return restores.stream()
                .filter(restore -> restore.slots.contains(register.computeSlot()))
                .toList();
    }

    boolean isHealthy(String root, long fromNanos, long toNanos) {
        return faults.stream().noneMatch(fault -> fault.affectsRoot(root) && fault.overlaps(fromNanos, toNanos));
    }

    /** Returns the time in seconds since the start of the run, and the fault that was then in progress. */
    String formatTime(long nanos) {
        return "%.3f s".formatted((nanos - originNanos) / 1e9)
                + faults.stream()
                        .filter(fault -> fault.overlaps(nanos, nanos))
                        .map(fault -> " [" + fault.description() + "]")
                        .findFirst()
                        .orElse("");
    }
}
