package io.trimfan.bench.run;

import static io.trimfan.core.TrimfanException.invalidArgument;
import static java.util.Objects.requireNonNull;

import io.trimfan.bench.check.Tally;
import io.trimfan.bench.driver.DrivePlan;
import io.trimfan.bench.history.Trial;
import io.trimfan.bench.report.Observation;
import io.trimfan.bench.report.Report;
import io.trimfan.bench.report.ReportBuilder;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One driver's checked share of a trial.
 *
 * @param origin identifies the trial
 * @param observation set for the first driver only, which ran the coordinator
 */
public record DriverResult(
        int formatVersion,
        double origin,
        int driverIndex,
        int driverCount,
        Tally tally,
        @Nullable Observation observation) {
    private static final int FORMAT_VERSION = 4;

    public DriverResult {
        if (formatVersion != FORMAT_VERSION) {
            throw invalidArgument("format_version=%d, expected %d", formatVersion, FORMAT_VERSION);
        }
    }

    static DriverResult of(DrivePlan plan, Trial trial, Tally tally, @Nullable Observation observation) {
        Observation compact = observation == null ? null : observation.withoutWrites();
        return new DriverResult(FORMAT_VERSION, trial.origin(), plan.driverIndex(), plan.driverCount(), tally, compact);
    }

    /** Returns the report of a trial from the results of all its drivers, in any order. */
    public static Report mergeResults(List<DriverResult> results, boolean trimming) {
        List<DriverResult> sorted = results.stream()
                .sorted(Comparator.comparingInt(DriverResult::driverIndex))
                .toList();
        DriverResult first = sorted.getFirst();
        if (sorted.stream().anyMatch(result -> result.origin != first.origin)) {
            throw invalidArgument("the results are from different runs");
        }
        List<Integer> indexes = sorted.stream().map(DriverResult::driverIndex).toList();
        if (!indexes.equals(IntStream.range(0, first.driverCount).boxed().toList())) {
            throw invalidArgument(
                    "got the results of drivers %s, expected one each from 0 to %d", indexes, first.driverCount - 1);
        }
        Tally total = Tally.createEmpty();
        sorted.forEach(result -> total.addAll(result.tally));
        return ReportBuilder.buildReport(requireNonNull(first.observation), total, trimming);
    }
}
