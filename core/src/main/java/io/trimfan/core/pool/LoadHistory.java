package io.trimfan.core.pool;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.EvictingQueue;
import com.google.common.collect.Maps;
import com.google.common.math.Quantiles;
import io.trimfan.core.deployment.Topology;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.Queue;
import java.util.Set;

/**
 * The partitions' measured work, and the leaves that are persistently slow. Not thread-safe.
 *
 * <p>A host that takes CPU time from a leaf only ever raises its time per frame, and shifts frames among the replicas without changing
 * their sum. So a partition's work is that sum times a low percentile of the times, and neither follows such a host.
 */
final class LoadHistory {
    /** One sample is taken per {@link LeafLoad#INTERVAL}. A verdict needs this many, which outlast a disturbance of a minute. */
    static final int MIN_SAMPLE_COUNT = 12;

    private static final int MAX_SAMPLE_COUNT = 30;
    private static final int COST_PERCENTILE = 10;

    /** If no leaf is as busy as this, heartbeats and cold caches dominate the times, and no move is needed. */
    private static final double MIN_UTILIZATION = 0.1;

    /** A leaf that loses 60% of its CPU time is 2.5 times slower. */
    private static final double SLOW_FACTOR = 3;

    /** The mean of fewer frames says little about a leaf. */
    private static final double MIN_FRAMES_PER_SECOND = 1;

    private record Sample(double framesPerSecond, List<Double> cpuSecondsPerFrame) {}

    private record Series(String model, Queue<Sample> samples) {}

    private final Map<String, Series> seriesByPartition = new HashMap<>();

    /** The number of consecutive samples in which each leaf was slow. */
    private final Map<String, Integer> slowCountByLeaf = new HashMap<>();

    void addSample(Topology topology, List<LeafReport> reports, Set<String> canaryLeafIds) {
        seriesByPartition
                .entrySet()
                .removeIf(entry -> !entry.getValue().model.equals(topology.findModel(entry.getKey())));
        List<LeafReport> readyLeaves = reports.stream()
                .filter(leaf -> leaf.state() == LeafReport.State.READY)
                .toList();
        slowCountByLeaf
                .keySet()
                .retainAll(new HashSet<>(
                        readyLeaves.stream().map(LeafReport::leafId).toList()));
        slowCountByLeaf.keySet().removeAll(canaryLeafIds);
        boolean isBusy = readyLeaves.stream()
                .anyMatch(leaf -> leaf.load() != null && leaf.load().utilization() >= MIN_UTILIZATION);
        topology.modelByPartition().forEach((partition, model) -> {
            List<LeafReport> replicas = readyLeaves.stream()
                    .filter(leaf -> partition.equals(leaf.partition()))
                    .toList();
            // A canary's version has another cost.
            List<LeafReport> comparable = replicas.stream()
                    .filter(leaf -> !canaryLeafIds.contains(leaf.leafId())
                            && leaf.load() != null
                            && leaf.load().framesPerSecond() >= MIN_FRAMES_PER_SECOND)
                    .toList();
            countSlowLeaves(comparable);
            Queue<Sample> samples = seriesByPartition.computeIfAbsent(
                            partition, _ -> new Series(model, EvictingQueue.create(MAX_SAMPLE_COUNT)))
                    .samples;
            if (!isBusy) {
                samples.poll();
            } else if (!replicas.isEmpty()) {
                samples.add(createSample(replicas));
            }
        });
    }

    /** Returns the CPU seconds per second that the partition's frames need, once it has been measured with {@code model}. */
    OptionalDouble findDemand(String partition, String model) {
        Series series = seriesByPartition.get(partition);
        if (series == null || !series.model.equals(model) || series.samples.size() < MIN_SAMPLE_COUNT) {
            return OptionalDouble.empty();
        }
        List<Double> rates = series.samples.stream()
                .skip(series.samples.size() - MIN_SAMPLE_COUNT)
                .map(Sample::framesPerSecond)
                .toList();
        List<Double> costs = series.samples.stream()
                .flatMap(sample -> sample.cpuSecondsPerFrame.stream())
                .toList();
        return OptionalDouble.of(
                costs.isEmpty()
                        ? 0
                        : Quantiles.median().compute(rates)
                                * Quantiles.percentiles().index(COST_PERCENTILE).compute(costs));
    }

    Set<String> getSlowLeafIds() {
        return Set.copyOf(Maps.filterValues(slowCountByLeaf, count -> count >= MIN_SAMPLE_COUNT)
                .keySet());
    }

    private static Sample createSample(List<LeafReport> replicas) {
        double framesPerSecond = 0;
        List<Double> costs = new ArrayList<>();
        for (LeafReport leaf : replicas) {
            LeafLoad load = leaf.load();
            if (load != null) {
                framesPerSecond += load.framesPerSecond();
                costs.add(load.utilization() * leaf.threadCount() / load.framesPerSecond());
            }
        }
        return new Sample(framesPerSecond, costs);
    }

    /** A leaf that gets no frames keeps its count, since roots avoid a slow one. */
    private void countSlowLeaves(List<LeafReport> replicas) {
        for (LeafReport leaf : replicas) {
            List<Double> peerSeconds = replicas.stream()
                    .filter(peer -> !peer.equals(leaf))
                    .map(peer -> requireNonNull(peer.load()).scoringSecondsPerFrame())
                    .toList();
            if (peerSeconds.isEmpty()) {
                continue;
            }
            if (requireNonNull(leaf.load()).scoringSecondsPerFrame()
                    > SLOW_FACTOR * Quantiles.median().compute(peerSeconds)) {
                slowCountByLeaf.merge(leaf.leafId(), 1, Integer::sum);
            } else {
                slowCountByLeaf.remove(leaf.leafId());
            }
        }
    }
}
