package io.trimfan.core.pool;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.EvictingQueue;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.math.Quantiles;
import io.trimfan.core.deployment.Topology;
import io.trimfan.core.pool.PartitionDemand.Basis;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.function.Function;

/**
 * The partitions' measured work, and the leaves' speeds. It takes one sample per {@link LeafLoad#INTERVAL}. Not thread-safe.
 *
 * <p>A host that takes CPU time from a leaf only ever raises its time per frame, and shifts frames among the replicas without changing
 * their sum. So a partition's work is that sum times a low percentile of the times, and neither follows such a host.
 */
final class LoadHistory {
    /** These outlast a version's load, and suffice to react to saturation. */
    private static final int RECENT_SAMPLE_COUNT = 3;

    /** These outlast a disturbance of a minute. */
    private static final int SETTLED_SAMPLE_COUNT = 12;

    private static final int MAX_SAMPLE_COUNT = 30;
    private static final int BEST_PERCENTILE = 10;

    /** The network stack's time outside the serving threads, which a leaf cannot measure. It is 200 us behind a tunnel. */
    private static final double NETWORK_SECONDS_PER_FRAME = 100e-6;

    /** If no leaf is as busy as this, heartbeats and cold caches dominate the times, and no move is needed. */
    private static final double MIN_UTILIZATION = 0.1;

    /** A leaf that loses 60% of its CPU time is 2.5 times slower. */
    private static final double SLOW_FACTOR = 3;

    /** The mean of fewer frames says little about a leaf. */
    private static final double MIN_FRAMES_PER_SECOND = 1;

    /** The lists have a value for each leaf that had frames. */
    private record Sample(
            double framesPerSecond,
            boolean saturated,
            List<Double> cpuSecondsPerFrame,
            List<Double> scoringSecondsPerFrame) {}

    private record Series(String model, Queue<Sample> samples) {
        List<Sample> listLatest(int count) {
            return samples.stream().skip(Math.max(0, samples.size() - count)).toList();
        }

        /** Returns 0 without any frame. */
        double computeBest(Function<Sample, List<Double>> valueSource) {
            List<Double> values =
                    samples.stream().map(valueSource).flatMap(List::stream).toList();
            return values.isEmpty()
                    ? 0
                    : Quantiles.percentiles().index(BEST_PERCENTILE).compute(values);
        }
    }

    /** A leaf that gets no frames keeps its values, since roots avoid a slow one. */
    private static final class LeafSpeed {
        final Queue<Double> recentSpeeds = EvictingQueue.create(RECENT_SAMPLE_COUNT);
        int slowSampleCount;
    }

    private final Map<String, Series> seriesByPartition = new HashMap<>();
    private final Map<String, LeafSpeed> speedByLeaf = new HashMap<>();

    void addSample(Topology topology, List<LeafReport> reports, Set<String> canaryLeafIds) {
        seriesByPartition
                .entrySet()
                .removeIf(entry -> !entry.getValue().model.equals(topology.findModel(entry.getKey())));
        List<LeafReport> readyLeaves = reports.stream()
                .filter(leaf -> leaf.state() == LeafReport.State.READY)
                .toList();
        speedByLeaf
                .keySet()
                .retainAll(readyLeaves.stream().map(LeafReport::leafId).collect(toSet()));
        // A canary's version has another cost.
        speedByLeaf.keySet().removeAll(canaryLeafIds);
        boolean isBusy = readyLeaves.stream()
                .anyMatch(leaf -> leaf.load() != null && leaf.load().utilization() >= MIN_UTILIZATION);
        topology.modelByPartition().forEach((partition, model) -> {
            List<LeafReport> replicas = readyLeaves.stream()
                    .filter(leaf -> partition.equals(leaf.partition()))
                    .toList();
            Series series = seriesByPartition.computeIfAbsent(
                    partition, _ -> new Series(model, EvictingQueue.create(MAX_SAMPLE_COUNT)));
            if (!isBusy) {
                series.samples.clear();
            } else if (!replicas.isEmpty()) {
                series.samples.add(createSample(replicas));
            }
            recordSpeeds(
                    replicas.stream()
                            .filter(leaf -> !canaryLeafIds.contains(leaf.leafId())
                                    && leaf.load() != null
                                    && leaf.load().framesPerSecond() >= MIN_FRAMES_PER_SECOND)
                            .toList(),
                    series.computeBest(Sample::scoringSecondsPerFrame));
        });
    }

