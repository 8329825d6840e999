package io.trimfan.bench.roofline;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import io.trimfan.bench.driver.ChildProcess;
import io.trimfan.bench.report.Report.Latency;
import io.trimfan.bench.roofline.Roofline.Point;
import io.trimfan.launcher.NodeRole;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The root and leaf processes of a measurement. Each root answers a job with {@link RooflineRoot#runWorkers}. */
public final class MeasuredProcesses implements AutoCloseable {
    private final ListMultimap<NodeRole, ChildProcess> processes = LinkedListMultimap.create();
    private final List<ChildProcess> roots = processes.get(NodeRole.ROOT);

    public void startRoots(Class<?> mainClass, int count) {
        for (int index = 0; index < count; index++) {
            roots.add(new ChildProcess(mainClass, "-Xms64m"));
        }
    }

    public List<ChildProcess> startLeaves(Class<?> mainClass, int count) {
        for (int index = 0; index < count; index++) {
            processes.put(NodeRole.LEAF, new ChildProcess(mainClass, "-Xms32m", "-XX:ActiveProcessorCount=2"));
        }
        return List.copyOf(processes.get(NodeRole.LEAF));
    }

    /** Has every root connect as {@code job} says, and measures {@code loads} in turn on those connections. */
    public List<Point> measureLoads(Object job, List<Load> loads) {
        sendCommand(job);
        roots.forEach(root -> root.readReply(String.class));
        sendCommand(loads.size());
        List<Point> points = loads.stream().map(this::measureLoad).toList();
        sendCommand("disconnect");
        return points;
    }

    private Point measureLoad(Load load) {
        Map<NodeRole, Long> startMillis = Maps.toMap(processes.keySet(), this::getCpuMillis);
        sendCommand(load);
        double[] latencyMillis = roots.stream()
                .flatMapToDouble(root -> Arrays.stream(root.readReply(double[].class)))
                .toArray();
        long divisor = Math.max(1, latencyMillis.length);
        Map<String, Double> cpuMillis = new TreeMap<>();
        startMillis.forEach(
                (role, start) -> cpuMillis.put(role.toString(), (double) (getCpuMillis(role) - start) / divisor));
        return new Point(
                load.concurrency(),
                latencyMillis.length / load.seconds(),
                Latency.of(Arrays.stream(latencyMillis)),
                cpuMillis);
    }

    private void sendCommand(Object command) {
        roots.forEach(root -> root.sendCommand(command));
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
