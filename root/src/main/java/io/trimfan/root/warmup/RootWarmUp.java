package io.trimfan.root.warmup;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.util.concurrent.Uninterruptibles;
import io.trimfan.core.change.EntityKey;
import io.trimfan.core.row.Row;
import io.trimfan.node.CongestionControl;
import io.trimfan.node.Credentials;
import io.trimfan.node.Metrics;
import io.trimfan.node.WarmUpRunner;
import io.trimfan.root.api.ApiWarmUp;
import io.trimfan.root.engine.EngineSettings;
import io.trimfan.root.engine.ScoringEngine;
import io.trimfan.root.engine.WorkerRuntime;
import io.trimfan.root.fetch.IndexUpdater;
import io.trimfan.root.fetch.RowSource;
import io.trimfan.root.scoring.Permit;
import io.trimfan.root.scoring.ScoreQuery;
import io.trimfan.root.scoring.ScoringService;
import io.trimfan.store.FeatureStore;
import io.trimfan.store.RowRead;
import io.trimfan.store.backend.FetchPart;
import io.trimfan.store.backend.StoreFutures;
import io.trimfan.transport.Scheduler;
import io.trimfan.transport.netty.EventLoops;
import io.trimfan.transport.netty.NettyConnector;
import io.trimfan.transport.netty.SenderPool;
import io.trimfan.transport.netty.ZeroCopyConnector;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs requests through a private engine, whose leaves and rows are synthetic, and then through a private API server.
 * See journal/process-start-up.md. */
public final class RootWarmUp {
    static final String NAME = "warm-up";

    private static final int QUERY_COUNT = 32;
    /** Smaller than the rows that the queries name, so that misses and evictions are compiled too. */
    private static final long CACHE_BYTES = 4 << 20;

    /** A root that starts must not load the store, or wait for it on every call. */
    private static final int FETCHES_PER_STORE_READ = 8;

    /** Takes the code that runs per row or per partition past C2's threshold, which is 2,000 calls on a root. */
    private static final int ENGINE_CALL_COUNT = 500;

    private static final int ENGINE_CALLER_COUNT = 2;

    /** Completes the first cycle of {@link WarmUpCluster} before C2 compiles the code that runs per partition. */
    private static final int CALLS_PER_ROLLOUT_STEP = 8;

    /** Takes each protocol's code that runs once per request past C1's threshold of 200 calls. C2 compiles it under real traffic. */
    private static final int API_CALL_COUNT = 800;

    private static final int CALLS_BEFORE_FAULTS = 48;

    /** A partition's second replica may meet a fault only once the first has been avoided. */
    private static final int CALLS_PER_FAULT = 3;

    /** Too short for any call, so that the API also encodes late and partial responses. */
    private static final Duration UNATTAINABLE_TIMEOUT = Duration.ofMillis(1);

    private static final Duration MAX_CPU_TIME = Duration.ofSeconds(45);

    /** The launcher waits 3 minutes for a node, and the Kubernetes startup probe 5. */
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    private RootWarmUp() {}

