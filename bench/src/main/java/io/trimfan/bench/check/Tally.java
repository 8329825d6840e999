package io.trimfan.bench.check;

import io.trimfan.bench.driver.Cause;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What the checker found in a set of responses, the warm-up's included. Its collections are mutable, and it is not
 * thread-safe.
 *
 * @param examples a description of one violation of each kind
 * @param causes the requests after the warm-up that were not complete, by {@link Cause}
 * @param slowLeaves those whose cause is a leaf, by that leaf or its partition
 * @param clientCounters the client library's hedges and retries
 * @param requiredBytesByPartition the required bytes of the requests that each partition answered after the warm-up
 * @param scoreCountByLeaf the scores that responses attributed to each leaf
 * @param secondsByRollback from the start of each rollback to the last response from a version that it withdrew
 * @param countsByModelAndVersion the results after the warm-up
 * @param rowAges the longest times from the write that superseded a row to a request that still used it
 * @param stages those of the requests after the warm-up
 */
public record Tally(
        List<Outcome> outcomes,
        Map<Violation, Long> violations,
        Map<Violation, String> examples,
        Map<String, Long> failureStatuses,
        Map<String, Long> missingReasons,
        Map<String, Long> unscoredReasons,
        Map<String, Long> causes,
        Map<String, Long> slowLeaves,
        Map<String, Long> clientCounters,
        Map<String, Long> requiredBytesByPartition,
        Map<String, Long> scoreCountByLeaf,
        Map<String, Double> secondsByRollback,
        Map<String, Map<String, VersionTickCounts>> countsByModelAndVersion,
        Map<Period, Double> rowAges,
        StageHistogram stages,
        List<DriverCounts> drivers) {
    /** The key in {@code unscoredReasons} for the part of {@code FETCH_FAILED} whose named revision has the feature. */
    public static final String RESIDENT_FETCH_FAILED = "FETCH_FAILED_RESIDENT";

    /** The requests of one driver after the warm-up. */
    public record DriverCounts(String name, long requestCount, long incompleteCount) {}

    /** Selects the limit on a row's age. */
    public enum Period {
        STEADY,
        /** A fault or an overload phase, and the 30 s after it. */
        DISTURBED
    }

    public static Tally createEmpty() {
        return new Tally(
                new ArrayList<>(),
                new TreeMap<>(),
                new TreeMap<>(),
                new TreeMap<>(),
                new TreeMap<>(),
                new TreeMap<>(),
                new TreeMap<>(),
                new TreeMap<>(),
                new TreeMap<>(),
                new HashMap<>(),
                new HashMap<>(),
                new HashMap<>(),
                new HashMap<>(),
                new EnumMap<>(Period.class),
                StageHistogram.createEmpty(),
                new ArrayList<>());
    }

    public void addAll(Tally other) {
        outcomes.addAll(other.outcomes);
        stages.addAll(other.stages);
        drivers.addAll(other.drivers);
        addCounts(violations, other.violations);
        other.examples.forEach(examples::putIfAbsent);
        addCounts(failureStatuses, other.failureStatuses);
        addCounts(missingReasons, other.missingReasons);
        addCounts(unscoredReasons, other.unscoredReasons);
        addCounts(causes, other.causes);
        addCounts(slowLeaves, other.slowLeaves);
        addCounts(clientCounters, other.clientCounters);
        addCounts(requiredBytesByPartition, other.requiredBytesByPartition);
        addCounts(scoreCountByLeaf, other.scoreCountByLeaf);
        other.secondsByRollback.forEach((rollback, seconds) -> secondsByRollback.merge(rollback, seconds, Math::max));
        other.countsByModelAndVersion.forEach((model, countsByVersion) -> countsByVersion.forEach(
                (version, counts) -> getVersionCounts(model, version).addAll(counts)));
        other.rowAges.forEach((period, seconds) -> rowAges.merge(period, seconds, Math::max));
    }

    /** Attributes all requests to one driver. Call it once, before this is added to another driver's tally. */
    public void setDriver(String name) {
        stages.setDriver(name);
        drivers.add(new DriverCounts(
                name,
                outcomes.stream().filter(outcome -> outcome.scheduledAt() >= 0).count(),
                causes.values().stream().reduce(0L, Long::sum)));
    }

    /** Returns the version's counts, which this call adds if there are none. */
    public VersionTickCounts getVersionCounts(String model, String version) {
        return countsByModelAndVersion
                .computeIfAbsent(model, _ -> new HashMap<>())
                .computeIfAbsent(version, _ -> VersionTickCounts.createEmpty());
    }

    public long countViolations(Violation violation) {
        return violations.getOrDefault(violation, 0L);
    }

    /** Returns one line per kind of violation that occurred. */
    public List<String> describeViolations() {
        return violations.entrySet().stream()
                .map(count -> "%d x %s, for example %s"
                        .formatted(count.getValue(), count.getKey(), examples.get(count.getKey())))
                .toList();
    }

    static <K> void addCounts(Map<K, Long> counts, Map<K, Long> additions) {
        additions.forEach((key, count) -> counts.merge(key, count, Long::sum));
    }
}
