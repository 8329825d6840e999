package io.trimfan.bench.check;

import com.google.common.collect.ImmutableTable;
import com.google.common.collect.Table;
import com.google.common.collect.Tables;
import com.google.common.util.concurrent.Futures;
import com.google.protobuf.InvalidProtocolBufferException;
import io.trimfan.api.v1.ScoreResponse;
import io.trimfan.bench.driver.Exchange;
import io.trimfan.bench.generator.Dataset;
import io.trimfan.bench.generator.GeneratedFeature;
import io.trimfan.bench.generator.ModelGenerator;
import io.trimfan.bench.generator.RequestGenerator;
import io.trimfan.bench.history.History;
import io.trimfan.bench.history.Interval;
import io.trimfan.bench.history.Trial;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Checks every response of a trial. Thread-safe. */
public final class Checker {

    final Trial trial;
    final Dataset dataset;
    final RequestGenerator requests;
    final RowRevisionIndex rows;
    final VersionTimeline timeline;

    /** The periods in which rows may be as old as {@link Trial#PROPAGATION_LIMIT_SECONDS}. */
    final List<Interval> disturbances;

    final GeneratedRowBlock.Layout layout;

    @SuppressWarnings("ThreadLocalUsage") // The blocks belong to this layout, and to threads that end with the check.
    final ThreadLocal<GeneratedRowBlock> blocks;
    /** By model index and version. */
    final Table<Integer, String, ReferenceModel> models;

    public Checker(Trial trial) {
        this.trial = trial;
        History history = trial.history();
        dataset = new Dataset(trial.workload());
        requests = new RequestGenerator(trial.workload(), history.trialCount() - 1);
        rows = new RowRevisionIndex(trial.workload(), history.writes());
        timeline = new VersionTimeline(history.steps(), trial.faults());

        disturbances = Stream.concat(trial.faults().stream(), trial.listOverloadPhases().stream())
                .map(interval -> interval.extendBy(Trial.PROPAGATION_LIMIT_SECONDS))
                .toList();
        ModelGenerator generator = new ModelGenerator(dataset);
        List<GeneratedFeature> features = new ArrayList<>(dataset.getFeatures());
        history.versions().forEach(derivation -> features.addAll(generator.deriveVersion(derivation)));
        layout = new GeneratedRowBlock.Layout(features);
        blocks = ThreadLocal.withInitial(() -> new GeneratedRowBlock(layout));
        models = ImmutableTable.copyOf(
                Tables.transformValues(generator.copyVersions(), spec -> new ReferenceModel(spec, layout)));
    }

    /** Checks every batch that no other machine does, and returns the total of all. */
    public Tally checkQueue(CheckQueue queue) {
        runOnAllCores(() -> {
            for (CheckQueue.Batch batch = queue.takeLocalBatch(); batch != null; batch = queue.takeLocalBatch()) {
                queue.completeBatch(batch.index(), checkExchanges(batch.exchanges()));
            }
            return null;
        });
        return queue.getTotal();
    }

    static void runOnAllCores(Callable<?> task) {
        int threadCount = Runtime.getRuntime().availableProcessors();
        try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
            IntStream.range(0, threadCount)
                    .mapToObj(_ -> executor.submit(task))
                    .toList()
                    .forEach(Futures::getUnchecked);
        }
    }

    Tally checkExchanges(List<Exchange> exchanges) throws InvalidProtocolBufferException {
        Tally total = Tally.createEmpty();
        for (Exchange exchange : exchanges) {
            total.addAll(checkExchange(exchange));
        }
        return total;
    }

    Tally checkExchange(Exchange exchange) throws InvalidProtocolBufferException {
        return new ResponseCheck(
                        this,
                        exchange,
                        ScoreResponse.parseFrom(exchange.digest().strippedResponse()))
                .runChecks();
    }
}
