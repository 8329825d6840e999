package io.trimfan.root.status;

import com.google.common.math.Quantiles;
import io.trimfan.core.canary.Histogram;
import io.trimfan.core.snapshot.Unscored;
import io.trimfan.node.VersionMeters;
import io.trimfan.root.scoring.PartitionResult;
import io.trimfan.root.status.RecentTraffic.Scores;
import io.trimfan.root.status.RecentTraffic.VersionTraffic;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** The results of one model version in one period. Periods can be added. */
final class VersionCounts {
    /** Each of a period's first results gives one score. */
    private static final int MAX_SAMPLE_COUNT = 100;

    private final Histogram latencyMicros = new Histogram();
    private final List<Float> scoreSamples = new ArrayList<>();
    private long candidateCount;
    private long unscoredCount;
    private @Nullable Unscored unscoredExample;

    void addResult(PartitionResult result, long latencyNanos) {
        float[] scores = result.scores();
        latencyMicros.addValue(latencyNanos / 1e3f);
        candidateCount += scores.length;
        if (!result.unscored().isEmpty()) {
            unscoredCount += result.unscored().size();
            unscoredExample = result.unscored().getFirst();
        }
        if (scoreSamples.size() < MAX_SAMPLE_COUNT) {
            float score = scores[ThreadLocalRandom.current().nextInt(scores.length)];
            if (!Float.isNaN(score)) {
                scoreSamples.add(score);
            }
        }
    }

    void addAll(VersionCounts other) {
        latencyMicros.addCounts(other.latencyMicros, 1);
        scoreSamples.addAll(other.scoreSamples);
        candidateCount += other.candidateCount;
        unscoredCount += other.unscoredCount;
        unscoredExample = unscoredExample == null ? other.unscoredExample : unscoredExample;
    }

    VersionTraffic toTraffic(VersionMeters.Key key) {
        return new VersionTraffic(
                key.model(),
                key.version(),
                latencyMicros.getCount(),
                candidateCount,
                unscoredCount,
                unscoredExample == null ? null : describeUnscored(unscoredExample),
                RecentTraffic.Latency.ofMicros(latencyMicros),
                scoreSamples.isEmpty() ? null : computeScoreQuantiles());
    }

    private Scores computeScoreQuantiles() {
        double[] values = Quantiles.percentiles().indexes(10, 50, 90).compute(scoreSamples).values().stream()
                .mapToDouble(Double::doubleValue)
                .toArray();
        return new Scores(values[0], values[1], values[2]);
    }

    private static String describeUnscored(Unscored unscored) {
        return unscored.reason() + (unscored.feature() == null ? "" : " for feature " + unscored.feature());
    }
}
