package io.trimfan.systemtest.storecheck;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.trimfan.systemtest.storecheck.StorePromise.Violation;
import java.util.List;
import java.util.stream.Stream;

/** Applies every check to one schedule's part of a history, and describes what it measured. */
final class HistoryReport {
    private final StoreHistory history;
    private final long startNanos;
    private final List<Read> reads;
    private final ReadCheck readCheck;
    private final AvailabilityCheck availabilityCheck;

    HistoryReport(StoreHistory history, long startNanos) {
        this.history = history;
        this.startNanos = startNanos;
        reads = history.exchanges().stream()
                .flatMap(exchange -> Read.parseExchange(exchange).stream())
                .toList();
        readCheck = new ReadCheck(history, reads);
        availabilityCheck = new AvailabilityCheck(history, startNanos, reads, readCheck);
    }

    List<Violation> findViolations() {
        return Stream.of(
                        readCheck.findViolations(),
                        RevisionCheck.findViolations(history, reads),
                        availabilityCheck.findViolations())
                .flatMap(List::stream)
                .toList();
    }

    void printFigures() {
        history.faults().stream()
                .filter(fault -> fault.endNanos() >= startNanos)
                .forEach(fault -> System.out.println("  " + availabilityCheck.describeFault(fault)));
        availabilityCheck.findStallsOver(SECONDS.toNanos(2)).forEach(stall -> System.out.println("  " + stall));
        System.out.printf(
                "  %d changes acknowledged, %d failed (%d applied after a later one); %d requests, %d scores, %d audited;"
                        + " row age without a fault %.2f s%n",
                countChanges(true),
                countChanges(false),
                readCheck.countLateFailedWrites(),
                history.exchanges().size(),
                reads.stream().filter(read -> read.stamp() > 0).count(),
                reads.stream()
                        .filter(read -> read.stamp() > 0 && read.exchange().audit())
                        .count(),
                readCheck.measureMaxHealthyAgeNanos() / 1e9);
    }

    private long countChanges(boolean isSuccessful) {
        return history.changes().stream()
                .filter(change -> change.call().startNanos() >= startNanos
                        && change.call().isSuccessful() == isSuccessful)
                .count();
    }
}
