package io.trimfan.root.engine;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.Lists;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.snapshot.FeatureSnapshot;
import io.trimfan.core.snapshot.FetchedRows;
import io.trimfan.resident.index.ResidentRows;
import io.trimfan.root.admission.QueueMonitor;
import io.trimfan.root.admission.RequestPermit;
import io.trimfan.root.fetch.GroupDemand;
import io.trimfan.root.fetch.RequiredGroups;
import io.trimfan.root.fetch.RowCache;
import io.trimfan.root.fetch.RowLookup;
import io.trimfan.root.metrics.Stage;
import io.trimfan.root.scoring.MissingPartition;
import io.trimfan.root.scoring.ScoreQuery;
import io.trimfan.root.scoring.ScoreResult;
import io.trimfan.transport.Scheduler;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One request on its worker: fetches a snapshot, fans it out, and answers before the deadline with whatever it has. */
final class ScoringRequest implements FanOut.Listener {
    /** The share of the timeout that is kept for encoding the response and for the network. */
    private static final int MARGIN_DIVISOR = 8;

    /** On a saturated machine, timers and responses wait longer for their threads. */
    private static final int SURGE_MARGIN_DIVISOR = 5;

    /** A request that a surge has kept from starting for this share of its time can still complete on another root. */
    private static final int WINDOW_WAIT_DIVISOR = 3;

    private static final long MAX_MARGIN_NANOS = MILLISECONDS.toNanos(250);
    private static final int MAX_RESTART_COUNT = 3;
    private static final int SAMPLE_ROW_COUNT = 8;
    private static final int SAMPLE_TIMEOUT_DIVISOR = 8;

    private final EngineContext context;
    private final List<Worker> workers;
    private final ScoreQuery query;
    private final RequestPermit permit;
    private final long timeoutNanos;
    private final long responseDueNanos;
    private final CompletableFuture<ScoreResult> result = new CompletableFuture<>();
    private final Set<String> routedPartitions = new HashSet<>();
    private final Runnable windowStart = this::enterWindow;
    private volatile boolean hasEnteredWindow;
    private long windowEntryNanos;
    private Scheduler.@Nullable ScheduledTask windowTimer;
    private WorkerAssignment assignment;
    private List<PartitionTarget> targets = List.of();
    private long requestId;
    private boolean includesPaused;
    private Map<String, String> plannedLeafIds = Map.of();
    private @Nullable FanOutInput input;
    private long fetchNanos;
    private @Nullable String fetchError;
    private int restartCount;
    private boolean hasRestartedForValues;

    ScoringRequest(EngineContext context, List<Worker> workers, ScoreQuery query, RequestPermit permit) {
        this.context = context;
        this.workers = workers;
        this.query = query;
        this.permit = permit;
        timeoutNanos = query.timeout().toNanos();
        boolean isSurging = context.admission().getSurgeWindow().isRefusingSurge();
        long marginNanos = timeoutNanos / (isSurging ? SURGE_MARGIN_DIVISOR : MARGIN_DIVISOR);
        responseDueNanos = permit.getAdmissionNanos() + timeoutNanos - Math.min(marginNanos, MAX_MARGIN_NANOS);
        assignment = WorkerAssignment.assignWorker(
                workers, permit.hasLargeRows(query, context.view().getCatalog()));
    }

    /** Call once, after the result is complete. */
    void releaseSlots() {
        assignment.release();
        if (hasEnteredWindow) {
            long nowNanos = getNanoTime();
            // A request that ran out of time would have taken longer, however long it had waited for its slot.
            long latencyNanos = responseDueNanos - nowNanos > 0 ? nowNanos - windowEntryNanos : timeoutNanos;
            context.admission().getSurgeWindow().finishRequest(windowEntryNanos, latencyNanos);
        }
    }

    CompletableFuture<ScoreResult> getResult() {
        return result;
    }

    /** Takes the permit's share on the caller's thread, so that it covers the wait for the worker. */
    void submit() {
        runStep(() -> {
            targets = PartitionTarget.resolveTargets(query, context.view().getTopology());
            permit.start(
                    query,
                    Lists.transform(targets, PartitionTarget::partition),
                    context.view().getCatalog());
            permit.setWaiting(false);
            Scheduler scheduler = getWorker().scheduler();
            // An expired request costs nothing, so those that a pause has left in the sockets are no load.
            if (responseDueNanos - getNanoTime() <= 0) {
                submitFirstStep();
            } else if (!context.admission().getSurgeWindow().submitStart(windowStart)) {
                scheduler.execute(() -> scheduleSurgeRefusal(scheduler));
            }
        });
    }

    private void enterWindow() {
        windowEntryNanos = getNanoTime();
        hasEnteredWindow = true;
        permit.setWaiting(true);
        submitFirstStep();
    }

    private void submitFirstStep() {
        StepQueue steps = getWorker().steps();
        getWorker()
                .scheduler()
                .execute(() ->
                        steps.addFirstStep(responseDueNanos, () -> runStep(this::start), this::refuseIfOverloaded));
    }

