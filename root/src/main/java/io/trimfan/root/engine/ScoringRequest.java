package io.trimfan.root.engine;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.catalog.Scope;
import io.trimfan.core.snapshot.FeatureSnapshot;
import io.trimfan.core.snapshot.FetchedRows;
import io.trimfan.root.engine.AdmissionController.RequestPermit;
import io.trimfan.root.fetch.RequiredGroups;
import io.trimfan.root.fetch.RowLookup;
import io.trimfan.root.fetch.ValueDemand;
import io.trimfan.root.metrics.Stage;
import io.trimfan.root.scoring.ScoreQuery;
import io.trimfan.root.scoring.ScoreResult;
import io.trimfan.transport.Scheduler;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/** One request on its lane: fetches a snapshot, fans it out, and answers before the deadline with whatever it has. */
final class ScoringRequest implements FanOut.Listener {
    /** The share of the timeout that is kept for encoding the response and for the network. */
    private static final int MARGIN_DIVISOR = 8;

    private static final long MAX_MARGIN_NANOS = MILLISECONDS.toNanos(250);
    private static final int MAX_RESTART_COUNT = 3;

    private final EngineContext context;
    private final Lane lane;
    private final ScoreQuery query;
    private final RequestPermit permit;
    private final long timeoutNanos;
    private final long responseDueNanos;
    private final CompletableFuture<ScoreResult> result = new CompletableFuture<>();
    private List<PartitionTarget> targets = List.of();
    private long requestId;
    private long failedFetchNanos;
    private int restartCount;

    ScoringRequest(EngineContext context, Lane lane, ScoreQuery query, RequestPermit permit) {
        this.context = context;
        this.lane = lane;
        this.query = query;
        this.permit = permit;
        timeoutNanos = query.timeout().toNanos();
        responseDueNanos =
                permit.getAdmissionNanos() + timeoutNanos - Math.min(timeoutNanos / MARGIN_DIVISOR, MAX_MARGIN_NANOS);
    }

    CompletableFuture<ScoreResult> getResult() {
        return result;
    }

    void start() {
        runStep(() -> {
            long queueNanos = getNanoTime() - permit.getAdmissionNanos();
            context.metrics().recordStage(Stage.QUEUE, queueNanos);
            if (context.admission().shouldShed(queueNanos, timeoutNanos)) {
                permit.recordResponseLatency(queueNanos, timeoutNanos);
                context.metrics().recordRefusal();
                throw new TrimfanException(
                        Code.RESOURCE_EXHAUSTED,
                        "the root is overloaded: the request queued for %d ms",
                        NANOSECONDS.toMillis(queueNanos));
            }
            requestId = lane.random().nextLong();
            targets = PartitionTarget.resolveTargets(query, context.view().getTopology());
            permit.recordSize(query.candidateIds().length, targets.size());
            fetchSnapshot();
        });
    }

    private void fetchSnapshot() {
        long startNanos = getNanoTime();
        RequiredGroups groups = context.view().getRequiredGroups();
        if (responseDueNanos - startNanos <= 0) {
            startFanOut(FetchedRows.ofFailure(query.userId()), FetchedRows.ofFailure(query.candidateIds()), groups);
            return;
        }
        RowLookup user = context.rowCache()
                .lookUpRows(Scope.USER, new long[] {query.userId()}, groups, ValueDemand.ALWAYS, startNanos);
        RowLookup candidates = context.rowCache()
                .lookUpRows(Scope.CANDIDATE, query.candidateIds(), groups, ValueDemand.ALWAYS, startNanos);
        // A slow store gets two thirds of the time, which leaves enough to score the cached candidates.
        runWhenDone(
                CompletableFuture.allOf(user.getCompletion(), candidates.getCompletion()),
                (responseDueNanos - startNanos) * 2 / 3,
                () -> {
                    long elapsedNanos = getNanoTime() - startNanos;
                    context.metrics().recordStage(Stage.FETCH, elapsedNanos);
                    FetchedRows userRows = user.collectRows();
                    FetchedRows candidateRows = candidates.collectRows();
                    if (!userRows.failedIndexes().isEmpty()
                            || !candidateRows.failedIndexes().isEmpty()) {
                        failedFetchNanos += elapsedNanos;
                    }
                    startFanOut(userRows, candidateRows, groups);
                });
    }

    private void startFanOut(FetchedRows user, FetchedRows candidates, RequiredGroups groups) {
        FeatureSnapshot snapshot = new FeatureSnapshot(
                user, candidates, query.features(), context.view().getColdStartRows());
        new FanOut(context, lane, new FanOut.Input(requestId, snapshot, groups, timeoutNanos, responseDueNanos), this)
                .start(targets);
    }

    @Override
    public boolean tryRestart() {
        if (restartCount == MAX_RESTART_COUNT || responseDueNanos - getNanoTime() < timeoutNanos / 4) {
            return false;
        }
        restartCount++;
        lane.scheduler().execute(() -> runStep(this::fetchSnapshot));
        return true;
    }

    @Override
    public void onMajorityAnswered() {
        permit.recordMedianLatency(discountFailedFetch(getNanoTime() - permit.getAdmissionNanos()), timeoutNanos);
    }

    @Override
    public void onResult(ScoreResult scoreResult) {
        long latencyNanos = getNanoTime() - permit.getAdmissionNanos();
        permit.recordResponseLatency(discountFailedFetch(latencyNanos), timeoutNanos);
        context.metrics().recordResponse(scoreResult, latencyNanos, latencyNanos > timeoutNanos);
        result.complete(scoreResult);
    }

    /**
     * A failed store is not overload, so admission sees only how much of the remaining time the request took. If it took
     * all of it, the fetch has probably failed because the root is short of CPU.
     */
    private long discountFailedFetch(long latencyNanos) {
        long budgetNanos = responseDueNanos - permit.getAdmissionNanos();
        return failedFetchNanos >= budgetNanos
                ? latencyNanos
                : Math.round(
                        (double) (latencyNanos - failedFetchNanos) * budgetNanos / (budgetNanos - failedFetchNanos));
    }

    /** Runs {@code step} on the lane, once: when {@code future} is done, or after {@code maxWaitNanos}. */
    private void runWhenDone(CompletableFuture<?> future, long maxWaitNanos, Runnable step) {
        if (future.isDone()) {
            step.run();
            return;
        }
        AtomicBoolean started = new AtomicBoolean();
        Runnable runOnce = () -> {
            if (!started.getAndSet(true)) {
                runStep(step);
            }
        };
        Scheduler.ScheduledTask timeout = lane.scheduler().schedule(maxWaitNanos, runOnce);
        var _ = future.whenCompleteAsync(
                (_, _) -> {
                    timeout.cancel();
                    runOnce.run();
                },
                lane.scheduler());
    }

    private void runStep(Runnable step) {
        try {
            step.run();
        } catch (RuntimeException e) {
            result.completeExceptionally(e);
        }
    }

    private long getNanoTime() {
        return lane.scheduler().getNanoTime();
    }
}
