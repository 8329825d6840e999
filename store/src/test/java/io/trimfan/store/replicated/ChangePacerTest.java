package io.trimfan.store.replicated;

import static io.trimfan.core.feature.Scope.CANDIDATE;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.core.change.ChangeOutcome;
import io.trimfan.core.change.ChangeResult;
import io.trimfan.core.change.EntityChange;
import io.trimfan.store.backend.RowChange;
import io.trimfan.store.backend.StoreBackend.Commit;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Commits 20,000 changes to a shard with a simulated clock. */
class ChangePacerTest {
    private static final Duration ROUND_TRIP = Duration.ofMillis(12);

    private static final int CHANGE_COUNT = 20_000;

    private long nowNanos;
    private long shardIdleNanos;

    @Test
    void costlyChangesHoldTheShardBriefly() {
        assertThat(measureSlices(ChangePacerTest::createUpdate, ROUND_TRIP, Duration.ofNanos(400_000)))
                .allMatch(duration -> duration.toMillis() < 250);
        assertThat(measureSlices(_ -> EntityChange.ofDeletion(CANDIDATE, 1), ROUND_TRIP, Duration.ofMillis(2)))
                .allMatch(duration -> duration.toMillis() < 250);
    }

    @Test
    @ExpectedToFail("K264: a slice has at least 32 updates, and each entity is rewritten whole")
    void updatesOfVeryLargeEntitiesHoldTheShardBriefly() {
        assertThat(measureSlices(ChangePacerTest::createUpdate, ROUND_TRIP, Duration.ofMillis(100)))
                .allMatch(duration -> duration.toMillis() < 250);
    }

    @Test
    void cheapChangesTakeFewRoundTripsEvenIfThoseAreSlow() {
        Duration changeTime = Duration.ofNanos(5000);
        assertThat(countIdleRoundTrips(ROUND_TRIP, changeTime)).isLessThan(15);
        assertThat(countIdleRoundTrips(Duration.ofMillis(500), changeTime)).isLessThan(20);
        assertThat(measureSlices(id -> EntityChange.ofWrite(CANDIDATE, id, new byte[0]), ROUND_TRIP, changeTime))
                .hasSize(1);
    }

    @Test
    void shardDoesNotWaitBetweenFullSlices() {
        assertThat(countIdleRoundTrips(ROUND_TRIP, Duration.ofNanos(15_000))).isEqualTo(3);
    }

    /** Returns the call's time besides the shard's work, in round trips. */
    private long countIdleRoundTrips(Duration roundTrip, Duration changeTime) {
        long startNanos = nowNanos;
        var _ = measureSlices(ChangePacerTest::createUpdate, roundTrip, changeTime);
        return Math.ceilDiv(nowNanos - startNanos - CHANGE_COUNT * changeTime.toNanos(), roundTrip.toNanos());
    }

    private static EntityChange createUpdate(long id) {
        return EntityChange.ofUpdate(CANDIDATE, id, 1, List.of(), EntityChange.NO_EVENT_TIME);
    }

    /** Returns each slice's time until its reply, which includes the wait for the slices before it. */
    private List<Duration> measureSlices(LongFunction<EntityChange> factory, Duration roundTrip, Duration changeTime) {
        List<RowChange> changes = LongStream.range(0, CHANGE_COUNT)
                .mapToObj(id -> new RowChange(factory.apply(id), List.of()))
                .toList();
        List<RowChange> committed = new ArrayList<>();
        List<Duration> durations = new ArrayList<>();
        ChangePacer pacer = new ChangePacer(
                (slice, _) -> {
                    committed.addAll(slice);
                    shardIdleNanos = Math.max(shardIdleNanos, nowNanos + roundTrip.toNanos())
                            + changeTime.toNanos() * slice.size();
                    long replyNanos = shardIdleNanos;
                    durations.add(Duration.ofNanos(replyNanos - nowNanos));
                    return () -> {
                        nowNanos = replyNanos;
                        return new Commit(
                                Collections.nCopies(slice.size(), ChangeResult.of(ChangeOutcome.APPLIED_TO_EXISTING)),
                                completedFuture(true));
                    };
                },
                () -> nowNanos);

        assertThat(pacer.commitChanges(changes).outcomes()).hasSameSizeAs(changes);
        assertThat(committed).isEqualTo(changes);
        return durations;
    }
}
