package io.trimfan.bench.roofline;

import com.google.common.collect.Iterators;
import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import io.trimfan.bench.driver.ChildProcess;
import io.trimfan.bench.generator.Dataset;
import io.trimfan.bench.generator.ModelGenerator;
import io.trimfan.bench.report.Report.Latency;
import io.trimfan.bench.roofline.RooflineRoot.Job;
import io.trimfan.bench.roofline.RooflineRoot.Load;
import io.trimfan.bench.roofline.RooflineRoot.Partition;
import io.trimfan.bench.workload.Traffic;
import io.trimfan.bench.workload.Workload;
import io.trimfan.launcher.NodeRole;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Measures what it costs only to move a workload's required bytes and scores between root and leaf processes. */
public final class Roofline implements AutoCloseable {
    private static final List<Integer> CONCURRENCIES = List.of(1, 2, 4, 8);
    private static final int WARM_UP_FRAME_SIZE = 64;

    /**
     * The roofline's settings.
     *
     * @param remoteLeaves the addresses of running {@link RooflineLeaf} processes, or empty to start them here
     * @param seconds the duration of each measurement
     */
    public record Options(
            int rootCount,
            int laneCount,
            double seconds,
            List<String> remoteLeaves,
            String congestionControl,
            @Nullable Path credentials) {}

    /**
     * One measurement.
     *
     * @param concurrency the open requests per lane, or 0 for Poisson arrivals
     * @param cpuMsPerRequest by role, of the processes on this machine
     */
    public record Point(
            int concurrency, double requestsPerSecond, Latency latencyMs, Map<String, Double> cpuMsPerRequest) {}

    /** All measurements. {@code maxRequestsPerSecond} is the best of {@code closedLoop}. */
    public record Result(long bytesPerRequest, double maxRequestsPerSecond, List<Point> closedLoop, Point fixedRate) {}

    private final Workload workload;
    private final Options options;
    private final double candidateCount;
    private final ListMultimap<NodeRole, ChildProcess> processes = LinkedListMultimap.create();

    public Roofline(Workload workload, Options options) {
        this.workload = workload;
        this.options = options;
        Traffic.CountRange range = workload.traffic().candidatesPerRequest();
        candidateCount = (range.min() + range.max()) / 2.0;
    }

    /** Measures the closed-loop rate, and then the CPU time at {@code rate}, capped at half of the closed-loop rate. */
    public Result runMeasurements(double rate) {
        for (int index = 0; index < options.rootCount(); index++) {
            processes.put(NodeRole.ROOT, new ChildProcess(RooflineRoot.class, "-Xms64m"));
        }
        List<Partition> partitions =
                assignLeaves(options.remoteLeaves().isEmpty() ? startLeaves() : options.remoteLeaves());
        // Small frames get every process through the JIT's thresholds quickly.
        List<Partition> warmUp = partitions.stream()
                .map(partition -> new Partition(WARM_UP_FRAME_SIZE, partition.leafAddresses()))
                .toList();
        var _ = measureLoad(warmUp, new Load(2 * options.seconds(), 1, 0));
        var _ = measureLoad(partitions, new Load(options.seconds(), 2, 0));
        List<Point> closedLoop = CONCURRENCIES.stream()
                .map(concurrency -> measureLoad(partitions, new Load(options.seconds(), concurrency, 0)))
                .toList();
        double maxRate =
                closedLoop.stream().mapToDouble(Point::requestsPerSecond).max().orElseThrow();
        double laneRate = Math.min(rate, maxRate / 2) / (options.rootCount() * options.laneCount());
        Point fixedRate = measureLoad(partitions, new Load(2 * options.seconds(), 0, laneRate));
        return new Result(partitions.stream().mapToLong(Partition::requestSize).sum(), maxRate, closedLoop, fixedRate);
    }

    private List<String> startLeaves() {
        for (int index = 0; index < workload.partitionCount() * workload.replicaCount(); index++) {
            processes.put(NodeRole.LEAF, new ChildProcess(RooflineLeaf.class, "-Xms32m", "-XX:ActiveProcessorCount=2"));
        }
        return processes.get(NodeRole.LEAF).stream()
                .map(leaf -> leaf.readReply(String.class))
                .toList();
    }

    /** With fewer addresses than the workload has leaves, each stands for several. */
    private List<Partition> assignLeaves(List<String> addresses) {
        ModelGenerator models = new ModelGenerator(new Dataset(workload));
        Iterator<List<String>> replicas = Iterators.partition(Iterators.cycle(addresses), workload.replicaCount());
        List<Partition> partitions = new ArrayList<>();
        for (int index = 0; index < workload.partitionCount(); index++) {
            double byteCount =
                    models
                            .getModel(workload.getModelIndex(index), ModelGenerator.INITIAL_VERSION)
                            .getFeatures()
                            .stream()
                            .mapToDouble(feature -> feature.getMeanRequiredBytes()
                                    * (feature.getDefinition().scope().isPerCandidate() ? candidateCount : 1))
                            .sum();
            partitions.add(new Partition((int) Math.ceil(byteCount), replicas.next()));
        }
        return partitions;
    }

    private Point measureLoad(List<Partition> partitions, Load load) {
        List<ChildProcess> roots = processes.get(NodeRole.ROOT);
        int replySize = (int) (candidateCount * Float.BYTES);
        Job job = new Job(
                partitions, replySize, options.laneCount(), load, options.congestionControl(), options.credentials());
        roots.forEach(root -> root.sendCommand(job));
        roots.forEach(root -> root.readReply(String.class));
        Map<NodeRole, Long> startMillis = Maps.toMap(processes.keySet(), this::getCpuMillis);
        roots.forEach(root -> root.sendCommand("start"));
        double[] latencyMillis = roots.stream()
                .flatMapToDouble(root -> Arrays.stream(root.readReply(double[].class)))
                .toArray();
        int requestCount = latencyMillis.length;
        Map<String, Double> cpuMillis = new TreeMap<>();
        startMillis.forEach((role, start) ->
                cpuMillis.put(role.toString(), (double) (getCpuMillis(role) - start) / Math.max(1, requestCount)));
        roots.forEach(root -> root.sendCommand("disconnect"));
        return new Point(
                load.concurrency(), requestCount / load.seconds(), Latency.of(Arrays.stream(latencyMillis)), cpuMillis);
    }

    private long getCpuMillis(NodeRole role) {
        return processes.get(role).stream()
                .mapToLong(process -> process.getHandle()
                        .info()
                        .totalCpuDuration()
                        .orElseThrow()
                        .toMillis())
                .sum();
    }

    @Override
    public void close() {
        processes.values().forEach(ChildProcess::close);
    }
}
