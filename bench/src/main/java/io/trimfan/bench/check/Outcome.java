package io.trimfan.bench.check;

import com.fasterxml.jackson.annotation.JsonFormat;
import io.trimfan.bench.history.Trial;

/**
 * The verdict on one request.
 *
 * @param scheduledAt seconds after the warm-up
 * @param requiredBytes summed over the partitions that answered
 * @param unionBytes the same without trimming
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record Outcome(
        double scheduledAt,
        float sendDelayMillis,
        float latencyMillis,
        Kind kind,
        long requiredBytes,
        long unionBytes) {
    /** Whether the request was still in progress when the measurement of the nodes' counters began, or came later. */
    public boolean overlapsMeasurement() {
        return scheduledAt + latencyMillis / 1000 >= -Trial.MEASUREMENT_LEAD_SECONDS;
    }

    /** Every kind but {@code COMPLETE} counts as incomplete. */
    public enum Kind {
        /** Inside the deadline, with a correct score from every partition for every candidate that exists. */
        COMPLETE,
        /** Any other response inside the deadline. */
        INCOMPLETE,
        LATE,
        /** No response, even long after the deadline; or the driver could not send before the deadline. */
        TIMED_OUT,
        REFUSED,
        FAILED;

        public boolean hasResponse() {
            return this == COMPLETE || this == INCOMPLETE || this == LATE;
        }
    }
}
