package io.trimfan.systemtest.promises;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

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
    static final double MAX_INCOMPLETE_FRACTION = 0.001;
    private static final long MAX_ROW_AGE_NANOS = SECONDS.toNanos(2);

    /** The bound on a row's age holds once the change feed has had no gap for this long. */
    private static final long FEED_RECOVERY_NANOS = SECONDS.toNanos(30);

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
        System.out.printf(
                "%,d responses lacked a partition or a fetch%n",
                verdicts.stream()
                        .filter(verdict -> !verdict.failedTargets().isEmpty())
                        .count());
        return Stream.of(
                        verdicts.stream()
                                .flatMap(
                                        verdict -> verdict.violations().stream().distinct())
                                .toList(),
                        checkDeadline(),
                        checkAvailability(),
                        checkCommands(),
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

    /** Checks the bound on a row's age without a fault, and that the audit found the last change of each entity. */
    List<Violation> checkRowAges() {
        List<Violation> violations = new ArrayList<>();
        for (Verdict verdict : verdicts) {
            Exchange exchange = verdict.exchange();
            String message = "%s: %s used a row %.3f s after it was superseded, at %.3f"
                    .formatted(
                            exchange.phase(),
                            exchange.call().root(),
                            verdict.maxRowAgeNanos() / 1e9,
                            exchange.call().startNanos() / 1e9);
            if (exchange.phase().equals(History.AUDIT_PHASE) && verdict.maxRowAgeNanos() > 0) {
                violations.add(new Violation(Promise.NO_LOSS, message));
            } else if (verdict.maxRowAgeNanos() > MAX_ROW_AGE_NANOS && !followsFault(verdict)) {
                violations.add(new Violation(Promise.PROMPT_CHANGES, message));
            }
        }
        System.out.printf(
                "The oldest row had been superseded for %.1f s%n",
                verdicts.stream().mapToLong(Verdict::maxRowAgeNanos).max().orElse(0) / 1e9);
        return violations;
    }

    // The faults of leaves and registry members do not affect the change feed.
    private boolean followsFault(Verdict verdict) {
        Call call = verdict.exchange().call();
        return history.outages().stream()
                .filter(outage ->
                        !outage.target().startsWith("leaf") && !outage.target().startsWith(History.REGISTRY))
                .anyMatch(outage -> outage.startNanos() <= call.endNanos()
                        && call.startNanos() - outage.endNanos() <= FEED_RECOVERY_NANOS);
    }

    private List<Violation> checkCommands() {
        return history.failedCommands().stream()
                .filter(command -> !history.isUnavailable(History.REGISTRY, command))
                .map(command -> new Violation(Promise.AVAILABILITY, "a command failed with a registry: " + command))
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
        // The Java client fails a call at its deadline, where an HTTP call would only be late.
        Stream<Exchange> failedClientCalls = history.exchanges().stream()
                .filter(exchange ->
                        isJavaClientCall(exchange) && !exchange.call().isSuccessful());
        List<Violation> violations = new ArrayList<>(checkFraction(
                Promise.AVAILABILITY,
                "incomplete without an outage",
                Stream.concat(
                        failedClientCalls,
                        verdicts.stream()
                                .filter(verdict -> verdict.failedTargets().stream()
                                        .anyMatch(target -> !history.isUnavailable(
                                                target, verdict.exchange().call())))
                                .map(Verdict::exchange))));
        for (Exchange exchange : history.exchanges()) {
            if (!exchange.call().isSuccessful() && !isJavaClientCall(exchange) && isRootRunning(exchange)) {
                violations.add(new Violation(Promise.AVAILABILITY, exchange.phase() + ": " + exchange.call()));
            }
        }
        return violations;
    }

    private static boolean isJavaClientCall(Exchange exchange) {
        return exchange.call().root().equals(History.JAVA_CLIENT);
    }

    private List<Violation> checkFraction(Promise promise, String description, Stream<Exchange> exchanges) {
        Map<String, Long> countByPhase = exchanges
                .filter(this::isRootRunning)
                .collect(Collectors.groupingBy(
                        exchange -> exchange.phase() + " on " + exchange.call().root(),
                        LinkedHashMap::new,
                        Collectors.counting()));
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
        return !history.isRootOut(new Call(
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
