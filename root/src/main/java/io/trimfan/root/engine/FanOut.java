package io.trimfan.root.engine;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.primitives.ImmutableLongArray;
import io.trimfan.balance.HedgePolicy;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.snapshot.FeatureSnapshot;
import io.trimfan.root.metrics.AttemptKind;
import io.trimfan.root.metrics.Stage;
import io.trimfan.root.replica.LeafConnection;
import io.trimfan.root.replica.ReplicaSet;
import io.trimfan.root.scoring.MissingPartition;
import io.trimfan.root.scoring.PartitionResult;
import io.trimfan.root.scoring.ScoreResult;
import io.trimfan.root.scoring.Timeline;
import io.trimfan.transport.Scheduler;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Sends one snapshot to every target partition, and collects the answers until all are in or the response is due. */
final class FanOut implements FanOutBatcher.Member, PartitionCall.Listener {

    private static final long MIN_CHECK_INTERVAL_NANOS = MILLISECONDS.toNanos(4);

    /** With fewer partitions, slow replicas could account for three quarters of the calls. */
    private static final int MIN_COMPARABLE_CALL_COUNT = 8;

    private static final int MAX_UNSCORED_COUNT_WITHOUT_USER = 4_096;

    interface Listener {
        /** Asks for a new fan-out with a newer snapshot. If this returns true, there are no further calls. */
        boolean tryRestart(RestartReason reason);

        void onResult(ScoreResult result);

        void onError(RuntimeException error);
    }

    private record Send(PartitionCall call, LeafConnection connection) {
        void startAttempt() {
            call.startAttempt(connection, AttemptKind.FIRST);
        }
    }

    private final EngineContext context;
    private final Worker worker;
    private final FanOutInput input;
    private final Listener listener;
    private final PayloadFactory payloads;
    private final CallContext callContext;
    private final List<PartitionTarget> targets;
    private final List<PartitionCall> calls;
    private final long readyNanos;

    /** Grouped by signature, so that each payload is built once, and leaves before the next one is built. */
    private final Map<Signature, List<Send>> sendsBySignature = new LinkedHashMap<>();

    private Scheduler.@Nullable ScheduledTask timer;
    private int pendingCount;

    private long startNanos;
    private long quartileLatencyNanos;

    private long lastSendNanos;
    private long sendNanos;

    private boolean finished;

    FanOut(
            EngineContext context,
            Worker worker,
            FanOutInput input,
            List<PartitionTarget> targets,
            FeatureSnapshot snapshot,
            Listener listener) {
        this.context = context;
        this.worker = worker;
        this.input = input;
        this.targets = targets;
        this.listener = listener;
        calls = new ArrayList<>(targets.size());
        readyNanos = worker.scheduler().getNanoTime();
        payloads = new PayloadFactory(worker, snapshot, input.resident());
        callContext = new CallContext(
                context,
                worker.scheduler(),
                input,
                new HeldRows(context.view().getIndexBatches(), input.resident()),
                payloads,
                new FrameSender(context.metrics(), worker.scheduler(), input));
    }

    @Override
    public void planSends(long batchSeed) {
        startNanos = getNanoTime();
        lastSendNanos = startNanos;
        pendingCount = targets.size();
        context.metrics().recordStage(Stage.BATCH, startNanos - readyNanos);
        for (PartitionTarget target : targets) {
            ReplicaSet replicas = worker.connections().getReplicaSet(target.partition());
            calls.add(new PartitionCall(callContext, target, replicas, batchSeed, this));
        }
        runStep(this::selectConnections);
    }

    @Override
    public void sendFrames() {
        runStep(this::sendFirstAttempts);
    }

    @Override
    public void awaitAnswers(long sentNanos) {
        if (!finished) {
            lastSendNanos = sentNanos;
            context.metrics().recordStage(Stage.LAST_SEND, sentNanos - startNanos);
            scheduleCheck(sentNanos + HedgePolicy.MIN_DELAY_NANOS);
        }
    }

    private void selectConnections() {
        if (input.responseDueNanos() - startNanos <= 0) {
            finish();
            return;
        }
        for (PartitionCall call : calls) {
            LeafConnection connection = call.selectConnection(MissingPartition.Reason.UNAVAILABLE, startNanos);
            if (connection == null) {
                continue;
            }
            Signature signature = call.selectSignature(connection);
            if (exceedsUnscoredLimit(signature)) {
                call.failIfIdle(MissingPartition.Reason.FETCH_FAILED);
            } else {
                sendsBySignature
                        .computeIfAbsent(signature, _ -> new ArrayList<>())
                        .add(new Send(call, connection));
            }
        }
    }

    /**
     * Listing every candidate of every partition makes a response five times its usual size. If a busy link has delayed the fetch,
     * such responses would keep it busy. See journal/separate-machines.md.
     */
    private boolean exceedsUnscoredLimit(Signature signature) {
        FeatureSnapshot snapshot = payloads.getSnapshot();
        return !snapshot.user().failedIndexes().isEmpty()
                && (long) snapshot.getCandidateCount() * calls.size() > MAX_UNSCORED_COUNT_WITHOUT_USER
                && !payloads.hasRows(signature);
    }

