package io.trimfan.systemtest.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.root.engine.ScoringEngine;
import io.trimfan.root.scoring.Permit;
import io.trimfan.root.scoring.ScoreQuery;
import io.trimfan.root.scoring.ScoreResult;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** A root whose threads run late must still answer within the deadline that its client sees. */
@ExtendWith(QuietLogs.class)
class StarvedRootTest {
    @AutoClose
    private final SimulatedCluster cluster = new SimulatedCluster(1, 2);

    private final ScoringEngine engine = cluster.roots.getFirst().engine();

    @Test
    void requestThatWaitedInTheSocketPastItsDeadlineIsNotScored() {
        Permit permit = engine.tryAdmit();
        permit.recordSocketWait(2 * ScoreQuery.DEFAULT_TIMEOUT.toNanos());

        CompletableFuture<ScoreResult> result = sendRequest(permit);
        cluster.events.advanceMillis(1);

        assertThat(result).isCompleted();
        assertThat(result.join().results()).isEmpty();
        assertThat(result.join().missingPartitions()).hasSize(3);
    }

    private CompletableFuture<ScoreResult> sendRequest(Permit permit) {
        return engine.score(new CheckedRequest(cluster, ScoreQuery.DEFAULT_TIMEOUT, 2).getQuery(), permit);
    }
}
