package io.trimfan.bench.monitor;

import io.trimfan.bench.history.BenchClock;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What a {@link ClusterMonitor} saw. Times are {@link BenchClock} seconds.
 *
 * @param start when {@code counters} and {@code cpuSecondsByRole} began to count, just before the end of the warm-up
 * @param counters the increase of each series, summed over nodes, models and versions
 * @param loadedBytes the leaves' table loads since they started
 * @param leafIntervals these also cover the warm-up
 * @param interruptedLeaves the leaves with a gap in their counters, because they restarted or did not answer
 */
public record Measurements(
        double start,
        Map<String, Double> counters,
        Map<String, Double> cpuSecondsByRole,
        double loadedBytes,
        List<LeafInterval> leafIntervals,
        Set<String> interruptedLeaves,
        Map<Integer, Double> sentBytesBySecond,
        Map<Integer, Double> responseCountBySecond,
        List<ResourceSample> resources,
        Map<String, LeafLoad> loadByLeaf) {
    /** The frames that a leaf scored since {@code start}, and its process's CPU time. */
    public record LeafLoad(String partition, double frameCount, double cpuSeconds) {
        public LeafLoad addLoad(LeafLoad other) {
            return new LeafLoad(partition, frameCount + other.frameCount, cpuSeconds + other.cpuSeconds);
        }
    }

    /** The increase of one leaf's counters between two scrapes. With {@code moving}, it held two partitions for part of that time. */
    public record LeafInterval(
            String leafId,
            String partition,
            boolean moving,
            double start,
            double end,
            double receivedBytes,
            double requiredBytes,
            double scoreCount) {}

    /** The sums over the processes of one role. */
    public record ResourceSample(
            int second, String role, long residentMegabytes, long threadCount, long fileDescriptorCount) {}

    public double getCounter(String series) {
        return counters.getOrDefault(series, 0.0);
    }
}
