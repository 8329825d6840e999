package io.trimfan.storeserver;

import static io.trimfan.core.feature.Scope.CANDIDATE;
import static io.trimfan.store.FeatureStoreContract.createEvent;
import static io.trimfan.store.backend.StoreFutures.awaitResult;
import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.core.change.ChangeOutcome;
import io.trimfan.core.feature.Scope;
import io.trimfan.store.EntityEvent;
import io.trimfan.store.FeatureStore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ClockFaultTest {
    private static final Duration TTL = Duration.ofDays(1);

    @TempDir
    Path directory;

    @Test
    void leaderWithAWrongClockDeletesAndBlocksNothing() throws IOException {
        try (TestStore nodes = new TestStore(directory, 3)) {
            nodes.startAll();
            try (FeatureStore store = FeatureStore.open(nodes.getUri())) {
                int leaderId = nodes.awaitLeader();
                nodes.setClockOffset(leaderId, TTL.multipliedBy(-2));
                assertThat(writeRow(store, 0, EntityEvent.NO_EVENT_TIME)).isEqualTo(ChangeOutcome.APPLIED_TO_ABSENT);
                nodes.setClockOffset(leaderId, TTL.multipliedBy(2));
                assertThat(awaitResult(store.deleteEntities(CANDIDATE, new long[] {1})))
                        .isZero();

                for (int nodeId = 1; nodeId <= 3; nodeId++) {
                    assertThat(TestRows.readRevisions(nodes.getReplica(nodeId), 1))
                            .doesNotContain(0L);
                }
                assertThat(writeRow(store, 1, System.currentTimeMillis() + 60_000))
                        .isEqualTo(ChangeOutcome.APPLIED_TO_ABSENT);
            }
        }
    }

    /** As after an outage, the rows expire while the log has no new entry. */
    @Test
    void readsOmitExpiredRowsBeforeAnEntryHasTheNewTime() throws IOException {
        try (TestStore nodes = new TestStore(directory, 1)) {
            nodes.startAll();
            try (FeatureStore store = FeatureStore.open(nodes.getUri())) {
                for (int round = 1; round <= 3; round++) {
                    assertThat(writeRow(store, round, EntityEvent.NO_EVENT_TIME))
                            .isEqualTo(ChangeOutcome.APPLIED_TO_ABSENT);
                    nodes.setClockOffset(1, TTL.multipliedBy(2L * round));

                    assertThat(nodes.getReplica(1)
                                    .readRows(new Scope[] {CANDIDATE}, new long[] {round})
                                    .rows()[0])
                            .isNull();
                }
            }
        }
    }

    private static ChangeOutcome writeRow(FeatureStore store, long id, long eventTimeMillis) {
        return awaitResult(store.submitRows(
                                CANDIDATE,
                                List.of(createEvent(
                                        id, eventTimeMillis, Map.of("topics", TTL.toSeconds()), TestRows.GROUP)))
                        .outcomes())
                .getFirst();
    }
}
