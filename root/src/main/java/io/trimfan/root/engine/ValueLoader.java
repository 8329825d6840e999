package io.trimfan.root.engine;

import io.trimfan.core.feature.Scope;
import io.trimfan.core.snapshot.FeatureSnapshot;
import io.trimfan.core.snapshot.FetchedRows;
import io.trimfan.root.fetch.RowCache;
import io.trimfan.root.fetch.RowLookup;
import io.trimfan.root.fetch.ValueDemand;
import io.trimfan.root.metrics.LoadOutcome;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;

/**
 * Fetches the values of rows that a snapshot has only as revisions, when a leaf turns out to need them. The attempts that ask
 * at about the same time share one fetch.
 */
final class ValueLoader {
    private final RowCache rowCache;
    private final Worker worker;
    private final FanOutInput input;
    private final PayloadFactory payloads;
    private final BitSet requestedCandidates = new BitSet(0);
    private final List<Consumer<LoadOutcome>> callbacks = new ArrayList<>(0);
    private final Consumer<Runnable> stepRunner;

    /** {@code stepRunner} runs each asynchronous step, unless the fan-out has ended. */
    ValueLoader(
            RowCache rowCache,
            Worker worker,
            FanOutInput input,
            PayloadFactory payloads,
            Consumer<Runnable> stepRunner) {
        this.rowCache = rowCache;
        this.worker = worker;
        this.input = input;
        this.payloads = payloads;
        this.stepRunner = stepRunner;
    }

    void loadValues(BitSet candidates, Consumer<LoadOutcome> callback) {
        if (callbacks.isEmpty()) {
            worker.scheduler().execute(() -> stepRunner.accept(this::startFetch));
        }
        requestedCandidates.or(candidates);
        callbacks.add(callback);
    }

    private void startFetch() {
        int[] indexes = requestedCandidates.stream().toArray();
        List<Consumer<LoadOutcome>> waiting = List.copyOf(callbacks);
        requestedCandidates.clear();
        callbacks.clear();
        long[] candidateIds = payloads.getSnapshot().candidates().ids();
        long[] ids =
                Arrays.stream(indexes).mapToLong(index -> candidateIds[index]).toArray();
        long nowNanos = worker.scheduler().getNanoTime();
        RowLookup lookup = rowCache.lookUpRows(Scope.CANDIDATE, ids, input.groups(), ValueDemand.ALWAYS, nowNanos);
        // Half of the time is left for starting again with a new snapshot, and more if that alone would not allow it.
        long remainingNanos = input.responseDueNanos() - nowNanos;
        long spareNanos = remainingNanos - input.timeoutNanos() / FanOutInput.RESTART_DIVISOR;
        worker.runWhenDone(
                lookup.getCompletion(),
                spareNanos > 0 ? Math.min(remainingNanos / 2, spareNanos * 3 / 4) : remainingNanos / 2,
                input.responseDueNanos(),
                () -> stepRunner.accept(() -> finishFetch(indexes, lookup.collectRows(), waiting)));
    }

    private void finishFetch(int[] indexes, FetchedRows loaded, List<Consumer<LoadOutcome>> waiting) {
        FeatureSnapshot snapshot = payloads.getSnapshot();
        FetchedRows merged = snapshot.candidates().mergeValues(indexes, loaded);
        if (merged != null) {
            payloads.replaceSnapshot(
                    new FeatureSnapshot(snapshot.user(), merged, snapshot.inline(), snapshot.coldStart()));
        }
        LoadOutcome outcome = merged != null
                ? LoadOutcome.LOADED
                : loaded.failedIndexes().isEmpty() ? LoadOutcome.CHANGED : LoadOutcome.FAILED;
        waiting.forEach(callback -> callback.accept(outcome));
    }
}
