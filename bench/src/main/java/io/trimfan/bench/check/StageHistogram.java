package io.trimfan.bench.check;

import io.trimfan.bench.driver.Cause;
import io.trimfan.bench.driver.StageTimes;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * The stages of the answered requests, in logarithmic buckets, so that its size does not depend on their number. Not
 * thread-safe.
 *
 * @param countsByStage for each stage, the number of requests by the bucket of that stage's duration
 * @param requestsByLatency by the bucket of the whole latency
 */
public record StageHistogram(Map<Cause, Map<Integer, Long>> countsByStage, Map<Integer, Requests> requestsByLatency) {
    private static final double BUCKET_RATIO = 1.03;
    private static final double MIN_MILLIS = 0.01;

    /** Sums over a set of requests: their stages' durations, and counts by their root, last leaf and driver. */
    public record Requests(
            Map<Cause, Double> millisByStage,
            Map<String, Long> countByRoot,
            Map<String, Long> countByLeaf,
            Map<String, Long> countByDriver) {
        static Requests createEmpty() {
            return new Requests(new EnumMap<>(Cause.class), new HashMap<>(), new HashMap<>(), new HashMap<>());
        }

        public long countRequests() {
            return countByRoot.values().stream().mapToLong(Long::longValue).sum();
        }

        void addAll(Requests other) {
            other.millisByStage.forEach((stage, millis) -> millisByStage.merge(stage, millis, Double::sum));
            Tally.addCounts(countByRoot, other.countByRoot);
            Tally.addCounts(countByLeaf, other.countByLeaf);
            Tally.addCounts(countByDriver, other.countByDriver);
        }
    }

    static StageHistogram createEmpty() {
        return new StageHistogram(new EnumMap<>(Cause.class), new HashMap<>());
    }

    /** Ignores a request whose stages are unknown. */
    public void addRequest(double latencyMillis, StageTimes times) {
        if (times.millisByStage().isEmpty()) {
            return;
        }
        Requests requests = getRequests(toBucket(latencyMillis));
        requests.countByRoot.merge(times.root(), 1L, Long::sum);
        requests.countByLeaf.merge(times.slowestLeaf(), 1L, Long::sum);
        times.millisByStage().forEach((stage, millis) -> {
            requests.millisByStage.merge(stage, (double) millis, Double::sum);
            getCounts(stage).merge(toBucket(millis), 1L, Long::sum);
        });
    }

    void setDriver(String name) {
        requestsByLatency.values().forEach(requests -> requests.countByDriver.put(name, requests.countRequests()));
    }

    void addAll(StageHistogram other) {
        other.countsByStage.forEach((stage, counts) -> Tally.addCounts(getCounts(stage), counts));
        other.requestsByLatency.forEach(
                (bucket, requests) -> getRequests(bucket).addAll(requests));
    }

    /** Returns a quantile of the duration of {@code stage} in milliseconds, to 1.5%. */
    public double computeQuantile(Cause stage, double quantile) {
        Map<Integer, Long> counts = new TreeMap<>(countsByStage.getOrDefault(stage, Map.of()));
        double rank =
                quantile * counts.values().stream().mapToLong(Long::longValue).sum();
        for (Map.Entry<Integer, Long> bucket : counts.entrySet()) {
            rank -= bucket.getValue();
            if (rank <= 0) {
                return bucket.getKey() == 0 ? 0 : MIN_MILLIS * Math.pow(BUCKET_RATIO, bucket.getKey());
            }
        }
        return 0;
    }

    /** Sums the highest buckets of latency that together hold at least {@code fraction} of the requests. */
    public Requests sumSlowest(double fraction) {
        double minCount = fraction
                * requestsByLatency.values().stream()
                        .mapToLong(Requests::countRequests)
                        .sum();
        Requests sum = Requests.createEmpty();
        for (Requests requests :
                new TreeMap<>(requestsByLatency).descendingMap().values()) {
            if (sum.countRequests() < minCount) {
                sum.addAll(requests);
            }
        }
        return sum;
    }

    private Requests getRequests(int bucket) {
        return requestsByLatency.computeIfAbsent(bucket, _ -> Requests.createEmpty());
    }

    private Map<Integer, Long> getCounts(Cause stage) {
        return countsByStage.computeIfAbsent(stage, _ -> new HashMap<>());
    }

    private static int toBucket(double millis) {
        return (int) Math.round(Math.log(Math.max(1, millis / MIN_MILLIS)) / Math.log(BUCKET_RATIO));
    }
}
