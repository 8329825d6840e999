package io.trimfan.bench.host;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One machine's samples over a period, reduced to core-seconds. Periods in which it rebooted are left out.
 *
 * @param seconds the time that the figures cover
 * @param computingSeconds the user time of trimfan's processes
 * @param sendingSeconds all other busy time: their kernel time, interrupts, and other processes such as network tunnels
 * @param maxStolenFraction the highest share that the hypervisor took between two samples
 * @param processSecondsByRole user and kernel time
 * @param readySecondsByNode of the nodes that have the machine's role, each from its own start
 */
public record HostUsage(
        String name,
        String role,
        int coreCount,
        double seconds,
        double computingSeconds,
        double sendingSeconds,
        double diskSeconds,
        double stolenSeconds,
        double idleSeconds,
        double maxStolenFraction,
        long minAvailableMegabytes,
        Map<String, Double> processSecondsByRole,
        Map<String, Double> readySecondsByNode,
        @Nullable Double loadSeconds) {
    /** {@code samples} are in order. With fewer than two, all times are 0. */
    public static HostUsage summarizeSamples(Host host, List<HostSample> samples) {
        double seconds = 0;
        double user = 0;
        double busy = 0;
        double disk = 0;
        double stolen = 0;
        double idle = 0;
        double maxStolenFraction = 0;
        Map<String, Double> processSeconds = new TreeMap<>();
        for (int index = 1; index < samples.size(); index++) {
            HostSample start = samples.get(index - 1);
            HostSample end = samples.get(index);
            double duration = end.uptimeSeconds() - start.uptimeSeconds();
            if (duration <= 0) {
                continue;
            }
            seconds += duration;
            busy += end.busySeconds() - start.busySeconds();
            disk += end.diskSeconds() - start.diskSeconds();
            idle += end.idleSeconds() - start.idleSeconds();
            stolen += end.stolenSeconds() - start.stolenSeconds();
            maxStolenFraction = Math.max(
                    maxStolenFraction,
                    (end.stolenSeconds() - start.stolenSeconds()) / (Math.max(1, duration) * end.coreCount()));
            for (HostSample.NodeSample node : end.nodes()) {
                Optional<HostSample.NodeSample> earlier = start.nodes().stream()
                        .filter(other -> other.pid() == node.pid())
                        .findFirst();
                // The totals fall when a process exits.
                double nodeUser = Math.max(
                        0,
                        node.userSeconds()
                                - earlier.map(HostSample.NodeSample::userSeconds)
                                        .orElse(0.0));
                double nodeKernel = Math.max(
                        0,
                        node.kernelSeconds()
                                - earlier.map(HostSample.NodeSample::kernelSeconds)
                                        .orElse(0.0));
                user += nodeUser;
                processSeconds.merge(node.role(), nodeUser + nodeKernel, Double::sum);
            }
        }
        Map<String, Double> readySeconds = new TreeMap<>();
        Optional<HostSample> first = samples.stream().findFirst();
        for (HostSample.NodeSample node : first.map(HostSample::nodes).orElse(List.of())) {
            if (node.role().equals(host.role()) && node.readySeconds() != null) {
                readySeconds.put(node.name(), node.readySeconds());
            }
        }
        return new HostUsage(
                host.getName(),
                host.role(),
                first.map(HostSample::coreCount).orElse(0),
                seconds,
                Math.min(user, busy),
                Math.max(0, busy - user),
                disk,
                stolen,
                idle,
                maxStolenFraction,
                samples.stream().mapToLong(HostSample::availableMegabytes).min().orElse(0),
                processSeconds,
                readySeconds,
                first.map(HostSample::loadSeconds).orElse(null));
    }
}
