package io.trimfan.bench.check;

import io.grpc.Status;
import io.trimfan.api.v1.ScoreResponse;
import io.trimfan.bench.driver.Cause;
import io.trimfan.bench.driver.Exchange;
import io.trimfan.bench.driver.StageTimes;
import io.trimfan.client.ScoringClient;
import java.util.EnumSet;
import java.util.Set;

/** Names one cause for a request that was not complete. */
final class Attribution {
    private static final Set<Cause> ALL_STAGES = EnumSet.range(Cause.DRIVER, Cause.ROOT_TO_CLIENT);
    // A root's deadline starts with the call's headers, so a slow upload can use it up too.
    private static final Set<Cause> ROOT_STAGES = EnumSet.range(Cause.CLIENT_TO_ROOT, Cause.LEAF);

    private Attribution() {}

    static Cause findCause(Outcome.Kind kind, Exchange exchange, ScoreResponse response) {
        return switch (kind) {
            case REFUSED -> Cause.REFUSED;
            case FAILED -> Cause.FAILED;
            case TIMED_OUT -> exchange.status() == Status.Code.CANCELLED ? Cause.DRIVER : Cause.UNEXPLAINED;
            case LATE -> exchange.stages().findLongest(ALL_STAGES);
            case INCOMPLETE -> findCauseOfAbsence(exchange.stages(), response);
            case COMPLETE -> throw new IllegalArgumentException("kind=COMPLETE has no cause");
        };
    }

    private static Cause findCauseOfAbsence(StageTimes stages, ScoreResponse response) {
        if (response.getMissingPartitionsCount() == 0) {
            return ScoringClient.isDegraded(response) ? Cause.FETCH : Cause.UNEXPLAINED;
        }
        if (hasMissingReason(response, "FETCH_FAILED")) {
            return Cause.FETCH;
        }
        return hasMissingReason(response, "DEADLINE_EXCEEDED") ? stages.findLongest(ROOT_STAGES) : Cause.LEAF;
    }

    private static boolean hasMissingReason(ScoreResponse response, String reason) {
        return response.getMissingPartitionsList().stream()
                .anyMatch(missing -> missing.getReason().equals(reason));
    }
}
