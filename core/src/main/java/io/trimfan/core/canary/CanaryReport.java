package io.trimfan.core.canary;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.trimfan.core.deployment.Canary;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What one or more roots have observed since a canary began.
 *
 * @param buckets independent parts of the traffic: by user in a canary by user, and otherwise by request. They show how much a
 *     figure varies by chance, also when a few users send most requests.
 * @param isPartial whether a root started during the canary, so that the figures of the process that it replaced may be lost
 */
public record CanaryReport(
        String model,
        Canary canary,
        List<Samples> buckets,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean isPartial) {
    public static final int BUCKET_COUNT = 20;

    /** The body of {@code GET /v1/canaries}. */
    public record Document(List<CanaryReport> reports) {}

    /** Commands of release 0.2 refuse a report that has exact scores. */
    public CanaryReport withoutExactScores() {
        return new CanaryReport(
                model,
                canary,
                buckets.stream()
                        .map(bucket -> new Samples(
                                bucket.stable().withoutExactScores(),
                                bucket.canary().withoutExactScores()))
                        .toList(),
                isPartial);
    }

    /** Commands of earlier releases refuse a report that has {@code is_partial}. */
    public CanaryReport withoutPartialFlag() {
        return new CanaryReport(model, canary, buckets, false);
    }

    /** Merges those of {@code reports} that are about {@code canary}, and not about an earlier one. */
    public static CanaryReport merge(String model, Canary canary, List<CanaryReport> reports) {
        List<CanaryReport> current = reports.stream()
                .filter(report -> report.model.equals(model) && canary.isSameTrial(report.canary))
                .toList();
        List<Samples> buckets = IntStream.range(0, BUCKET_COUNT)
                .mapToObj(index -> Samples.merge(current.stream()
                        .map(report -> report.buckets.get(index))
                        .toList()))
                .toList();
        return new CanaryReport(model, canary, buckets, current.stream().anyMatch(CanaryReport::isPartial));
    }
}