    private void sendFirstAttempts() {
        long beginNanos = getNanoTime();
        try {
            worker.connector()
                    .sendConcurrently(
                            () -> sendsBySignature.values().forEach(sends -> sends.forEach(Send::startAttempt)));
        } finally {
            // Hedges are rare, so they build their payload again.
            payloads.releaseLatestPayload();
        }
        if (!finished) {
            sendNanos = getNanoTime() - beginNanos;
            worker.load().recordSends(sendNanos, getMeanFrameBytes());
        }
    }

    private long getMeanFrameBytes() {
        return callContext.frames().getSentBytes() / Math.max(1, calls.size());
    }

    /** A signature that was unknown at the fetch may read a group that the snapshot's cached rows lack, or have stale values of. */
    @Override
    public boolean prepareSend(Signature signature) {
        if (input.responseDueNanos() - getNanoTime() <= 0) {
            finish();
        }
        boolean isCovered = input.groups().coversSignature(signature)
                && (input.hasFetchedValues() || input.resident().coversSignature(signature));
        if (!isCovered
                || context.view().getRequiredGroups().extendedNanos()
                        != input.groups().extendedNanos()) {
            requestRestart(RestartReason.GROUPS);
        }
        return !finished && isCovered;
    }

    @Override
    public void requestRestart(RestartReason reason) {
        if (!finished && listener.tryRestart(reason)) {
            stop();
        }
    }

    @Override
    public void onCallCompleted() {
        if (!hasQuartileAnswered()) {
            quartileLatencyNanos = getNanoTime() - startNanos;
        }
        if (--pendingCount == 0) {
            finish();
        }
    }

    private void runStep(Runnable step) {
        try {
            if (!finished) {
                step.run();
            }
        } catch (RuntimeException e) {
            stop();
            listener.onError(e);
        }
    }

    private long getNanoTime() {
        return worker.scheduler().getNanoTime();
    }

    private void scheduleCheck(long dueNanos) {
        long checkNanos = dueNanos - input.responseDueNanos() < 0 ? dueNanos : input.responseDueNanos();
        timer = worker.scheduler().schedule(checkNanos - getNanoTime(), () -> runStep(() -> checkProgress(checkNanos)));
    }

    // Lateness is judged as of the scheduled time, since only the answers that had arrived by then are sure to be read.
    private void checkProgress(long checkNanos) {
        if (input.responseDueNanos() - getNanoTime() <= 0) {
            finish();
            return;
        }
        scheduleCheck(getNanoTime() + Math.max(MIN_CHECK_INTERVAL_NANOS, (checkNanos - lastSendNanos) / 8));
        boolean hasCapacity = context.admission().allowsHedges();
        boolean isDelayShared = isDelayShared(checkNanos);
        // Without overload, silence in most partitions means that their leaves share a failed machine.
        if (isDelayShared && !hasCapacity) {
            return;
        }

        long timeoutNanos = input.responseDueNanos() - startNanos;
        // The checks of a batch are due together, so its hedges share their writes.
        worker.connector()
                .deferWritesPastDueTasks(() ->
                        calls.forEach(call -> call.repeatIfLate(checkNanos, timeoutNanos, hasCapacity, isDelayShared)));
    }

    /**
     * Whether the pending partitions are about as slow as the others. The cause is then this root or its link, and hedges
     * would keep that link congested; see journal/separate-machines.md.
     */
    private boolean isDelayShared(long nowNanos) {
        return calls.size() >= MIN_COMPARABLE_CALL_COUNT
                && (!hasQuartileAnswered() || nowNanos - startNanos < 2 * quartileLatencyNanos);
    }

    private boolean hasQuartileAnswered() {
        return 4 * (calls.size() - pendingCount) >= calls.size();
    }

    private void finish() {
        if (finished) {
            return;
        }
        stop();
        List<PartitionResult> results = new ArrayList<>(calls.size());
        ImmutableLongArray.Builder answerNanos = ImmutableLongArray.builder(calls.size());
        List<MissingPartition> missingPartitions = new ArrayList<>();
        BatchPolicy batchPolicy = worker.batcher().getPolicy();
        long scoringNanos = 0;
        for (PartitionCall call : calls) {
            call.recordOutcome();
            PartitionResult result = call.getResult();
            if (result != null) {
                scoringNanos =
                        Math.max(scoringNanos, batchPolicy.recordScoring(result.partition(), call.getScoringNanos()));
                results.add(result);
                answerNanos.add(call.getAnswerNanos());
            } else {
                missingPartitions.add(call.toMissingPartition());
            }
        }
        long endNanos = getNanoTime();
        if (callContext.frames().getSentBytes() > 0) {
            batchPolicy.recordCost(getMeanFrameBytes(), sendNanos, scoringNanos, endNanos - lastSendNanos);
            context.metrics().recordStage(Stage.GATHER, endNanos - lastSendNanos);
        }
        Timeline timeline = new Timeline(input.fetchNanos(), readyNanos, lastSendNanos, endNanos, answerNanos.build());
        ScoreResult result = new ScoreResult(
                HexFormat.of().toHexDigits(input.requestId()),
                results,
                missingPartitions,
                payloads.getSnapshot(),
                timeline);
        listener.onResult(result);
    }

    private void stop() {
        finished = true;
        calls.forEach(PartitionCall::abandonAttempts);
        payloads.releasePayloads();
        callContext.frames().recordTotals(startNanos, payloads.getSnapshot());
        if (timer != null) {
            timer.cancel();
        }
    }
}
