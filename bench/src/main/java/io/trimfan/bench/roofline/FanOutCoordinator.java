package io.trimfan.bench.roofline;

import com.google.common.collect.Maps;
import com.google.common.net.HostAndPort;
import io.trimfan.bench.group.DriverGroup;
import io.trimfan.bench.history.BenchClock;
import io.trimfan.bench.history.TrialClock;
import io.trimfan.bench.host.Host;
import io.trimfan.bench.host.HostSampler;
import io.trimfan.bench.host.HostUsage;
import io.trimfan.bench.report.MachineTime;
import io.trimfan.bench.report.Report;
import io.trimfan.bench.report.TimeProfile;
import io.trimfan.bench.report.TimeTables;
import io.trimfan.node.Credentials;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * The roofline of resident rows on separate machines: a hedged fan-out of fixed frames to leaves that only spin. This
 * class coordinates the {@link FanOutRoot}s, and reports.
 */
public final class FanOutCoordinator {
    /** The rest of a deadline of 120 ms is for the client and the store. */
    private static final double LATE_MILLIS = 100;

    private static final double START_DELAY_SECONDS = 1;
    private static final int LATE_ROOT_COUNT = 3;

    /**
     * The measurement at one rate.
     *
     * @param lateRoots the roots with the highest late fractions
     */
    public record Step(
            double rate,
            long requestCount,
            double lateFraction,
            Report.Latency latencyMs,
            Map<String, Double> lateRoots,
            List<MachineTime> roles,
            List<MachineTime> machines) {}

    /** All steps, and the settings that they ran with. */
    public record Result(FanOutPlan plan, List<Step> steps) {
        public String formatSummary() {
            StringBuilder text = new StringBuilder();
            for (Step step : steps) {
                text.append(String.format(
                        Locale.ROOT,
                        "%,.0f requests/s: %.3f%% over %.0f ms; p50 %.1f ms, p99 %.1f ms; late roots %s%n",
                        step.rate(),
                        step.lateFraction() * 100,
                        LATE_MILLIS,
                        step.latencyMs().p50(),
                        step.latencyMs().p99(),
                        step.lateRoots()));
                text.append(TimeTables.createMachineTable(step.roles()).formatText());
            }
            return text.toString();
        }
    }

    private FanOutCoordinator() {}

    /** Waits at {@code address} for the plan's roots, runs all steps, and measures {@code hosts} during each. */
    public static Result runMeasurement(FanOutPlan plan, List<Host> hosts, HostAndPort address, Credentials credentials)
            throws IOException {
        try (DriverGroup group = new DriverGroup(
                        plan.rootCount(), index -> new FanOutRoot.Assignment(plan, index), address, credentials);
                HostSampler sampler = new HostSampler(hosts)) {
            group.waitForDrivers();
            double origin = BenchClock.getSeconds() + START_DELAY_SECONDS + plan.warmupSeconds();
            group.publishOrigin(origin);
            List<List<HostUsage>> usageByStep = IntStream.range(0, plan.rates().size())
                    .mapToObj(step -> sampler.measureUsage(
                            new TrialClock(origin + plan.computeStepStart(step), plan.stepSeconds())))
                    .toList()
                    .stream()
                    .map(CompletableFuture::join)
                    .toList();
            BenchClock.sleepUntil(origin + plan.computeStepStart(plan.rates().size() - 1) + plan.stepSeconds());
            List<FanOutRoot.Result> results = group.collectResults(FanOutRoot.Result.class, Duration.ZERO);
            return new Result(
                    plan,
                    IntStream.range(0, usageByStep.size())
                            .mapToObj(step -> summarizeStep(plan, step, results, usageByStep.get(step)))
                            .toList());
        }
    }

    private static Step summarizeStep(
            FanOutPlan plan, int step, List<FanOutRoot.Result> results, List<HostUsage> usage) {
        List<Float> latencies = new ArrayList<>();
        Map<String, Double> lateFractionByRoot = new HashMap<>();
        for (FanOutRoot.Result result : results) {
            List<Float> own = result.latenciesByStep().get(step);
            latencies.addAll(own);
            lateFractionByRoot.put(result.host(), Math.rint(computeLateFraction(own) * 1e4) / 1e4);
        }
        double rate = latencies.size() / plan.stepSeconds();
        return new Step(
                plan.rates().get(step),
                latencies.size(),
                computeLateFraction(latencies),
                Report.Latency.of(latencies.stream().mapToDouble(Float::doubleValue)),
                TimeProfile.selectLargest(
                        Maps.filterValues(lateFractionByRoot, fraction -> fraction > 0), LATE_ROOT_COUNT),
                MachineTime.summarizeRoles(usage, rate),
                MachineTime.summarizeMachines(usage, rate));
    }

    private static double computeLateFraction(List<Float> latencies) {
        return (double) latencies.stream()
                        .filter(millis -> millis > LATE_MILLIS)
                        .count()
                / Math.max(1, latencies.size());
    }
}
