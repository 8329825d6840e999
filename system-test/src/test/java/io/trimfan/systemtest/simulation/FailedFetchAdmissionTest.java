package io.trimfan.systemtest.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.core.feature.Scope;
import io.trimfan.root.scoring.Permit;
import io.trimfan.root.scoring.ScoreQuery;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Admission while every fetch times out. Of a request's 120 ms, the fetch gets 70, and the response is due after 105. */
@ExtendWith(QuietLogs.class)
class FailedFetchAdmissionTest {
    private static final int LOAD_MILLIS = 2000;
    private static final int REQUEST_INTERVAL_MILLIS = 4;

    @AutoClose
    private final SimulatedCluster cluster = new SimulatedCluster(1, 2);

    private final SimulatedCluster.Root root = cluster.roots.getFirst();

    @BeforeEach
    void stallStore() {
        cluster.forEachProcess(process -> process.hasLatencyOutliers = false);
        cluster.store.stalled = true;
    }

    @Test
    void stalledStoreCausesNoRefusal() {
        // Late only if the failed fetch counts.
        cluster.leaves.values().forEach(leaf -> leaf.process().sendDelayMillis = 22);

        assertThat(countRefusalsUnderLoad()).isZero();
    }

    @Test
    void fetchesThatFailEverLaterCauseNoRefusal() {
        cluster.store.stalled = false;
        cluster.store.failsAfterDelay = true;
        cluster.store.userFetchNanos = MILLISECONDS.toNanos(2 * REQUEST_INTERVAL_MILLIS);

        assertThat(countRefusalsUnderLoad()).isZero();
    }

    /** The fetch ends before the response is due with the shorter delay, and after it with the longer one. */
    @ParameterizedTest
    @ValueSource(ints = {20, 50})
    void rootThatIsShortOfCpuRefusesRequests(int timerDelayMillis) {
        root.process().timerDelayMillis = timerDelayMillis;
        root.process().sendDelayMillis = 15;

        assertThat(countRefusalsUnderLoad()).isPositive();
    }

    private int countRefusalsUnderLoad() {
        int refusalCount = 0;
        for (int millis = 0; millis < LOAD_MILLIS; millis += REQUEST_INTERVAL_MILLIS) {
            Permit permit = root.engine().tryAdmit();
            if (permit == null) {
                refusalCount++;
            } else {
                ScoreQuery query = new CheckedRequest(cluster, ScoreQuery.DEFAULT_TIMEOUT, 8).getQuery();
                // Otherwise requests would share the pending fetches of a few users.
                root.engine().invalidateRows(Scope.USER, new long[] {query.userId()});
                var _ = root.engine().score(query, permit);
            }
            cluster.events.advanceMillis(REQUEST_INTERVAL_MILLIS);
        }
        return refusalCount;
    }
}
