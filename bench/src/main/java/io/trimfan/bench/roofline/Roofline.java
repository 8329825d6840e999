package io.trimfan.bench.roofline;

import com.google.common.collect.Iterators;
import io.trimfan.bench.generator.Dataset;
import io.trimfan.bench.generator.ModelGenerator;
import io.trimfan.bench.report.Report.Latency;
import io.trimfan.bench.roofline.RooflineRoot.Job;
import io.trimfan.bench.roofline.RooflineRoot.Partition;
import io.trimfan.bench.workload.Traffic;
import io.trimfan.bench.workload.Workload;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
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
            int workerCount,
            double seconds,
            List<String> remoteLeaves,
            String congestionControl,
            @Nullable Path credentials) {}

    /**
     * One measurement.
     *
     * @param concurrency the open requests per worker, or 0 for Poisson arrivals
     * @param cpuMsPerRequest by role, of the processes on this machine
     */
    public record Point(
            int concurrency, double requestsPerSecond, Latency latencyMs, Map<String, Double> cpuMsPerRequest) {}

    /** All measurements. {@code maxRequestsPerSecond} is the best of {@code closedLoop}. */
    public record Result(long bytesPerRequest, double maxRequestsPerSecond, List<Point> closedLoop, Point fixedRate) {}

    private final Workload workload;
    private final Options options;
    private final double candidateCount;
    private final MeasuredProcesses processes = new MeasuredProcesses();

    public Roofline(Workload workload, Options options) {
        this.workload = workload;
        this.options = options;
        Traffic.CountRange range = workload.traffic().candidatesPerRequest();
        candidateCount = (range.min() + range.max()) / 2.0;
    }

    /** Measures the closed-loop rate, and then the CPU time at {@code rate}, capped at half of the closed-loop rate. */
    public Result runMeasurements(double rate) {
        processes.startRoots(RooflineRoot.class, options.rootCount());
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
        double workerRate = Math.min(rate, maxRate / 2) / (options.rootCount() * options.workerCount());
        Point fixedRate = measureLoad(partitions, new Load(2 * options.seconds(), 0, workerRate));
        return new Result(partitions.stream().mapToLong(Partition::requestSize).sum(), maxRate, closedLoop, fixedRate);
    }

    private List<String> startLeaves() {
        return processes.startLeaves(RooflineLeaf.class, workload.partitionCount() * workload.replicaCount()).stream()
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
        int replySize = (int) (candidateCount * Float.BYTES);
        Job job = new Job(
                partitions, replySize, options.workerCount(), options.congestionControl(), options.credentials());
        return processes.measureLoads(job, List.of(load)).getFirst();
    }

    @Override
    public void close() {
        processes.close();
    }
}
