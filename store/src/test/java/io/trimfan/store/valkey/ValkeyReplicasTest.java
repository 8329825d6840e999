package io.trimfan.store.valkey;

import static io.trimfan.core.catalog.Scope.CANDIDATE;
import static io.trimfan.store.backend.StoreFutures.awaitResult;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Lists;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.row.Row;
import io.trimfan.core.snapshot.RowFetch;
import io.trimfan.core.snapshot.RowFetch.FallbackRow;
import io.trimfan.store.FeatureStore;
import io.trimfan.store.backend.ShardState;
import io.trimfan.store.backend.ShardState.Status;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ValkeyReplicasTest extends ValkeyReplicaFixture {
    @ParameterizedTest
    @ValueSource(strings = {"STOP", "KILL"})
    void replicaAnswersForFailedPrimaryWithGrowingLag(String signal) throws IOException {
        primary.sendSignal(signal);
        long failureNanos = System.nanoTime();

        // Longer than the checkpoint interval, so an unanswered checkpoint must not renew the lag.
        await().atMost(ValkeyServer.TIMEOUT).until(() -> {
            long outageNanos = System.nanoTime() - failureNanos;
            assertThat(fetchFallbackRows(REPLICATED_IDS))
                    .hasSameSizeAs(REPLICATED_IDS)
                    .allSatisfy(answer -> {
                        assertThat(answer.row().getRevision())
                                .isEqualTo(revisions[(int) REPLICATED_IDS[answer.index()]]);
                        assertThat(answer.lagNanos()).isGreaterThan(outageNanos);
                    });
            return outageNanos > SECONDS.toNanos(3);
        });
    }

    @Test
    void connectionToSilentPrimaryClosesBeforeItsReadsTimeOut() throws IOException {
        primary.sendSignal("STOP");

        assertThatThrownBy(this::fetchFirstRevision)
                .isInstanceOf(TrimfanException.class)
                .hasMessageNotContaining("Timeout");
    }

    @Test
    void otherShardsAnswerWhenOneHasNoServer() {
        primary.killProcess();
        replica.killProcess();

        await().atMost(ValkeyServer.TIMEOUT)
                .untilAsserted(() -> assertThat(fetchFallbackRows(IDS))
                        .hasSize(IDS.length - REPLICATED_IDS.length)
                        .allSatisfy(answer -> {
                            assertThat(answer.row().getRevision()).isEqualTo(revisions[answer.index()]);
                            assertThat(answer.lagNanos()).isZero();
                        }));
    }

    @Test
    void replicaIsUsedOnlyOnceItHasReachedTheCheckpoint() throws IOException {
        primary.stopReplication();
        assertThat(primary.runCommand("DEL trimfan:candidate:" + REPLICATED_IDS[0]))
                .isEqualTo(":1");
        store.close();
        store = FeatureStore.open(primary.getUri());
        failPrimaryReads();
        assertThat(fetchFallbackRows(REPLICATED_IDS)).isEmpty();

        primary.resumeReplication();
        replica.waitUntilReplicated(primary);
        assertThat(fetchFallbackRows(REPLICATED_IDS)).hasSize(REPLICATED_IDS.length - 1);
    }

    @Test
    void ownWriteIsReadFromReplicaThatHasIt() throws IOException {
        long revision = awaitResult(writeFirstRow())[0];
        failPrimaryReads();

        await().atMost(ValkeyServer.TIMEOUT)
                .untilAsserted(() -> assertThat(fetchFallbackRows(REPLICATED_IDS[0]))
                        .extracting(answer -> answer.row().getRevision())
                        .containsExactly(revision));
    }

    @Test
    void replicaAnswersForRestartedPrimaryThatIsStillClosed() throws IOException {
        String runId = getFirstShard().runId();
        primary.killProcess();
        primary.addArguments("--user default on nopass ~* " + NodeGuard.CLOSED_RULES);
        primary.startProcess();
        await().atMost(ValkeyServer.TIMEOUT)
                .until(
                        this::getFirstShard,
                        shard -> shard.status() == Status.PROVEN
                                && !shard.runId().equals(runId));

        assertThat(fetchFallbackRows(REPLICATED_IDS)).hasSameSizeAs(REPLICATED_IDS);
    }

    private ShardState getFirstShard() {
        return store.getShardStates().stream()
                .filter(shard -> shard.slots().get(0))
                .findFirst()
                .orElseThrow();
    }

    @Test
    void replicaDoesNotConfirmAbsence() {
        long unknownId = LongStream.range(100, 200)
                .filter(ValkeyReplicaFixture::isReplicated)
                .findFirst()
                .orElseThrow();
        primary.killProcess();

        assertThat(fetchFallbackRows(unknownId, REPLICATED_IDS[0]))
                .extracting(FallbackRow::index)
                .containsExactly(1);
    }

    @Test
    void promotedReplicaAnswersWithoutLag() throws IOException {
        primary.sendSignal("STOP");
        assertThat(replica.runCommand("CLUSTER FAILOVER TAKEOVER")).isEqualTo("+OK");

        // It answers as a fallback, or as the primary if the store has already learned of the failover.
        RowFetch fetch = store.startFetch(CANDIDATE, REPLICATED_IDS);
        List<FallbackRow<Row>> answers = awaitResult(fetch.fallbackRows());
        assertThat(answers).allMatch(answer -> answer.lagNanos() == 0);
        assertThat(
                        answers.isEmpty()
                                ? Arrays.asList(awaitResult(fetch.rows()))
                                : Lists.transform(answers, FallbackRow::row))
                .hasSameSizeAs(REPLICATED_IDS)
                .doesNotContainNull();
    }

    @Test
    void firstReplicaOfAShardIsDiscovered() throws IOException {
        waitForReplicaConnection(cluster.addReplica(cluster.getPrimaries().getLast()));
    }
}
