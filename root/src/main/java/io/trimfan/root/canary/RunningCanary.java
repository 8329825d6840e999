package io.trimfan.root.canary;

import io.trimfan.core.canary.CanaryReport;
import io.trimfan.core.canary.Samples;
import io.trimfan.core.deployment.Canary;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One model's canary, and what this root has observed of it.
 *
 * @param buckets each is guarded by its own monitor
 * @param isPartial whether the canary began before this root knew the model
 */
record RunningCanary(
        String model,
        String stableVersion,
        Canary canary,
        List<Samples> buckets,
        UserSampler users,
        boolean isPartial) {
    /** Keeps the observations of {@code previous} if only the share has changed. */
    static RunningCanary of(
            String model, String stableVersion, Canary canary, @Nullable RunningCanary previous, boolean isNewModel) {
        if (previous != null && canary.isSameTrial(previous.canary)) {
            return new RunningCanary(
                    model, stableVersion, canary, previous.buckets, previous.users, previous.isPartial);
        }
        List<Samples> buckets = Stream.generate(Samples::createEmpty)
                .limit(CanaryReport.BUCKET_COUNT)
                .toList();
        return new RunningCanary(model, stableVersion, canary, buckets, new UserSampler(), isNewModel);
    }

    CanaryReport createReport() {
        return new CanaryReport(
                model, canary, buckets.stream().map(RunningCanary::copyBucket).toList(), isPartial);
    }

    private static Samples copyBucket(Samples bucket) {
        synchronized (bucket) {
            return Samples.merge(List.of(bucket));
        }
    }
}