    /** Returns the CPU seconds per second that the partition's frames need, once it has been measured with {@code model}. */
    Optional<PartitionDemand> findDemand(String partition, String model) {
        Series series = seriesByPartition.get(partition);
        if (series == null || !series.model.equals(model) || series.samples.size() < RECENT_SAMPLE_COUNT) {
            return Optional.empty();
        }
        // A saturated partition scores fewer frames than it is asked for, so a lasting rise counts before the median
        // has followed it.
        double framesPerSecond = Math.max(
                Quantiles.median()
                        .compute(Lists.transform(series.listLatest(SETTLED_SAMPLE_COUNT), Sample::framesPerSecond)),
                Collections.min(Lists.transform(series.listLatest(RECENT_SAMPLE_COUNT), Sample::framesPerSecond)));
        return Optional.of(new PartitionDemand(
                partition,
                framesPerSecond * (series.computeBest(Sample::cpuSecondsPerFrame) + NETWORK_SECONDS_PER_FRAME),
                series.samples.size() < SETTLED_SAMPLE_COUNT ? Basis.PROVISIONAL : Basis.MEASURED,
                series.listLatest(RECENT_SAMPLE_COUNT).stream().allMatch(Sample::saturated)));
    }

    /** Returns each leaf's best recent speed, so a short disturbance does not show. */
    Map<String, Double> computeSpeeds() {
        return Map.copyOf(Maps.transformValues(speedByLeaf, leaf -> Collections.max(leaf.recentSpeeds)));
    }

    Set<String> listSlowLeafIds() {
        return Set.copyOf(Maps.filterValues(speedByLeaf, leaf -> leaf.slowSampleCount >= SETTLED_SAMPLE_COUNT)
                .keySet());
    }

    private static Sample createSample(List<LeafReport> replicas) {
        double framesPerSecond = 0;
        List<LeafLoad> loads = new ArrayList<>();
        List<Double> cpuSeconds = new ArrayList<>();
        List<Double> scoringSeconds = new ArrayList<>();
        for (LeafReport leaf : replicas) {
            LeafLoad load = leaf.load();
            if (load != null) {
                framesPerSecond += load.framesPerSecond();
                loads.add(load);
                cpuSeconds.add(load.utilization() * leaf.threadCount() / load.framesPerSecond());
                scoringSeconds.add(load.scoringSecondsPerFrame());
            }
        }
        return new Sample(framesPerSecond, LeafLoad.isSaturated(loads), cpuSeconds, scoringSeconds);
    }

    private void recordSpeeds(List<LeafReport> replicas, double bestSeconds) {
        for (LeafReport leaf : replicas) {
            double seconds = requireNonNull(leaf.load()).scoringSecondsPerFrame();
            LeafSpeed speed = speedByLeaf.computeIfAbsent(leaf.leafId(), _ -> new LeafSpeed());
            speed.recentSpeeds.add(bestSeconds > 0 && seconds > bestSeconds ? bestSeconds / seconds : 1);
            List<Double> peerSeconds = replicas.stream()
                    .filter(peer -> !peer.equals(leaf))
                    .map(peer -> requireNonNull(peer.load()).scoringSecondsPerFrame())
                    .toList();
            if (!peerSeconds.isEmpty()) {
                boolean isSlow = seconds > SLOW_FACTOR * Quantiles.median().compute(peerSeconds);
                speed.slowSampleCount = isSlow ? speed.slowSampleCount + 1 : 0;
            }
        }
    }
}
