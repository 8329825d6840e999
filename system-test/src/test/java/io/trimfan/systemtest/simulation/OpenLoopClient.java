package io.trimfan.systemtest.simulation;

import com.google.common.base.Throwables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.feature.Scope;
import io.trimfan.root.engine.ScoringEngine;
import io.trimfan.root.scoring.Permit;
import io.trimfan.root.scoring.ScoreQuery;
import io.trimfan.root.scoring.ScoreResult;
import io.trimfan.systemtest.simulation.SimulatedUplink.Discipline;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntSupplier;

/** Sends requests to the first roots at a given rate, whatever becomes of them. Rates are in simulated time. */
final class OpenLoopClient {
    static final int PARTITION_COUNT = 10;
    private static final int RESPONSE_BYTES = 200;

    static final class Outcome {
        int sentCount;
        int refusedCount;
        int completeCount;

        /** The requests that were neither answered nor refused by their deadline. */
        int lateCount;
    }

    /** The first roots, which take the requests in turn. */
    int rootCount = 1;

    Duration timeout = ScoreQuery.DEFAULT_TIMEOUT;
    IntSupplier candidateCounts = () -> 16;
    Function<Duration, CheckedRequest> requestFactory;

    private final SimulatedCluster cluster;
    private SimulatedUplink uplink;

    OpenLoopClient(SimulatedCluster cluster) {
        this.cluster = cluster;
        requestFactory = requestTimeout -> new CheckedRequest(cluster, requestTimeout, candidateCounts.getAsInt());
    }

    /** Gives the first root a link that carries {@code requestsPerSecond}, and partitions with frames of many sizes. */
    void limitLink(Discipline discipline, int requestsPerSecond) {
        addPartitions(discipline);
        limitLink(requestsPerSecond);
    }

    /** Also gives the first root a link, which has no limit yet. */
    void addPartitions(Discipline discipline) {
        for (int index = 3; index < PARTITION_COUNT; index++) {
            cluster.registry.deployModel("model" + index, List.of("p" + index));
            cluster.startLeaf("p" + index + "-0");
            cluster.startLeaf("p" + index + "-1");
        }
        cluster.forEachProcess(process -> process.hasLatencyOutliers = false);
        cluster.events.advanceMillis(1000);
        uplink = new SimulatedUplink(cluster.events, discipline);
        cluster.roots.getFirst().process().uplink = uplink;
    }

    /** Measures the mean bytes of a request, which it returns, and limits the link to {@code requestsPerSecond} of them. */
    @CanIgnoreReturnValue
    double limitLink(int requestsPerSecond) {
        long initialBytes = uplink.sentBytes;
        int requestCount = offerLoad(200, 2).sentCount;
        uplink.bytesPerSecond = (double) requestsPerSecond * (uplink.sentBytes - initialBytes) / requestCount;
        return uplink.bytesPerSecond / requestsPerSecond;
    }

    /** Sends Poisson arrivals. Responses that are still due at the end are added to the outcome later. */
    @CanIgnoreReturnValue
    Outcome offerLoad(int requestsPerSecond, int seconds) {
        Outcome outcome = scheduleLoad(requestsPerSecond, seconds);
        cluster.events.advanceMillis(1000L * seconds);
        return outcome;
    }

    /** Like {@link #offerLoad}, but does not advance the clock. */
    @CanIgnoreReturnValue
    Outcome scheduleLoad(int requestsPerSecond, int seconds) {
        Outcome outcome = new Outcome();
        for (double offset = 0; offset < seconds; offset += cluster.random.nextExponential() / requestsPerSecond) {
            cluster.events.scheduleAt(cluster.events.getNanoTime() + (long) (1e9 * offset), () -> sendRequest(outcome));
        }
        return outcome;
    }

    private static boolean isRefusal(Throwable failure) {
        return Throwables.getRootCause(failure) instanceof TrimfanException error
                && error.getCode() == TrimfanException.Code.RESOURCE_EXHAUSTED;
    }

    private void sendRequest(Outcome outcome) {
        outcome.sentCount++;
        ScoringEngine engine = cluster.roots.get(outcome.sentCount % rootCount).engine();
        Permit permit = engine.tryAdmit();
        if (permit == null) {
            outcome.refusedCount++;
            return;
        }
        CheckedRequest request = requestFactory.apply(timeout);
        if (cluster.store.userFetchNanos > 0) {
            engine.invalidateRows(Scope.USER, new long[] {request.getQuery().userId()});
        }
        CompletableFuture<ScoreResult> received = new CompletableFuture<>();
        CompletableFuture<ScoreResult> response = engine.score(request.getQuery(), permit);
        var _ = response.exceptionally(failure -> {
            outcome.refusedCount += isRefusal(failure) ? 1 : 0;
            return null;
        });
        var _ = response.thenAccept(result -> {
            if (uplink == null || rootCount > 1) {
                received.complete(result);
            } else {
                uplink.sendBytes(this, RESPONSE_BYTES, () -> received.complete(result));
            }
        });
        cluster.events.scheduleAfterMillis(timeout.toMillis(), () -> {
            if (received.isDone()) {
                request.checkResult(received.join());
                outcome.completeCount += CheckedRequest.isComplete(received.join()) ? 1 : 0;
            } else if (!response.isCompletedExceptionally()) {
                outcome.lateCount++;
            }
        });
    }
}