    /** Also reads from {@code realStore}, to compile its client, and discards the rows. It sends no query to {@code realService}. */
    public static void warmUp(
            EngineSettings settings, ScoringService realService, FeatureStore realStore, SenderPool senders) {
        CompletableFuture<Void> classLoading = CompletableFuture.runAsync(
                () -> ApiWarmUp.loadServerClasses(realService, realStore),
                Thread.ofPlatform().name("class-loading")::start);
        WarmUpData data = new WarmUpData();
        AtomicReference<WarmUpFault> fault = new AtomicReference<>(WarmUpFault.NONE);
        try (WarmUpRunner runner = WarmUpRunner.start("the request path", MAX_CPU_TIME, TIMEOUT);
                EventLoops eventLoops = new EventLoops(NAME, 2)) {
            List<WorkerRuntime> runtimes = eventLoops.getSchedulers().stream()
                    .map(scheduler -> new WorkerRuntime(
                            scheduler,
                            ZeroCopyConnector.wrapIfSupported(
                                    new NettyConnector(scheduler, null, CongestionControl.SYSTEM), senders)))
                    .toList();
            RowSource store = createRowSource(RowSource.of(realStore), data, fault::get);
            ScoringEngine engine = new ScoringEngine(
                    new EngineSettings(
                            NAME,
                            /* zone= */ null,
                            Credentials.NONE,
                            CACHE_BYTES,
                            settings.trimming(),
                            settings.usesIndex(),
                            settings.maxBatchWait(),
                            0),
                    runtimes,
                    store,
                    () -> true,
                    Metrics.createRegistry());
            if (settings.usesIndex()) {
                Scheduler scheduler = runtimes.getLast().scheduler();
                scheduler.execute(
                        () -> data.fillIndex(new IndexUpdater(engine.getIndex(), engine.getIndexBatches(), scheduler)));
            }
            WarmUpCluster cluster = WarmUpCluster.start(eventLoops, data, fault::get);
            engine.updateClusterState(cluster.getState());
            while (!engine.isReady()
                    || (settings.usesIndex() && !engine.getIndex().isLoaded())) {
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10));
            }
            List<ScoreQuery> queries =
                    Stream.generate(data::generateQuery).limit(QUERY_COUNT).toList();
            IntPredicate call = index -> {
                if (index % CALLS_PER_ROLLOUT_STEP == 0) {
                    engine.updateClusterState(cluster.advanceRollout());
                }
                return scoreQuery(engine, queries.get(index % QUERY_COUNT));
            };
            runner.repeatCall(CALLS_BEFORE_FAULTS, ENGINE_CALLER_COUNT, call);
            for (WarmUpFault each : WarmUpFault.values()) {
                fault.set(each);
                runner.repeatCall(CALLS_PER_FAULT, 1, _ -> {
                    var _ = scoreQuery(engine, data.generateQuery(WarmUpCluster.FAULT_TIMEOUT));
                    return true;
                });
            }
            fault.set(WarmUpFault.NONE);
            runner.repeatCall(ENGINE_CALL_COUNT - CALLS_BEFORE_FAULTS, ENGINE_CALLER_COUNT, call);
            classLoading.join();
            List<ScoreQuery> apiQueries = new ArrayList<>(queries);
            apiQueries.add(data.generateQuery(UNATTAINABLE_TIMEOUT));
            ApiWarmUp.warmUp(engine, apiQueries, API_CALL_COUNT, runner);
        }
    }

    private static RowSource createRowSource(RowSource realStore, WarmUpData data, Supplier<WarmUpFault> currentFault) {
        Executor slowExecutor = CompletableFuture.delayedExecutor(WarmUpCluster.FAULT_TIMEOUT.toMillis(), MILLISECONDS);
        return RowSource.ofScopes((scope, ids) -> {
            List<FetchPart<List<RowRead>>> parts = ThreadLocalRandom.current().nextInt(FETCHES_PER_STORE_READ) == 0
                    ? realStore.startFetch(EntityKey.listKeys(scope, ids))
                    : List.of();
            return StoreFutures.combineAll(parts.stream().map(FetchPart::result))
                    .<@Nullable Row[]>handleAsync(
                            (_, _) -> data.findRows(scope, ids),
                            currentFault.get() == WarmUpFault.SLOW_STORE ? slowExecutor : ForkJoinPool.commonPool());
        });
    }

    /** Returns false if the engine refuses {@code query}, which is normal while it is cold. */
    private static boolean scoreQuery(ScoringEngine engine, ScoreQuery query) {
        Permit permit = engine.tryAdmit();
        if (permit == null) {
            return false;
        }
        return engine.score(query, permit)
                .handle((_, failure) -> {
                    permit.release();
                    return failure == null;
                })
                .join();
    }
}
