package io.trimfan.bench.report;

import static java.util.stream.Collectors.toMap;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import io.trimfan.bench.check.StageHistogram;
import io.trimfan.bench.monitor.Measurements;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Where the time went. docs/benchmarks.md defines every field.
 *
 * @param roles empty, like {@code machines}, unless the machines have monitors
 */
public record TimeProfile(
        List<Phase> phases,
        List<MachineTime> roles,
        double leafMicrosPerFrame,
        Map<String, Stage> stagesMs,
        List<Straggler> lastPartitions,
        List<Straggler> lastLeaves,
        List<Straggler> lastRoots,
        List<Straggler> lastDrivers,
        List<MachineTime> machines) {
    private static final double SLOWEST_FRACTION = 0.01;
    private static final int STRAGGLER_COUNT = 10;

    /** One stage of the answered requests. {@code slowestMean} is its mean in the slowest 1% of them. */
    public record Stage(double p50, double p99, double mean, double slowestMean) {}

    /**
     * A partition or leaf that answered last, or the root or driver, of many of the slowest 1% of the requests.
     *
     * @param slowestShare its share of those
     * @param overallShare the same share of all requests
     * @param machine set for a node whose machine has a monitor
     */
    @JsonInclude(JsonInclude.Include.NON_NULL)
    public record Straggler(
            String name,
            double slowestShare,
            double overallShare,
            @Nullable Double microsPerFrame,
            @Nullable MachineTime machine) {}

    static TimeProfile buildProfile(Observation observation, StageHistogram histogram, double responsesPerSecond) {
        List<Phase> phases = new ArrayList<>(
                observation.startup() == null
                        ? Phase.listStartupPhases(observation.hosts())
                        : Phase.listStartupPhases(observation.startup()));
        Phase.summarizeNodes("rollouts converged", observation.convergenceSecondsByLeaf())
                .ifPresent(phases::add);

        List<MachineTime> machines = MachineTime.summarizeMachines(observation.hosts(), responsesPerSecond);
        Map<String, MachineTime> machineByHost = Maps.uniqueIndex(machines, MachineTime::name);
        Map<String, String> hostByNode = new HashMap<>();
        observation
                .hosts()
                .forEach(host -> host.readySecondsByNode().keySet().forEach(node -> hostByNode.put(node, host.name())));
        Map<String, Measurements.LeafLoad> loadByLeaf =
                observation.measurements().loadByLeaf();
        Map<String, Measurements.LeafLoad> loadByPartition = loadByLeaf.values().stream()
                .collect(toMap(Measurements.LeafLoad::partition, load -> load, Measurements.LeafLoad::addLoad));

        StageHistogram.Requests all = histogram.sumSlowest(1);
        StageHistogram.Requests slowest = histogram.sumSlowest(SLOWEST_FRACTION);
        return new TimeProfile(
                phases,
                MachineTime.summarizeRoles(observation.hosts(), responsesPerSecond),
                loadByLeaf.values().stream()
                        .reduce(Measurements.LeafLoad::addLoad)
                        .map(TimeProfile::computeMicrosPerFrame)
                        .orElse(0.0),
                summarizeStages(histogram, all, slowest),
                listStragglers(
                        sumByPartition(slowest.countByLeaf(), loadByLeaf),
                        sumByPartition(all.countByLeaf(), loadByLeaf),
                        loadByPartition,
                        _ -> null),
                listStragglers(
                        slowest.countByLeaf(),
                        all.countByLeaf(),
                        loadByLeaf,
                        leaf -> machineByHost.get(hostByNode.get(leaf))),
                listStragglers(
                        slowest.countByRoot(),
                        all.countByRoot(),
                        Map.of(),
                        root -> machineByHost.get(root.substring(0, root.lastIndexOf(':')))),
                listStragglers(slowest.countByDriver(), all.countByDriver(), Map.of(), machineByHost::get),
                machines);
    }

    private static Map<String, Stage> summarizeStages(
            StageHistogram histogram, StageHistogram.Requests all, StageHistogram.Requests slowest) {
        Map<String, Stage> stages = new LinkedHashMap<>();
        all.millisByStage()
                .forEach((stage, millis) -> stages.put(
                        stage.toString(),
                        new Stage(
                                Report.roundFigure(histogram.computeQuantile(stage, 0.5)),
                                Report.roundFigure(histogram.computeQuantile(stage, 0.99)),
                                Report.roundFigure(millis / all.countRequests()),
                                Report.roundFigure(
                                        slowest.millisByStage().getOrDefault(stage, 0.0) / slowest.countRequests()))));
        return stages;
    }

    /** A name that is no leaf's is that of a partition which did not answer. */
    private static Map<String, Long> sumByPartition(
            Map<String, Long> countByLeaf, Map<String, Measurements.LeafLoad> loadByLeaf) {
        Map<String, Long> counts = new HashMap<>();
        countByLeaf.forEach((leaf, count) -> {
            Measurements.LeafLoad load = loadByLeaf.get(leaf);
            counts.merge(load == null ? leaf : load.partition(), count, Long::sum);
        });
        return counts;
    }

    private static List<Straggler> listStragglers(
            Map<String, Long> slowestCounts,
            Map<String, Long> overallCounts,
            Map<String, Measurements.LeafLoad> loads,
            Function<String, @Nullable MachineTime> machineFinder) {
        return selectLargest(Maps.filterKeys(slowestCounts, name -> !name.isEmpty()), STRAGGLER_COUNT).keySet().stream()
                .map(name -> new Straggler(
                        name,
                        computeShare(slowestCounts, name),
                        computeShare(overallCounts, name),
                        loads.containsKey(name) ? computeMicrosPerFrame(loads.get(name)) : null,
                        machineFinder.apply(name)))
                .toList();
    }

    private static double computeShare(Map<String, Long> counts, String name) {
        return Report.roundFigure((double) counts.getOrDefault(name, 0L)
                / counts.values().stream().reduce(0L, Long::sum));
    }

    private static double computeMicrosPerFrame(Measurements.LeafLoad load) {
        return load.frameCount() == 0 ? 0 : Math.rint(load.cpuSeconds() * 1e6 / load.frameCount());
    }

    /** Returns the {@code count} largest entries, in descending order. */
    public static <V extends Comparable<V>> Map<String, V> selectLargest(Map<String, V> values, int count) {
        return values.entrySet().stream()
                .sorted(Map.Entry.<String, V>comparingByValue().reversed().thenComparing(Map.Entry.comparingByKey()))
                .limit(count)
                .collect(ImmutableMap.toImmutableMap(Map.Entry::getKey, Map.Entry::getValue));
    }
}
