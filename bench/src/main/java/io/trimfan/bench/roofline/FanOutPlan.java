package io.trimfan.bench.roofline;

import static io.trimfan.core.TrimfanException.invalidArgument;

import java.util.List;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/**
 * The fan-out roofline's settings. Its steps follow each other on one schedule, after a warm-up at half of the first rate.
 *
 * @param leafAddresses these take the partitions in rotation
 * @param rates one step each, in requests per second over all roots
 * @param subsetSize the replicas of a partition that one root uses
 * @param hedgeMillis 0 turns hedges off
 */
public record FanOutPlan(
        int rootCount,
        int partitionCount,
        List<String> leafAddresses,
        List<Double> rates,
        double warmupSeconds,
        double stepSeconds,
        int subsetSize,
        double batchWindowMillis,
        double hedgeMillis,
        int frameBytes,
        int replyBytes,
        int spinMicros) {
    /** Each step begins with unmeasured traffic at its rate. */
    static final double LEAD_SECONDS = 1;
    /** A request that takes longer counts with this latency. The next step begins this long after the previous one. */
    static final double DRAIN_SECONDS = 1;

    public FanOutPlan {
        if (rootCount < 1 || partitionCount < 1 || leafAddresses.size() < partitionCount) {
            throw invalidArgument(
                    "got %d roots, %d partitions and %d leaves, expected at least one root, and one leaf per partition",
                    rootCount, partitionCount, leafAddresses.size());
        }
        if (rates.isEmpty()
                || !rates.stream().allMatch(rate -> rate > 0 && Double.isFinite(rate))
                || !DoubleStream.of(stepSeconds, subsetSize, frameBytes, replyBytes)
                        .allMatch(value -> value > 0)) {
            throw invalidArgument(
                    "rates=%s, step_seconds=%s, subset_size=%d, frame_bytes=%d and reply_bytes=%d must all be positive",
                    rates, stepSeconds, subsetSize, frameBytes, replyBytes);
        }
        if (spinMicros < 0 || spinMicros > RooflineHandshake.MAX_SPIN_MICROS) {
            throw invalidArgument("spin_micros=%d, expected 0 to %d", spinMicros, RooflineHandshake.MAX_SPIN_MICROS);
        }
    }

    /** Returns when the measurement of a step begins, in seconds after the warm-up. */
    double computeStepStart(int step) {
        return LEAD_SECONDS + step * (LEAD_SECONDS + stepSeconds + DRAIN_SECONDS);
    }

    /** Successive roots take successive replicas, so that all replicas have about as many roots. */
    List<String> selectReplicas(int rootIndex, int partition) {
        int replicaCount = Math.ceilDiv(leafAddresses.size() - partition, partitionCount);
        return IntStream.range(0, Math.min(subsetSize, replicaCount))
                .mapToObj(offset -> leafAddresses.get(
                        partition + partitionCount * ((rootIndex * subsetSize + offset) % replicaCount)))
                .toList();
    }
}
