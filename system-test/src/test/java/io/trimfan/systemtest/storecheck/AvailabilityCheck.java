package io.trimfan.systemtest.storecheck;

import static io.trimfan.systemtest.storecheck.StoreHistory.formatTime;
import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.partitioningBy;

import io.trimfan.systemtest.blackbox.Call;
import io.trimfan.systemtest.storecheck.StoreHistory.Change;
import io.trimfan.systemtest.storecheck.StoreHistory.Exchange;
import io.trimfan.systemtest.storecheck.StoreHistory.FaultWindow;
import io.trimfan.systemtest.storecheck.StoreHistory.Severity;
import io.trimfan.systemtest.storecheck.StorePromise.Violation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Checks that reads continue and writes resume, wherever no fault excuses a failure. */
final class AvailabilityCheck {
    private static final long MAX_WRITE_STALL_NANOS = SECONDS.toNanos(3);
    private static final long MAX_MOVE_STALL_NANOS = SECONDS.toNanos(2);

    /** The time from a probe's first write after an acknowledgement until its next acknowledgement. */
    record Stall(String root, int shard, long startNanos, long endNanos) {
        long getNanos() {
            return endNanos - startNanos;
        }

        @Override
        public String toString() {
            return "%s acknowledged no write to shard %d for %.1f s from %s"
                    .formatted(root, shard, getNanos() / 1e9, formatTime(startNanos));
        }
    }

    private final StoreHistory history;
    private final List<Read> failedReads;
    private final List<Read> unprovenAbsences;
    private final List<Stall> stalls;

    /** Considers the writes from {@code startNanos} on. */
    AvailabilityCheck(StoreHistory history, long startNanos, List<Read> reads, ReadCheck readCheck) {
        this.history = history;
        Map<Boolean, List<Read>> failuresByAbsence = reads.stream()
                .filter(read -> read.stamp() == Read.FAILED && !read.exchange().audit() && !isExcused(read))
                .sorted(Comparator.comparingLong(read -> read.getCall().startNanos()))
                .collect(partitioningBy(read -> readCheck.mayLackGroup(read) && lacksMajority(read)));
        failedReads = failuresByAbsence.get(false);
        unprovenAbsences = failuresByAbsence.get(true);
        stalls = history.changes().stream()
                .filter(change -> change.call().startNanos() >= startNanos
                        && change.register().group() == Group.CONTENT
                        && EntityRange.PROBES.contains(change.register().id()))
                .collect(groupingBy(change -> Map.entry(change.call().root(), change.register())))
                .values()
                .stream()
                .flatMap(attempts -> findStalls(attempts).stream())
                .sorted(Comparator.comparingLong(Stall::startNanos))
                .toList();
    }

    List<Violation> findViolations() {
        List<Violation> violations = new ArrayList<>();
        if (!failedReads.isEmpty()) {
            violations.add(new Violation(
                    StorePromise.READS_CONTINUE,
                    "%d requests had a failed fetch. First: %s. Last: %s"
                            .formatted(
                                    countRequests(failedReads.stream()),
                                    describeFailure(failedReads.getFirst()),
                                    describeFailure(failedReads.getLast()))));
        }
        findStallsOver(MAX_MOVE_STALL_NANOS)
                .filter(stall -> stall.getNanos() > MAX_WRITE_STALL_NANOS || isDuringMoveAlone(stall))
                .forEach(stall -> violations.add(new Violation(StorePromise.WRITES_RESUME, stall.toString())));
        return violations;
    }

    private boolean isDuringMoveAlone(Stall stall) {
        return history.isHealthy(stall.root, stall.startNanos, stall.endNanos)
                && history.faults().stream()
                        .anyMatch(fault ->
                                fault.severity() == Severity.MOVE && fault.overlaps(stall.startNanos, stall.endNanos));
    }

    Stream<Stall> findStallsOver(long nanos) {
        return stalls.stream().filter(stall -> stall.getNanos() > nanos);
    }

    /** Returns one line with what {@code fault} cost, leaving out what it excuses. */
    String describeFault(FaultWindow fault) {
        long stallNanos = stalls.stream()
                .filter(stall -> fault.overlaps(stall.startNanos, stall.endNanos))
                .mapToLong(Stall::getNanos)
                .max()
                .orElse(0);
        long latencyNanos = history.exchanges().stream()
                .map(Exchange::call)
                .filter(call -> fault.overlaps(call.startNanos(), call.endNanos()))
                .mapToLong(call -> call.endNanos() - call.startNanos())
                .max()
                .orElse(0);
        return "%s for %4.1f s: write stall %3.1f s, slowest request %4.0f ms, %d failed, %3d with unproven absence: %s"
                .formatted(
                        formatTime(fault.startNanos()),
                        (fault.endNanos() - fault.startNanos()) / 1e9,
                        stallNanos / 1e9,
                        latencyNanos / 1e6,
                        countRequests(selectDuring(fault, failedReads)),
                        countRequests(selectDuring(fault, unprovenAbsences)),
                        fault.description());
    }

    /** Returns the stalls of one probe, without the parts that a fault excuses. */
    private List<Stall> findStalls(List<Change> attempts) {
        List<Stall> result = new ArrayList<>();
        String root = attempts.getFirst().call().root();
        int shard = attempts.getFirst().register().computeShard(history.shardCount());
        long startNanos = Long.MAX_VALUE;
        for (Change attempt : attempts) {
            startNanos = Math.min(startNanos, attempt.call().startNanos());
            long endNanos = attempt.call().endNanos();
            if (attempt.call().isSuccessful() || attempt.equals(attempts.getLast())) {
                for (FaultWindow fault : history.faults()) {
                    if (fault.excusesWrite(root, shard)
                            && fault.startNanos() < endNanos
                            && fault.endNanos() > startNanos) {
                        result.add(new Stall(root, shard, startNanos, fault.startNanos()));
                        startNanos = fault.endNanos();
                    }
                }
                result.add(new Stall(root, shard, startNanos, endNanos));
                startNanos = Long.MAX_VALUE;
            }
        }
        result.removeIf(stall -> stall.getNanos() <= 0);
        return result;
    }

    private String describeFailure(Read read) {
        Call call = read.getCall();
        return "%s on shard %d, through %s at %s, status %d after %.0f ms"
                .formatted(
                        read.register(),
                        read.register().computeShard(history.shardCount()),
                        call.root(),
                        formatTime(call.startNanos()),
                        call.status(),
                        (call.endNanos() - call.startNanos()) / 1e6);
    }

    private static Stream<Read> selectDuring(FaultWindow fault, List<Read> reads) {
        return reads.stream()
                .filter(read -> fault.overlaps(
                        read.getCall().startNanos(), read.getCall().endNanos()));
    }

    private static long countRequests(Stream<Read> reads) {
        return reads.map(Read::getCall).distinct().count();
    }

    /** Only a majority of a shard's voters can prove an absence. */
    private boolean lacksMajority(Read read) {
        Call call = read.getCall();
        return history.faults().stream()
                .anyMatch(fault -> fault.severity() == Severity.MAJORITY
                        && fault.target() == read.register().computeShard(history.shardCount())
                        && fault.overlaps(call.startNanos(), call.endNanos()));
    }

    private boolean isExcused(Read read) {
        Call call = read.getCall();
        int shard = read.register().computeShard(history.shardCount());
        return history.faults().stream()
                .anyMatch(fault ->
                        fault.overlaps(call.startNanos(), call.endNanos()) && fault.excusesRead(call.root(), shard));
    }
}
