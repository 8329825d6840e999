package io.trimfan.root.api;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.snapshot.InlineFeatures;
import io.trimfan.node.WarmUpRunner;
import io.trimfan.root.scoring.ScoreQuery;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class ApiWarmUpTest {
    private static final int CALL_COUNT = 40;
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final List<ScoreQuery> QUERIES =
            List.of(new ScoreQuery(5, new long[] {6}, InlineFeatures.NONE, TIMEOUT, List.of(), List.of()));

    private final FakeScoringService service = new FakeScoringService();

    @Test
    void callsServiceThatIsNotReady() {
        service.ready = false;

        ApiWarmUp.warmUp(service, QUERIES, CALL_COUNT, WarmUpRunner.start("test", TIMEOUT, TIMEOUT));

        assertThat(service.queries)
                .hasSizeGreaterThanOrEqualTo(CALL_COUNT)
                .extracting(ScoreQuery::userId)
                .containsOnly(5L);
    }

    @Test
    void sendsAndReceivesMessagesOfSeveralFrames() {
        long[] candidateIds = new Random(1).longs(4_000, 0, Long.MAX_VALUE).toArray();
        List<ScoreQuery> queries = List.of(
                QUERIES.getFirst(),
                new ScoreQuery(7, candidateIds, InlineFeatures.NONE, TIMEOUT, List.of(), List.of()));

        ApiWarmUp.warmUp(service, queries, CALL_COUNT, WarmUpRunner.start("test", TIMEOUT, TIMEOUT));

        assertThat(service.queries)
                .filteredOn(query -> query.userId() == 7)
                .isNotEmpty()
                .allSatisfy(query -> assertThat(query.candidateIds()).isEqualTo(candidateIds));
    }

    @Test
    void sendsEveryQueryOverBothProtocolsEquallyOften() {
        List<ScoreQuery> queries = List.of(
                QUERIES.getFirst(),
                new ScoreQuery(7, new long[] {8}, InlineFeatures.NONE, TIMEOUT, List.of(), List.of()));

        ApiWarmUp.warmUp(service, queries, CALL_COUNT, WarmUpRunner.start("test", TIMEOUT, TIMEOUT));

        // A gRPC call's own, shorter timeout replaces that of its query.
        assertThat(service.queries.stream()
                        .collect(groupingBy(
                                query -> List.of(query.userId(), query.timeout().equals(TIMEOUT)), counting())))
                .hasSize(4)
                .allSatisfy((_, count) -> assertThat(count).isGreaterThanOrEqualTo(CALL_COUNT / 4));
    }

    @Test
    void failedGrpcCallEndsWarmUpWithoutAnException() {
        AtomicInteger receivedCount = new AtomicInteger();
        // The first call is JSON.
        service.responder = query -> receivedCount.incrementAndGet() == 1
                ? CompletableFuture.completedFuture(FakeScoringService.createResult(query))
                : CompletableFuture.failedFuture(new TrimfanException(Code.UNAVAILABLE, "injected"));

        ApiWarmUp.warmUp(service, QUERIES, CALL_COUNT, WarmUpRunner.start("test", TIMEOUT, TIMEOUT));

        assertThat(receivedCount).hasValue(2);
    }

    @Test
    void refusedCallsDoNotCount() {
        AtomicInteger receivedCount = new AtomicInteger();
        AtomicInteger scoredCount = new AtomicInteger();
        service.responder = query -> {
            if (receivedCount.incrementAndGet() % 5 != 0) {
                return CompletableFuture.failedFuture(new TrimfanException(Code.RESOURCE_EXHAUSTED, "overloaded"));
            }
            scoredCount.incrementAndGet();
            return CompletableFuture.completedFuture(FakeScoringService.createResult(query));
        };

        ApiWarmUp.warmUp(service, QUERIES, CALL_COUNT, WarmUpRunner.start("test", TIMEOUT, TIMEOUT));

        assertThat(scoredCount).hasValueGreaterThanOrEqualTo(CALL_COUNT);
    }

    @Test
    @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void endsAtTimeoutIfAllCallsAreRefused() {
        service.overloaded = true;
        Duration timeout = Duration.ofSeconds(2);
        Stopwatch stopwatch = Stopwatch.createStarted();
        WarmUpRunner runner = WarmUpRunner.start("test", TIMEOUT, timeout);

        ApiWarmUp.warmUp(service, QUERIES, CALL_COUNT, runner);

        assertThat(stopwatch.elapsed()).isGreaterThanOrEqualTo(timeout);
    }
}
