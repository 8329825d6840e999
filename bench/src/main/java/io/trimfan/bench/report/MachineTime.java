package io.trimfan.bench.report;

import static java.util.stream.Collectors.groupingBy;

import io.trimfan.bench.host.HostUsage;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/**
 * How one machine, or those of one role, spent their time. The five fractions sum to 1.
 *
 * @param machineCount leaves out those whose monitors did not answer
 * @param maxStolen the highest share of one machine between two samples
 * @param maxBusy the highest share of one machine that was computing, sending or stolen
 * @param machineCpuMs computing and sending, per request
 * @param processCpuMs the user and kernel time of trimfan's processes, per request
 */
public record MachineTime(
        String name,
        int machineCount,
        int coreCount,
        double computing,
        double sending,
        double disk,
        double stolen,
        double idle,
        double maxStolen,
        double maxBusy,
        long minAvailableMegabytes,
        double machineCpuMs,
        double processCpuMs) {
    public static List<MachineTime> summarizeRoles(List<HostUsage> hosts, double requestsPerSecond) {
        return summarizeGroups(hosts, HostUsage::role, requestsPerSecond);
    }

    public static List<MachineTime> summarizeMachines(List<HostUsage> hosts, double requestsPerSecond) {
        return summarizeGroups(hosts, HostUsage::name, requestsPerSecond);
    }

    private static List<MachineTime> summarizeGroups(
            List<HostUsage> hosts, Function<HostUsage, String> namer, double requestsPerSecond) {
        return hosts.stream()
                .filter(host -> sumSeconds(host) > 0)
                .collect(groupingBy(namer, LinkedHashMap::new, Collectors.toList()))
                .entrySet()
                .stream()
                .map(group -> summarizeGroup(group.getKey(), group.getValue(), requestsPerSecond))
                .toList();
    }

    private static MachineTime summarizeGroup(String name, List<HostUsage> hosts, double requestsPerSecond) {
        double totalCores = sumCores(hosts, MachineTime::sumSeconds);
        ToDoubleFunction<ToDoubleFunction<HostUsage>> share =
                seconds -> Report.roundFigure(sumCores(hosts, seconds) / totalCores);
        double millisPerCore = requestsPerSecond == 0 ? 0 : 1000 / requestsPerSecond;
        return new MachineTime(
                name,
                hosts.size(),
                hosts.stream().mapToInt(HostUsage::coreCount).sum(),
                share.applyAsDouble(HostUsage::computingSeconds),
                share.applyAsDouble(HostUsage::sendingSeconds),
                share.applyAsDouble(HostUsage::diskSeconds),
                share.applyAsDouble(HostUsage::stolenSeconds),
                share.applyAsDouble(HostUsage::idleSeconds),
                findMax(hosts, HostUsage::maxStolenFraction),
                findMax(hosts, host -> 1 - (host.idleSeconds() + host.diskSeconds()) / sumSeconds(host)),
                hosts.stream().mapToLong(HostUsage::minAvailableMegabytes).min().orElseThrow(),
                Report.roundFigure(
                        millisPerCore * sumCores(hosts, host -> host.computingSeconds() + host.sendingSeconds())),
                Report.roundFigure(millisPerCore
                        * sumCores(
                                hosts,
                                host -> host.processSecondsByRole().values().stream()
                                        .reduce(0.0, Double::sum))));
    }

    /** Sums rates, because the machines' samples cover slightly different periods. */
    private static double sumCores(List<HostUsage> hosts, ToDoubleFunction<HostUsage> seconds) {
        return hosts.stream()
                .mapToDouble(host -> seconds.applyAsDouble(host) / host.seconds())
                .sum();
    }

    private static double findMax(List<HostUsage> hosts, ToDoubleFunction<HostUsage> fraction) {
        return Report.roundFigure(hosts.stream().mapToDouble(fraction).max().orElseThrow());
    }

    private static double sumSeconds(HostUsage host) {
        return host.computingSeconds()
                + host.sendingSeconds()
                + host.diskSeconds()
                + host.stolenSeconds()
                + host.idleSeconds();
    }
}
