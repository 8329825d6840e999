package io.trimfan.root.featurelog;

import static io.trimfan.core.TrimfanException.invalidArgument;

import java.nio.file.Path;
import java.time.Duration;

/**
 * The configuration of a root's feature log.
 *
 * @param sampleFraction the share of the scoring requests that is logged
 * @param maxMegabytes the limit on all of this root's files
 * @param rotationInterval the longest time for which a file stays open
 */
public record FeatureLogOptions(
        Path directory, double sampleFraction, Candidates candidates, int maxMegabytes, Duration rotationInterval) {
    /** Which candidates of a ranked request are logged. Any other request logs all. */
    public enum Candidates {
        ALL,
        RANKED
    }

    public FeatureLogOptions {
        if (!(sampleFraction > 0 && sampleFraction <= 1)) {
            throw invalidArgument("feature-log-sample=%s, expected above 0 and at most 1", sampleFraction);
        }
        if (maxMegabytes < 1) {
            throw invalidArgument("feature-log-megabytes=%d, expected at least 1", maxMegabytes);
        }
        if (rotationInterval.toSeconds() < 1 || rotationInterval.compareTo(Duration.ofDays(1)) > 0) {
            throw invalidArgument("feature-log-rotation is %d ms, expected 1s to 1d", rotationInterval.toMillis());
        }
    }
}
