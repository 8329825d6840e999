package io.trimfan.microbench.transport;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import io.trimfan.bench.driver.ChildProcess;
import io.trimfan.bench.roofline.Load;
import io.trimfan.bench.roofline.MeasuredProcesses;
import io.trimfan.bench.roofline.Roofline.Point;
import io.trimfan.bench.workload.Workload;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/**
 * Moves a workload's payloads and replies between root and leaf processes. Designs that share processes alternate, in
 * random order. Arguments: {@code WORKLOAD SECONDS [DESIGN...]}. See journal/wire-format.md.
 */
public final class TransportComparison implements AutoCloseable {
    private static final int CLOSED_LOOP_CONCURRENCY = 2;
    private static final int ROUND_COUNT = 3;
    private static final double WARM_UP_SECONDS = 34;

    private final MeasuredProcesses processes = new MeasuredProcesses();
    private final Workload workload;
    private final RequestShape shape;
    private final double seconds;
    private final List<ChildProcess> leaves;

    private TransportComparison(Workload workload, RequestShape shape, double seconds) {
        this.workload = workload;
        this.shape = shape;
        this.seconds = seconds;
        processes.startRoots(ComparisonRoot.class, workload.rootCount());
        leaves = processes.startLeaves(ComparisonLeaf.class, workload.partitionCount() * workload.replicaCount());
    }

    public static void main(String[] arguments) {
        checkArgument(
                arguments.length >= 2,
                "expected WORKLOAD SECONDS [DESIGN...], with designs from %s",
                List.of(Design.values()));
        Workload workload = Workload.read(Path.of(arguments[0]));
        double seconds = Double.parseDouble(arguments[1]);
        List<Design> designs = arguments.length == 2
                ? List.of(Design.values())
                : Stream.of(arguments).skip(2).map(Design::valueOf).toList();
        RequestShape shape = RequestShape.of(workload);
        IO.println("%d payloads, %d columns, %d bytes sent per request"
                .formatted(
                        shape.payloads().size(),
                        shape.payloads().stream()
                                .mapToInt(payload -> payload.columns().size())
                                .sum(),
                        shape.payloads().stream()
                                .mapToLong(payload -> (long) payload.size()
                                        * payload.partitions().size())
                                .sum()));
        IO.println("design | closed loop, then fixed rate: requests/s, root CPU ms, leaf CPU ms, median latency ms");
        for (List<Design> group : Multimaps.asMap(Multimaps.index(designs, Design::getProcessOwner))
                .values()) {
            try (TransportComparison comparison = new TransportComparison(workload, shape, seconds)) {
                comparison.warmUpProcesses(group.getFirst().getProcessOwner());
                List<Design> order = new ArrayList<>(group);
                for (int round = 0; round < ROUND_COUNT; round++) {
                    Collections.shuffle(order);
                    order.forEach(comparison::measureDesign);
                }
            }
        }
    }

    private void warmUpProcesses(Design design) {
        // gRPC has more code to compile.
        double warmUpSeconds = WARM_UP_SECONDS * (design == Design.GRPC ? 2 : 1);
        var _ = measureLoads(design, shape.toWarmUpShape(), createClosedLoop(warmUpSeconds / 2));
        var _ = measureLoads(design, shape, createClosedLoop(warmUpSeconds / 2));
    }

    private void measureDesign(Design design) {
        double workerRate = workload.traffic().phases().getFirst().requestsPerSecond()
                / (workload.rootCount() * ComparisonRoot.WORKER_COUNT);
        // The first load lets the new connections' windows and buffers grow.
        List<Point> points = measureLoads(
                design,
                shape,
                createClosedLoop(seconds / 2),
                createClosedLoop(seconds),
                new Load(seconds, 0, workerRate));
        IO.println("%-15s | %s | %s".formatted(design, formatPoint(points.get(1)), formatPoint(points.get(2))));
    }

    private List<Point> measureLoads(Design design, RequestShape requestShape, Load... loads) {
        leaves.forEach(leaf -> leaf.sendCommand(new ComparisonLeaf.Listener(design, requestShape.rowCount())));
        List<Integer> ports =
                leaves.stream().map(leaf -> leaf.readReply(Integer.class)).toList();
        return processes.measureLoads(
                new ComparisonRoot.Job(design, requestShape, Lists.partition(ports, workload.replicaCount())),
                List.of(loads));
    }

    private static Load createClosedLoop(double seconds) {
        return new Load(seconds, CLOSED_LOOP_CONCURRENCY, 0);
    }

    private static String formatPoint(Point point) {
        return "%5.0f %5.2f %5.2f %5.1f"
                .formatted(
                        point.requestsPerSecond(),
                        point.cpuMsPerRequest().get("root"),
                        point.cpuMsPerRequest().get("leaf"),
                        point.latencyMs().p50());
    }

    @Override
    public void close() {
        processes.close();
    }
}
