package io.trimfan.systemtest.storecheck;

import io.trimfan.systemtest.storecheck.StoreHistory.Change;
import io.trimfan.systemtest.storecheck.StorePromise.Violation;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Applies every check to a history, and describes what the run measured. */
final class HistoryReport {
    private final StoreHistory history;
    private final List<Read> reads;
    private final ReadCheck readCheck;
    private final AvailabilityCheck availabilityCheck;

    HistoryReport(StoreHistory history) {
        this.history = history;
        reads = List.copyOf(history.exchanges()).parallelStream()
                .flatMap(exchange -> Read.parseExchange(exchange).stream())
                .toList();
        readCheck = new ReadCheck(history, reads);
        availabilityCheck = new AvailabilityCheck(history, reads, readCheck);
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
        history.faults().forEach(fault -> System.out.println(availabilityCheck.describeFault(fault)));
        System.out.printf(
                "%,d acknowledged writes, %,d acknowledged deletions and %,d failed changes of a group%n",
                countChanges(change -> change.call().isSuccessful() && change.stamp() != StoreHistory.ABSENT),
                countChanges(change -> change.call().isSuccessful() && change.stamp() == StoreHistory.ABSENT),
                countChanges(change -> !change.call().isSuccessful()));
        System.out.printf(
                "%,d requests with %,d scores, of which %,d in the audit%n",
                history.exchanges().size(),
                reads.stream().filter(read -> read.stamp() > 0).count(),
                reads.stream()
                        .filter(read -> read.stamp() > 0 && read.exchange().audit())
                        .count());
        System.out.println(availabilityCheck.describeReads());
        System.out.printf(
                "Without a fault, a superseded row was used for at most %.3f s%n",
                readCheck.measureMaxHealthyAgeNanos() / 1e9);
        System.out.printf("%,d failed writes took effect after a later change%n", readCheck.countLateFailedWrites());
    }

    private long countChanges(Predicate<Change> filter) {
        return history.changes().stream().filter(filter).count();
    }
}
