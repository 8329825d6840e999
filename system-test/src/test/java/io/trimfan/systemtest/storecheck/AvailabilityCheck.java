package io.trimfan.systemtest.storecheck;

import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toCollection;

import io.trimfan.systemtest.blackbox.Call;
import io.trimfan.systemtest.storecheck.StoreHistory.Change;
import io.trimfan.systemtest.storecheck.StoreHistory.Exchange;
import io.trimfan.systemtest.storecheck.StoreHistory.FaultWindow;
import io.trimfan.systemtest.storecheck.StoreHistory.Register;
import io.trimfan.systemtest.storecheck.StoreHistory.Severity;
import io.trimfan.systemtest.storecheck.StorePromise.Violation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Set;
import java.util.stream.Stream;

/** Checks that reads continue and writes resume, wherever no fault excuses a failure. */
final class AvailabilityCheck {
    private static final double MAX_FAILED_FRACTION = 0.001;
    private static final long MAX_WRITE_GAP_NANOS = SECONDS.toNanos(10);
    private static final long MAX_UNAFFECTED_WRITE_GAP_NANOS = SECONDS.toNanos(2);

    /** A time in which one root acknowledged no write of one probe, although its writer kept trying. */
    private record Gap(String root, Register probe, long startNanos, long endNanos) {
        long getNanos() {
            return endNanos - startNanos;
        }
    }

    private final StoreHistory history;
    private final List<FaultWindow> faultsByStart;
    private final List<Call> requests;
    private final List<Call> failedRequests;
    private final List<List<Gap>> gapsByProbe;

    AvailabilityCheck(StoreHistory history, List<Read> reads, ReadCheck readCheck) {
        this.history = history;
        faultsByStart = history.faults().stream()
                .sorted(Comparator.comparingLong(FaultWindow::startNanos))
                .toList();
        Set<Exchange> failedExchanges = reads.stream()
                .filter(read -> read.stamp() == Read.FAILED && !isExcused(read) && !readCheck.mayLackGroup(read))
                .map(Read::exchange)
                .collect(toCollection(() -> Collections.newSetFromMap(new IdentityHashMap<>())));
        requests = selectUnexcused(history.exchanges().stream());
        failedRequests = selectUnexcused(failedExchanges.stream());
        gapsByProbe = history.changes().stream()
                .filter(change -> change.register().group() == Group.CONTENT
                        && EntityRange.PROBES.contains(change.register().id()))
                .collect(groupingBy(
                        change -> change.call().root() + " " + change.register().id()))
                .values()
                .stream()
                .map(this::findGaps)
                .toList();
    }

    List<Violation> findViolations() {
        List<Violation> violations = new ArrayList<>();
        if (requests.isEmpty() || failedRequests.size() > MAX_FAILED_FRACTION * requests.size()) {
            violations.add(new Violation(StorePromise.READS_CONTINUE, describeReads()));
        }
        gapsByProbe.stream()
                .flatMap(List::stream)
                .filter(gap -> gap.getNanos() > MAX_WRITE_GAP_NANOS)
                .sorted(Comparator.comparingLong(Gap::getNanos).reversed())
                .forEach(gap -> violations.add(new Violation(
                        StorePromise.WRITES_RESUME,
                        "%s acknowledged no write of %s for %.1f s, until %s"
                                .formatted(
                                        gap.root, gap.probe, gap.getNanos() / 1e9, history.formatTime(gap.endNanos)))));
        for (FaultWindow fault : history.faults()) {
            for (String root : Workload.ROOTS) {
                LongSummaryStatistics gaps = measureGaps(fault, List.of(root));
                if ((fault.severity() == Severity.SINGLE || fault.severity() == Severity.SHARD)
                        && gaps.getCount() > 0
                        && gaps.getMin() > MAX_UNAFFECTED_WRITE_GAP_NANOS
                        && !isExcused(root, fault.startNanos(), fault.endNanos())) {
                    violations.add(new Violation(
                            StorePromise.SHARD_ISOLATION,
                            "on %s, the writes of every probe stopped for at least %.1f s, after %s"
                                    .formatted(root, gaps.getMin() / 1e9, history.formatTime(fault.startNanos()))));
                }
            }
        }
        return violations;
    }

    String describeReads() {
        return "%,d of %,d requests without an excusing fault lacked a row that exists"
                .formatted(failedRequests.size(), requests.size());
    }

    /** Returns the failed requests that {@code fault} does not excuse, and the range of the probes' longest gaps. */
    String describeFault(FaultWindow fault) {
        LongSummaryStatistics gaps = measureGaps(fault, Workload.ROOTS);
        return "%6.1f s to %6.1f s  %4d failed requests  write gaps %4.1f to %4.1f s  %s"
                .formatted(
                        (fault.startNanos() - history.originNanos()) / 1e9,
                        (fault.endNanos() - history.originNanos()) / 1e9,
                        failedRequests.stream()
                                .filter(call -> fault.overlaps(call.startNanos(), call.endNanos()))
                                .count(),
                        gaps.getCount() == 0 ? 0 : gaps.getMin() / 1e9,
                        gaps.getCount() == 0 ? 0 : gaps.getMax() / 1e9,
                        fault.description());
    }

    /** Summarizes each probe's longest gap during {@code fault}, leaving out the probes of a failed shard. */
    private LongSummaryStatistics measureGaps(FaultWindow fault, List<String> roots) {
        return gapsByProbe.stream()
                .flatMapToLong(gaps -> gaps.stream()
                        .filter(gap -> roots.contains(gap.root) && fault.overlaps(gap.startNanos, gap.endNanos))
                        .filter(gap -> fault.severity() != Severity.SHARD || !fault.excusesFailure(gap.root, gap.probe))
                        .mapToLong(Gap::getNanos)
                        .max()
                        .stream())
                .summaryStatistics();
    }

    /** Returns the gaps between one probe's acknowledgements, without the parts that a fault excuses. */
    private List<Gap> findGaps(List<Change> attempts) {
        List<Gap> gaps = new ArrayList<>();
        Change first = attempts.getFirst();
        String root = first.call().root();
        long startNanos = first.call().startNanos();
        for (Change attempt : attempts) {
            long endNanos = attempt.call().endNanos();
            if (attempt.call().isSuccessful() || attempt.equals(attempts.getLast())) {
                for (FaultWindow fault : faultsByStart) {
                    if (fault.excusesFailure(root, first.register())
                            && fault.startNanos() < endNanos
                            && fault.endNanos() > startNanos) {
                        gaps.add(new Gap(root, first.register(), startNanos, fault.startNanos()));
                        startNanos = fault.endNanos();
                    }
                }
                gaps.add(new Gap(root, first.register(), startNanos, endNanos));
                startNanos = endNanos;
            }
        }
        gaps.removeIf(gap -> gap.getNanos() <= 0);
        return gaps;
    }

    private List<Call> selectUnexcused(Stream<Exchange> exchanges) {
        return exchanges
                .filter(exchange -> !exchange.audit())
                .map(Exchange::call)
                .filter(call -> !isExcused(call.root(), call.startNanos(), call.endNanos()))
                .toList();
    }

    private boolean isExcused(Read read) {
        Call call = read.getCall();
        return history.faults().stream()
                .anyMatch(fault -> fault.overlaps(call.startNanos(), call.endNanos())
                        && fault.excusesFailure(call.root(), read.register()));
    }

    private boolean isExcused(String root, long fromNanos, long toNanos) {
        return history.faults().stream()
                .anyMatch(fault -> fault.excusesAllFailures(root) && fault.overlaps(fromNanos, toNanos));
    }
}
