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
    /** {@code unavailableCandidates} is empty exactly if the outcome is {@code LOADED}. */
    interface Callback {
        void onLoad(LoadOutcome outcome, BitSet unavailableCandidates);
    }

    private record Load(BitSet candidates, Callback callback) {}

    private final RowCache rowCache;
    private final Worker worker;
    private final FanOutInput input;
    private final PayloadFactory payloads;
    private final BitSet requestedCandidates = new BitSet(0);
    private final List<Load> loads = new ArrayList<>(0);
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

    /** Returns a loader for another snapshot of the same fan-out. */
    ValueLoader withPayloads(PayloadFactory otherPayloads) {
        return new ValueLoader(rowCache, worker, input, otherPayloads, stepRunner);
    }

    void loadValues(BitSet candidates, Callback callback) {
        if (loads.isEmpty()) {
            worker.scheduler().execute(() -> stepRunner.accept(this::startFetch));
        }
        requestedCandidates.or(candidates);
        loads.add(new Load(candidates, callback));
    }

    private void startFetch() {
        int[] indexes = requestedCandidates.stream().toArray();
        List<Load> waiting = List.copyOf(loads);
        requestedCandidates.clear();
        loads.clear();
        long[] candidateIds = payloads.getSnapshot().candidates().ids();
        long[] ids =
                Arrays.stream(indexes).mapToLong(index -> candidateIds[index]).toArray();
        long nowNanos = worker.scheduler().getNanoTime();
        RowLookup lookup = rowCache.lookUpRows(Scope.CANDIDATE, ids, input.groups(), ValueDemand.ALWAYS, nowNanos);
        // The rest of the time is for scoring the other candidates, as after the first fetch.
        long remainingNanos = input.responseDueNanos() - nowNanos;
        long spareNanos = remainingNanos - input.timeoutNanos() / FanOutInput.RESTART_DIVISOR;
        worker.runWhenDone(
                lookup.getCompletion(),
                Math.max(remainingNanos / 3, spareNanos * 7 / 8),
                input.responseDueNanos(),
                () -> stepRunner.accept(() -> finishFetch(indexes, lookup.collectRows(), waiting)));
    }

    private void finishFetch(int[] indexes, FetchedRows loaded, List<Load> waiting) {
        FeatureSnapshot snapshot = payloads.getSnapshot();
        FetchedRows merged = snapshot.candidates().mergeValues(indexes, loaded);
        payloads.replaceSnapshot(new FeatureSnapshot(snapshot.user(), merged, snapshot.inline(), snapshot.coldStart()));
        LoadOutcome failure = loaded.failedIndexes().isEmpty() ? LoadOutcome.CHANGED : LoadOutcome.FAILED;
        for (Load load : waiting) {
            BitSet unavailable = merged.findRowsWithoutValues();
            unavailable.and(load.candidates);
            load.callback.onLoad(unavailable.isEmpty() ? LoadOutcome.LOADED : failure, unavailable);
        }
    }
}
