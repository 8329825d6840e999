package io.trimfan.bench.report;

import com.google.common.collect.Table;
import com.google.common.collect.TreeBasedTable;
import io.trimfan.bench.monitor.Measurements;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Extracts the roots' counters and stage timings from their Prometheus series. */
final class RootFigures {
    private static final Pattern COUNTER = Pattern.compile("trimfan_root_(\\w+)_total(?:\\{.*)?");
    private static final Pattern STAGE_BUCKET =
            Pattern.compile("trimfan_root_stage_seconds_bucket\\{stage=\"(\\w+)\",le=\"([^\"+]+)\"}");

    private RootFigures() {}

    static Map<String, Long> extractCounters(Measurements measurements) {
        Map<String, Long> counters = new TreeMap<>();
        measurements.counters().forEach((series, value) -> {
            Matcher matcher = COUNTER.matcher(series);
            if (matcher.matches()) {
                counters.merge(matcher.group(1), Math.round(value), Long::sum);
            }
        });
        // The series of that name ends before the response is encoded.
        counters.replace("late_responses", Math.round(measurements.getCounter("trimfan_api_late_responses_total")));
        return counters;
    }

    /** Returns the share of the leaves' replies that were to resident frames, or null if none was counted. */
    static @Nullable Double computeResidentReplyFraction(Map<String, Long> counters) {
        long replyCount = counters.getOrDefault("replies", 0L);
        // The last scrape of a root that was killed was under load, and may have read the two counters at different
        // times.
        return replyCount == 0
                ? null
                : Math.min(1, (double) counters.getOrDefault("resident_replies", 0L) / replyCount);
    }

    static long countRejections(Measurements measurements, String reason) {
        return Math.round(measurements.getCounter("trimfan_root_rejections_total{reason=\"" + reason + "\"}"));
    }

    static Map<String, Report.Stage> extractStages(Measurements measurements) {
        Table<String, Double, Double> buckets = TreeBasedTable.create();
        measurements.counters().forEach((series, count) -> {
            Matcher matcher = STAGE_BUCKET.matcher(series);
            if (matcher.matches()) {
                buckets.put(matcher.group(1), Double.parseDouble(matcher.group(2)) * 1000, count);
            }
        });
        Map<String, Report.Stage> stages = new TreeMap<>();
        buckets.rowMap().forEach((stage, countByBound) -> {
            String labels = "{stage=\"" + stage + "\"}";
            double count = measurements.getCounter("trimfan_root_stage_seconds_count" + labels);
            double totalMillis = measurements.getCounter("trimfan_root_stage_seconds_sum" + labels) * 1000;
            if (count > 0) {
                stages.put(
                        stage,
                        new Report.Stage(
                                Report.roundFigure(totalMillis / count),
                                interpolateRank(countByBound, count * 0.5),
                                interpolateRank(countByBound, count * 0.99)));
            }
        });
        return stages;
    }

    private static double interpolateRank(Map<Double, Double> cumulativeCountByBound, double rank) {
        double lowerBound = 0;
        double lowerCount = 0;
        for (Map.Entry<Double, Double> bucket : cumulativeCountByBound.entrySet()) {
            if (bucket.getValue() >= rank) {
                double fraction = (rank - lowerCount) / (bucket.getValue() - lowerCount);
                return Report.roundFigure(lowerBound + fraction * (bucket.getKey() - lowerBound));
            }
            lowerBound = bucket.getKey();
            lowerCount = bucket.getValue();
        }
        return Report.roundFigure(lowerBound);
    }
}
