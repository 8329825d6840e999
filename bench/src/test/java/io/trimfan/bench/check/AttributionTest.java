package io.trimfan.bench.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Status;
import io.trimfan.api.v1.ScoreResponse;
import io.trimfan.bench.driver.Cause;
import io.trimfan.bench.driver.Exchange;
import io.trimfan.bench.driver.ResponseDigest;
import io.trimfan.bench.driver.StageTimes;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AttributionTest {
    @ParameterizedTest
    @CsvSource(textBlock = """
            LATE,       OK,                 ,                  ,             ROOT_TO_CLIENT
            INCOMPLETE, OK,                 DEADLINE_EXCEEDED, ,             QUEUE
            INCOMPLETE, OK,                 UNAVAILABLE,       ,             LEAF
            INCOMPLETE, OK,                 ,                  FETCH_FAILED, FETCH
            INCOMPLETE, OK,                 ,                  ,             UNEXPLAINED
            REFUSED,    RESOURCE_EXHAUSTED, ,                  ,             REFUSED
            FAILED,     UNAVAILABLE,        ,                  ,             FAILED
            TIMED_OUT,  CANCELLED,          ,                  ,             DRIVER
            TIMED_OUT,  DEADLINE_EXCEEDED,  ,                  ,             UNEXPLAINED
            """)
    void eachOutcomeHasOneCause(
            Outcome.Kind kind,
            Status.Code status,
            @Nullable String missingReason,
            @Nullable String unscoredReason,
            Cause expected) {
        ScoreResponse.Builder response = ScoreResponse.newBuilder();
        if (missingReason != null) {
            response.addMissingPartitionsBuilder().setReason(missingReason);
        }
        if (unscoredReason != null) {
            response.addResultsBuilder().addUnscoredBuilder().setReason(unscoredReason);
        }
        StageTimes stages =
                new StageTimes(Map.of(Cause.QUEUE, 60f, Cause.LEAF, 40f, Cause.ROOT_TO_CLIENT, 70f), "", "");
        Exchange exchange = new Exchange(0, 0, 0, 0, status, ResponseDigest.EMPTY, stages);
        assertThat(Attribution.findCause(kind, exchange, response.build())).isEqualTo(expected);
    }
}