    private void scheduleSurgeRefusal(Scheduler scheduler) {
        if (hasEnteredWindow) {
            return;
        }
        long waitNanos = Math.max(0, responseDueNanos - scheduler.getNanoTime()) / WINDOW_WAIT_DIVISOR;
        windowTimer = scheduler.schedule(waitNanos, () -> {
            if (context.admission().getSurgeWindow().refuseStart(windowStart)) {
                onError(RequestPermit.createOverloadError());
            }
        });
    }

    /** A request that is last in the queue of an overloaded root would expire there, too late for its client to try another root. */
    private boolean refuseIfOverloaded() {
        boolean isOverloaded = context.admission().isOverloaded();
        if (isOverloaded) {
            onError(RequestPermit.createOverloadError());
        }
        return isOverloaded;
    }

    private void start() {
        if (windowTimer != null) {
            windowTimer.cancel();
        }
        context.metrics().recordStage(Stage.QUEUE, getNanoTime() - permit.getAdmissionNanos());
        requestId = getWorker().random().nextLong();
        targets = PartitionTarget.addCanaries(
                targets,
                context.view().getCanaries().assignRequest(query.userId(), requestId),
                context.view().getTopology());
        context.sampler().recordRequest(query.candidateIds());
        fetchNanos = getNanoTime();
        includesPaused = context.pausedLeafShare().trySelectRequest(requestId, fetchNanos);
        if (permit.needsSample()) {
            fetchSample();
        } else {
            fetchSnapshot();
        }
    }

    /** Learns the size of the request's rows from a few of them, before it fetches the rest. */
    private void fetchSample() {
        long[] ids = query.candidateIds();
        long[] sampleIds = new long[Math.min(SAMPLE_ROW_COUNT, ids.length)];
        Arrays.setAll(sampleIds, index -> ids[index * ids.length / sampleIds.length]);
        RowLookup sample = context.rowCache()
                .lookUpRows(
                        Scope.CANDIDATE,
                        sampleIds,
                        context.view().getRequiredGroups(),
                        GroupDemand.REQUIRED_GROUPS,
                        fetchNanos);
        getWorker()
                .runWhenDone(
                        sample.getCompletion(),
                        Math.max(0, responseDueNanos - fetchNanos) / SAMPLE_TIMEOUT_DIVISOR,
                        responseDueNanos,
                        permit,
                        () -> runStep(() -> {
                            permit.reserveBySample(sample.collectRows(), ids.length);
                            runOnMatchingWorker(this::fetchSnapshot);
                        }));
    }

    private void fetchSnapshot() {
        long startNanos = getNanoTime();
        RequiredGroups groups = context.view().getRequiredGroups();
        if (responseDueNanos - startNanos <= 0) {
            permit.markDropped();
            startFanOut(
                    FetchedRows.ofFailure(query.userId()),
                    FetchedRows.ofFailure(query.candidateIds()),
                    groups,
                    ResidentRows.NONE,
                    ResidentRows.NONE);
            return;
        }
        ResidentRows indexed =
                context.index().lookUpRows(query.candidateIds(), context.view().getAnnouncedSignatures(), startNanos);
        ResidencyPlan plan = new ResidencyPlan(
                getWorker(), context.view().getIndexBatches(), query, indexed, includesPaused, startNanos);
        plan.planFrames(targets, restartCount > 0);
        plannedLeafIds = plan.getLeafIdByPartition();
        ResidentRows held = plan.getHeldRows();
        boolean fetchesValues = plan.hasPlainFrame() || hasRestartedForValues || query.keepsValues();
        // A row whose fetch fails still serves the resident frames.
        boolean keepsFailedRows =
                (!plan.hasPlainFrame() || plan.hasResidentFrame() || !held.equals(indexed)) && !query.keepsValues();
        ResidentRows unfetched = fetchesValues ? ResidentRows.NONE : held;
        context.metrics().recordIndexHits(unfetched.getResidentCount());
        RowCache.RequestLookup lookup = context.rowCache()
                .lookUpRequest(
                        query.userId(),
                        fetchesValues ? query.candidateIds() : held.listOtherIds(),
                        groups,
                        query.keepsValues() ? GroupDemand.EVERY_GROUP : GroupDemand.REQUIRED_GROUPS,
                        startNanos);
        RowLookup user = lookup.user();
        RowLookup candidates = lookup.candidates();
        CompletableFuture<?> fetch = CompletableFuture.allOf(user.getCompletion(), candidates.getCompletion());
        // A slow store gets two thirds of the time, which leaves enough to score the cached candidates.
        long maxWaitNanos = (responseDueNanos - startNanos) * 2 / 3;
        recordStoreAnswer(lookup, fetch, startNanos);

        getWorker()
                .runWhenDone(
                        fetch,
                        maxWaitNanos,
                        responseDueNanos,
                        permit,
                        () -> runStep(() -> {
                            long elapsedNanos = getNanoTime() - startNanos;
                            context.metrics().recordStage(Stage.FETCH, elapsedNanos);
                            FetchedRows userRows = user.collectRows();
                            FetchedRows fetched = candidates.collectRows();
                            FetchedRows allRows = fetchesValues ? fetched : held.addOtherRows(fetched);
                            FetchedRows candidateRows = keepsFailedRows ? indexed.replaceFailedRows(allRows) : allRows;
                            ResidentRows resident =
                                    unfetched.equals(indexed) ? indexed : indexed.retainRevisions(candidateRows);
                            if (!userRows.failedIndexes().isEmpty()) {
                                fetchError = user.describeFailure();
                            } else if (!fetched.failedIndexes().isEmpty()) {
                                fetchError = candidates.describeFailure();
                            }
                            permit.reserveRows(userRows, candidateRows);
                            if (restartCount == 0) {
                                permit.acquireLink(permit.hasLargeRows(
                                        query, context.view().getCatalog()));
                            }
                            runOnMatchingWorker(
                                    () -> startFanOut(userRows, candidateRows, groups, resident, unfetched));
                        }));
    }

