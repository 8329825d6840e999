package io.trimfan.bench.report;

import static io.trimfan.bench.report.ReportSummary.formatText;
import static java.util.stream.Collectors.joining;

import com.google.common.math.Quantiles;
import io.trimfan.bench.monitor.Measurements.ResourceSample;
import io.trimfan.launcher.NodeRole;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * Compares each role's resources in the second and the last sixth of a long run. Caches fill during the first sixth,
 * and medians ignore the samples in which a process was restarting.
 */
final class ResourceTrend {
    private static final int PART_COUNT = 6;
    private static final int MIN_PART_SECONDS = 50;

    private final List<ResourceSample> samples;
    private final int partSeconds;

    private ResourceTrend(List<ResourceSample> samples, int partSeconds) {
        this.samples = samples;
        this.partSeconds = partSeconds;
    }

    /** Returns a line of text per resource, or none for a short run or a cluster on other machines. */
    static Map<String, String> describeTrends(List<ResourceSample> samples, int durationSeconds) {
        ResourceTrend trend = new ResourceTrend(samples, durationSeconds / PART_COUNT);
        Map<String, String> lines = new LinkedHashMap<>();
        if (trend.partSeconds >= MIN_PART_SECONDS) {
            lines.put("memory, MB", trend.describeRoles(ResourceSample::residentMegabytes));
            lines.put("threads", trend.describeRoles(ResourceSample::threadCount));
            lines.put("descriptors", trend.describeRoles(ResourceSample::fileDescriptorCount));
            lines.values().removeIf(String::isEmpty);
        }
        return lines;
    }

    private String describeRoles(ToLongFunction<ResourceSample> resource) {
        return Stream.of(NodeRole.ROOT, NodeRole.LEAF, NodeRole.PUBLISHER, NodeRole.REGISTRY)
                .flatMap(role -> describeRole(role.toString(), resource))
                .collect(joining("; "));
    }

    private Stream<String> describeRole(String role, ToLongFunction<ResourceSample> resource) {
        long[] earlyValues = selectValues(role, 1, resource);
        long[] lateValues = selectValues(role, PART_COUNT - 1, resource);
        if (earlyValues.length == 0 || lateValues.length == 0) {
            return Stream.empty();
        }
        return Stream.of(formatText(
                "%s %,.0f to %,.0f",
                role,
                Quantiles.median().compute(earlyValues),
                Quantiles.median().compute(lateValues)));
    }

    private long[] selectValues(String role, int partIndex, ToLongFunction<ResourceSample> resource) {
        return samples.stream()
                .filter(sample -> sample.role().equals(role) && sample.second() / partSeconds == partIndex)
                .mapToLong(resource)
                .toArray();
    }
}
