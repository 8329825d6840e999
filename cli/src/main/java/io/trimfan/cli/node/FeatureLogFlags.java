package io.trimfan.cli.node;

import io.trimfan.root.featurelog.FeatureLogOptions;
import io.trimfan.root.featurelog.FeatureLogOptions.Candidates;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The mixin that configures a root's feature log. */
final class FeatureLogFlags {
    // Turn it on to train on the values that were served. It is off by default because it stores users' data on a node
    // that otherwise needs no disk. See journal/feature-log.md.
    @Option(
            names = "--feature-log-directory",
            paramLabel = "DIRECTORY",
            description = "Log the inputs and scores of a sample of requests there, for training. Default: no log.")
    private @Nullable Path directory;

    @Option(
            names = "--feature-log-sample",
            paramLabel = "FRACTION",
            description = "The share of requests that is logged. Default: 0.001.")
    private double sampleFraction = 0.001;

    @Option(
            names = "--feature-log-candidates",
            paramLabel = "all|ranked",
            description = "With ranked, a request with a ranking logs only its top k. Default: all.")
    private Candidates candidates = Candidates.ALL;

    @Option(
            names = "--feature-log-megabytes",
            paramLabel = "N",
            description = "Past this size, the root deletes its oldest files. Default: 4096.")
    private int maxMegabytes = 4096;

    @Option(
            names = "--feature-log-rotation",
            paramLabel = "DURATION",
            description = "The longest time until a logged request is in a finished file. Default: 5m.")
    private Duration rotationInterval = Duration.ofMinutes(5);

    @Nullable
    FeatureLogOptions toOptions() {
        return directory == null
                ? null
                : new FeatureLogOptions(directory, sampleFraction, candidates, maxMegabytes, rotationInterval);
    }
}