    private void recordStoreAnswer(RowCache.RequestLookup lookup, CompletableFuture<?> fetch, long startNanos) {
        QueueMonitor store = context.admission().getStoreQueue();
        int candidateCount = query.candidateIds().length;
        if (fetch.isDone()) {
            store.recordBypass(candidateCount);
            return;
        }
        var _ = fetch.thenRun(() -> {
            // An outage fails fetches after varying times, which would look like a growing queue.
            if (lookup.user().isAnswered() && lookup.candidates().isAnswered()) {
                long nowNanos = getNanoTime();
                store.recordAnswer(candidateCount, nowNanos - startNanos, /* queueNanos= */ 0, nowNanos);
            }
        });
    }

    /** Reassigns the request if its fetch has disproved the estimate of its row size. */
    private void runOnMatchingWorker(Runnable step) {
        boolean hasLargeRows = permit.hasLargeRows(query, context.view().getCatalog());
        if (hasLargeRows == assignment.hasLargeRows()) {
            step.run();
            return;
        }
        assignment.release();
        assignment = WorkerAssignment.assignWorker(workers, hasLargeRows);
        submitContinuation(step);
    }

    private void submitContinuation(Runnable step) {
        StepQueue steps = getWorker().steps();
        permit.setWaiting(true);
        getWorker().scheduler().execute(() -> steps.addContinuation(responseDueNanos, () -> runStep(step)));
    }

    private void startFanOut(
            FetchedRows user,
            FetchedRows candidates,
            RequiredGroups groups,
            ResidentRows resident,
            ResidentRows unfetched) {
        FeatureSnapshot snapshot = new FeatureSnapshot(
                user, candidates, query.features(), context.view().getColdStartRows());
        input = new FanOutInput(
                requestId,
                groups,
                fetchNanos,
                timeoutNanos,
                responseDueNanos,
                plannedLeafIds,
                resident,
                unfetched,
                includesPaused,
                routedPartitions);
        FanOut fanOut = new FanOut(context, getWorker(), input, targets, snapshot, this);
        if (restartCount == 0) {
            getWorker().batcher().addMember(fanOut, targets.size(), fetchNanos, responseDueNanos);
        } else {
            getWorker().batcher().startAlone(fanOut);
        }
    }

    @Override
    public boolean tryRestart(RestartReason reason) {
        if (restartCount == MAX_RESTART_COUNT
                || responseDueNanos - getNanoTime() < timeoutNanos / FanOutInput.RESTART_DIVISOR) {
            return false;
        }
        restartCount++;
        hasRestartedForValues |= reason == RestartReason.ALL_VALUES;
        if (reason != RestartReason.GROUPS) {
            context.metrics().recordValueRestart();
        }
        submitContinuation(this::fetchSnapshot);
        return true;
    }

    @Override
    public void onResult(ScoreResult scoreResult) {
        long latencyNanos = getNanoTime() - permit.getAdmissionNanos();
        permit.recordOutputs(scoreResult.results());
        context.admission()
                .recordOutcome(
                        fetchError != null,
                        Lists.transform(scoreResult.missingPartitions(), MissingPartition::partition));
        permit.finishScoring();
        context.metrics().recordResponse(scoreResult, latencyNanos, latencyNanos > timeoutNanos);
        result.complete(fetchError == null ? scoreResult : scoreResult.withFetchError(fetchError));
        if (targets.stream().anyMatch(PartitionTarget::needsShadow)) {
            ShadowRequest shadow = new ShadowRequest(
                    context,
                    getWorker(),
                    targets.stream().filter(PartitionTarget::needsShadow).toList());
            // A separate task, so that the response is written first.
            getWorker().scheduler().schedule(0, () -> shadow.start(requireNonNull(input), scoreResult, latencyNanos));
        }
    }

    @Override
    public void onError(RuntimeException error) {
        permit.markDropped();
        permit.finishScoring();
        result.completeExceptionally(error);
    }

    private void runStep(Runnable step) {
        permit.setWaiting(false);
        try {
            step.run();
        } catch (RuntimeException e) {
            onError(e);
        }
    }

    private Worker getWorker() {
        return assignment.worker();
    }

    private long getNanoTime() {
        return getWorker().scheduler().getNanoTime();
    }
}
