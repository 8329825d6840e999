package io.trimfan.bench.check;

import com.google.common.collect.ImmutableTable;
import com.google.common.collect.Table;
import com.google.common.collect.Tables;
import com.google.common.util.concurrent.Futures;
import com.google.protobuf.InvalidProtocolBufferException;
import io.trimfan.api.v1.ScoreResponse;
import io.trimfan.bench.driver.Exchange;
import io.trimfan.bench.driver.ExchangeLog;
import io.trimfan.bench.generator.Dataset;
import io.trimfan.bench.generator.GeneratedFeature;
import io.trimfan.bench.generator.ModelGenerator;
import io.trimfan.bench.generator.RequestGenerator;
import io.trimfan.bench.history.History;
import io.trimfan.bench.history.Interval;
import io.trimfan.bench.history.Trial;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;

/** Checks every response of a trial. Thread-safe. */
public final class Checker {
    private static final int QUEUED_EXCHANGES_PER_THREAD = 16;

    final Trial trial;
    final Dataset dataset;
    final RequestGenerator requests;
    final RowIndex rows;
    final VersionTimeline timeline;

    /** The periods in which rows may be as old as {@link Trial#PROPAGATION_LIMIT_SECONDS}. */
    final List<Interval> disturbances;

    final RowBlock.Layout layout;

    @SuppressWarnings("ThreadLocalUsage") // The blocks belong to this layout, and to threads that end with checkLog.
    final ThreadLocal<RowBlock> blocks;
    /** By model index and version. */
    final Table<Integer, String, ReferenceModel> models;

    public Checker(Trial trial) {
        this.trial = trial;
        History history = trial.history();
        dataset = new Dataset(trial.workload());
        requests = new RequestGenerator(trial.workload(), history.trialCount() - 1);
        rows = new RowIndex(trial.workload(), history.writes());
        timeline = new VersionTimeline(history.steps(), trial.faults());

        disturbances = Stream.concat(trial.faults().stream(), trial.listOverloadPhases().stream())
                .map(interval -> interval.extendBy(Trial.PROPAGATION_LIMIT_SECONDS))
                .toList();
        ModelGenerator generator = new ModelGenerator(dataset);
        List<GeneratedFeature> features = new ArrayList<>(dataset.getFeatures());
        history.versions().forEach(derivation -> features.addAll(generator.deriveVersion(derivation)));
        layout = new RowBlock.Layout(features);
        blocks = ThreadLocal.withInitial(() -> new RowBlock(layout));
        models = ImmutableTable.copyOf(
                Tables.transformValues(generator.copyVersions(), spec -> new ReferenceModel(spec, layout)));
    }

    /** Checks a driver's log on all cores. */
    public Tally checkLog(Path logFile) {
        int threadCount = Runtime.getRuntime().availableProcessors();
        Tally total = Tally.createEmpty();
        Queue<Future<Tally>> pending = new ArrayDeque<>();
        try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
            ExchangeLog.readExchanges(logFile, exchange -> {
                pending.add(executor.submit(() -> checkExchange(exchange)));
                if (pending.size() > threadCount * QUEUED_EXCHANGES_PER_THREAD) {
                    total.addAll(Futures.getUnchecked(pending.remove()));
                }
            });
            pending.forEach(tally -> total.addAll(Futures.getUnchecked(tally)));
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
