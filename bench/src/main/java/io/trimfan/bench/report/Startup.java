package io.trimfan.bench.report;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.stream.DoubleStream;
import org.jspecify.annotations.Nullable;

/**
 * When each phase of a cluster's start ended, in seconds since the first began. Roots and leaves start together.
 *
 * @param publishersReady null without publishers
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record Startup(
        double storeReady,
        double storeLoaded,
        @Nullable Spread publishersReady,
        Spread leavesReady,
        Spread rootsReady) {
    /** When half of a role's nodes, 90% and all of them were ready. */
    public record Spread(double half, double p90, double last) {
        public static Spread of(DoubleStream seconds) {
            double[] sorted = seconds.sorted().toArray();
            return new Spread(
                    Report.getQuantile(sorted, 0.5), Report.getQuantile(sorted, 0.9), Report.getQuantile(sorted, 1));
        }
    }
}
