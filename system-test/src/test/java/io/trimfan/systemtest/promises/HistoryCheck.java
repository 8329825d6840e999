package io.trimfan.systemtest.promises;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.trimfan.systemtest.blackbox.Call;
import io.trimfan.systemtest.promises.History.ByteWindow;
import io.trimfan.systemtest.promises.History.Exchange;
import io.trimfan.systemtest.promises.Promise.Violation;
import io.trimfan.systemtest.promises.ResponseCheck.Verdict;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Checks a whole history: every response, and the promises that are about rates and totals. */
final class HistoryCheck {
    private static final double MAX_BYTE_RATIO = 1.1;
    private static final double MAX_INCOMPLETE_FRACTION = 0.001;
    private static final List<String> EXPECTED_OBSERVATIONS = List.of(
            "UNAVAILABLE",
            "DEADLINE_EXCEEDED",
            "FETCH_FAILED",
            "ENTITY_NOT_FOUND",
            "ENTITY_DELETED",
            "GROUP_NOT_WRITTEN",
            "FEATURE_NOT_SUPPLIED",
            "cold start",
            "large payload",
            "cached scores without the store");

    private final History history;
    private final long deadlineNanos;
    private final List<Verdict> verdicts;

    HistoryCheck(History history, int deadlineMillis) {
        this.history = history;
        deadlineNanos = MILLISECONDS.toNanos(deadlineMillis);
        verdicts = List.copyOf(history.exchanges()).parallelStream()
                .filter(exchange -> exchange.call().isSuccessful())
                .map(exchange -> ResponseCheck.checkExchange(history, exchange))
                .toList();
    }

    /** Prints the measured figures, and returns the violations. */
    List<Violation> findViolations() {
        System.out.printf(
                "%,d requests, %,d responses, %,d scores, %,d row changes, %d deployment changes%n",
                history.exchanges().size(),
                verdicts.size(),
                verdicts.stream().mapToLong(Verdict::scoreCount).sum(),
                history.rowChanges().values().stream().mapToInt(List::size).sum(),
                history.rollouts().size());
        return Stream.of(
                        verdicts.stream()
                                .flatMap(
                                        verdict -> verdict.violations().stream().distinct())
                                .toList(),
                        checkDeadline(),
                        checkAvailability(),
                        checkBytes())
                .flatMap(List::stream)
                .toList();
    }

    /** Returns the cases that the scenario should have produced, but that no response showed. */
    List<String> findUnobservedCases() {
        return Stream.concat(EXPECTED_OBSERVATIONS.stream(), history.versions().keySet().stream())
                .filter(expected -> verdicts.stream()
                        .noneMatch(verdict -> verdict.observations().contains(expected)))
                .toList();
    }

    private List<Violation> checkDeadline() {
        return checkFraction(
                Promise.DEADLINE,
                "late",
                history.exchanges().stream()
                        .filter(exchange ->
                                exchange.call().endNanos() - exchange.call().startNanos() > deadlineNanos));
    }

    // An outage excuses only its own target: with p1 down, a missing p0 still counts.
    private List<Violation> checkAvailability() {
        List<Violation> violations = new ArrayList<>(checkFraction(
                Promise.AVAILABILITY,
                "incomplete without an outage",
                verdicts.stream()
                        .filter(verdict -> verdict.failedTargets().stream()
                                .anyMatch(target -> !history.overlapsOutage(
                                        target, verdict.exchange().call())))
                        .map(Verdict::exchange)));
        for (Exchange exchange : history.exchanges()) {
            if (!exchange.call().isSuccessful() && isRootRunning(exchange)) {
                violations.add(new Violation(Promise.AVAILABILITY, exchange.phase() + ": " + exchange.call()));
            }
        }
        return violations;
    }

    private List<Violation> checkFraction(Promise promise, String description, Stream<Exchange> exchanges) {
        Map<String, Long> countByPhase = exchanges
                .filter(this::isRootRunning)
                .collect(Collectors.groupingBy(Exchange::phase, LinkedHashMap::new, Collectors.counting()));
        long count = countByPhase.values().stream().mapToLong(Long::longValue).sum();
        long requestCount =
                history.exchanges().stream().filter(this::isRootRunning).count();
        String message = "%,d of %,d requests to running roots were %s %s"
                .formatted(count, requestCount, description, countByPhase);
        System.out.println(message);
        return count > MAX_INCOMPLETE_FRACTION * requestCount ? List.of(new Violation(promise, message)) : List.of();
    }

    // Only an outage that began before the deadline counts, so a later one does not excuse a call that never returned.
    private boolean isRootRunning(Exchange exchange) {
        Call call = exchange.call();
        return !history.overlapsOutage(
                call.root(),
                new Call(
                        call.root(), call.startNanos(), call.startNanos() + deadlineNanos, call.status(), call.body()));
    }

    private List<Violation> checkBytes() {
        List<Violation> violations = new ArrayList<>();
        for (ByteWindow window : history.byteWindows()) {
            double maxRatio = window.bytesByLeaf().entrySet().stream()
                    .mapToDouble(entry -> entry.getValue() / sumRequiredBytes(window.phase(), entry.getKey()))
                    .max()
                    .orElseThrow();
            String message =
                    "%s: the worst leaf received %.3f times its required bytes".formatted(window.phase(), maxRatio);
            System.out.println(message);
            if (maxRatio > MAX_BYTE_RATIO || Double.isNaN(maxRatio)) {
                violations.add(new Violation(Promise.BYTE_BOUND, message));
            }
        }
        return violations;
    }

    private double sumRequiredBytes(String phase, String leaf) {
        return verdicts.stream()
                        .filter(verdict -> verdict.exchange().phase().equals(phase))
                        .mapToDouble(verdict -> verdict.requiredBitsByLeaf()
                                .getOrDefault(leaf, 0L)
                                .doubleValue())
                        .sum()
                / Byte.SIZE;
    }
}
