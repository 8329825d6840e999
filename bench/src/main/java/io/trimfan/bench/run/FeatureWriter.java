package io.trimfan.bench.run;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import com.google.common.util.concurrent.Futures;
import io.trimfan.bench.driver.DrivePlan;
import io.trimfan.bench.generator.CreationSchedule;
import io.trimfan.bench.generator.Dataset;
import io.trimfan.bench.generator.GeneratedFeature;
import io.trimfan.bench.generator.ModelGenerator;
import io.trimfan.bench.generator.RequestGenerator;
import io.trimfan.bench.generator.RowPacker;
import io.trimfan.bench.generator.Seeds;
import io.trimfan.bench.history.BenchClock;
import io.trimfan.bench.history.RowWrite;
import io.trimfan.bench.history.TrialClock;
import io.trimfan.bench.workload.Event;
import io.trimfan.bench.workload.Traffic;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.row.PackedGroup;
import io.trimfan.store.BulkWriter;
import io.trimfan.store.EntityEvent;
import io.trimfan.store.EntityWrite;
import io.trimfan.store.FeatureStore;
import io.trimfan.store.PendingWrite;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Makes all of a benchmark's writes to the feature store, and records them for the checker. Thread-safe. */
final class FeatureWriter {
    private static final int LOAD_BATCH_SIZE = 500;
    private static final double TICK_SECONDS = 0.01;
    // Each batch costs an fsync, which at a low update rate would be most of the cost.
    private static final int UPDATE_BATCH_SIZE = 40;
    private static final double MAX_UPDATE_TICK_SECONDS = 0.25;
    private static final double RETRY_SECONDS = 0.2;
    private static final int ACKNOWLEDGEMENT_TIMEOUT_SECONDS = 120;
    // A backfill shares the store with serving, so it is paced, as a production pipeline would be.
    private static final double BACKFILL_SECONDS = 5;
    private static final int MIN_BACKFILL_BATCH_SIZE = 20;
    private static final int MAX_BACKFILL_BATCH_SIZE = 400;
    // Like a bulk load, a backfill event slows down if the store does.
    private static final int MAX_PENDING_BATCH_COUNT = 200;

    private final Dataset dataset;
    private final FeatureStore store;

    // Guarded by this. The store applies writes in call order, so this order is each row's true history.
    private final List<CompletableFuture<RowWrite>> writes = new ArrayList<>();
    private final int[] generationByCandidate;

    FeatureWriter(Dataset dataset, FeatureStore store, List<RowWrite> earlierWrites) {
        this.dataset = dataset;
        this.store = store;
        generationByCandidate = new int[dataset.getWorkload().candidateCount()];
        for (RowWrite write : earlierWrites) {
            writes.add(CompletableFuture.completedFuture(write));
            for (int index = 0;
                    write.scope() == Scope.CANDIDATE && write.expiry() == null && index < write.ids().length;
                    index++) {
                generationByCandidate[write.ids()[index]] = write.generations()[index];
            }
        }
    }

    /** Writes generation 0 of the entities {@code [0, entityCount)}, on all cores. */
    void loadRows(Scope scope, int entityCount) {
        List<GeneratedFeature> features = dataset.getFeatures(scope);
        if (features.isEmpty()) {
            return;
        }
        BulkWriter bulkWriter = new BulkWriter(store, scope);
        int threadCount =
                Math.min(Runtime.getRuntime().availableProcessors(), Math.ceilDiv(entityCount, LOAD_BATCH_SIZE));
        IntConsumer loader = thread -> {
            RowPacker packer = new RowPacker(features);
            for (int firstId = thread * LOAD_BATCH_SIZE;
                    firstId < entityCount;
                    firstId += threadCount * LOAD_BATCH_SIZE) {
                int[] ids = IntStream.range(firstId, Math.min(firstId + LOAD_BATCH_SIZE, entityCount))
                        .toArray();
                List<EntityWrite> rows = Arrays.stream(ids)
                        .mapToObj(id -> new EntityWrite(id, List.of(packer.packRow(dataset.getRowSeed(scope, id, 0)))))
                        .toList();
                recordWrite(bulkWriter
                        .writeRows(rows)
                        .thenApply(revisions -> new RowWrite(
                                scope, ids, new int[ids.length], revisions[0], null, BenchClock.getSeconds(), null)));
            }
        };
        // These threads block on the store, whose client needs the common pool to open a connection.
        try (ExecutorService threads = Executors.newFixedThreadPool(threadCount)) {
            IntStream.range(0, threadCount)
                    .mapToObj(thread -> threads.submit(() -> loader.accept(thread)))
                    .toList()
                    .forEach(Futures::getUnchecked);
        }
        bulkWriter.awaitCompletion();
    }

    /** Rewrites candidates, drawn by popularity, throughout the traffic of {@code plan}. */
    void runUpdates(DrivePlan plan, RequestGenerator generator, TrialClock clock) {
        Traffic traffic = plan.workload().traffic();
        List<GeneratedFeature> features = dataset.getFeatures(Scope.CANDIDATE);
        if (features.isEmpty()) {
            return;
        }
        RowPacker packer = new RowPacker(features);
        RandomGenerator random = Seeds.createRandom(plan.workload().seed(), "updates", plan.trialIndex());
        double tickSeconds = computeTickSeconds(traffic.featureUpdatesPerSecond());
        double dueCount = 0;
        for (double second = -traffic.warmupSeconds(); second < traffic.getDurationSeconds(); second += tickSeconds) {
            dueCount += traffic.featureUpdatesPerSecond() * tickSeconds;
            int epoch = generator.getPopularityEpoch(second);
            int[] ids = IntStream.generate(() -> (int) generator.drawCandidates(1, epoch, random)[0])
                    .limit((long) dueCount)
                    .toArray();
            dueCount -= ids.length;
            if (ids.length > 0) {
                if (!clock.waitForSecond(second)) {
                    return;
                }
                updateRows(ids, packer);
            }
        }
    }

    /** Creates each new candidate just after requests have begun to name it, and does not repeat a write that fails. */
    void runCreations(CreationSchedule schedule, Traffic traffic, TrialClock clock) {
        List<GeneratedFeature> features = dataset.getFeatures(Scope.CANDIDATE);
        if (features.isEmpty()) {
            return;
        }
        RowPacker packer = new RowPacker(features);
        int ttlSeconds = schedule.getCandidates().ttlSeconds();
        Map<String, Long> ttlByGroup = Map.of(Feature.DEFAULT_GROUP, (long) ttlSeconds);
        double tickSeconds = computeTickSeconds(schedule.getCandidates().perSecond());
        int nextId = schedule.getNextId(-traffic.warmupSeconds());
        for (double second = -traffic.warmupSeconds(); clock.waitForSecond(second); second += tickSeconds) {
            int[] ids = IntStream.range(nextId, schedule.getNextId(second)).toArray();
            if (ids.length > 0) {
                List<EntityWrite> rows = Arrays.stream(ids)
                        .mapToObj(id -> new EntityWrite(
                                id, List.of(packCandidate(packer, id, 0)), EntityEvent.NO_EVENT_TIME, ttlByGroup))
                        .toList();
                RowWrite.Expiry expiry = new RowWrite.Expiry(BenchClock.getSeconds(), ttlSeconds);
                recordWrite(submitRows(rows, ids, new int[ids.length], null, expiry));
                nextId += ids.length;
            }
        }
    }

    private static double computeTickSeconds(double rowsPerSecond) {
        return Math.clamp(UPDATE_BATCH_SIZE / rowsPerSecond, TICK_SECONDS, MAX_UPDATE_TICK_SECONDS);
    }

    /** Submits the writes of {@code event} on schedule, and does not repeat those that fail. */
    void runEvent(Event.Writes event, RequestGenerator generator, TrialClock clock) {
        RowPacker defaultPacker = new RowPacker(dataset.getFeatures(Scope.CANDIDATE));
        switch (event) {
            case Event.Backfill backfill -> runBackfill(backfill, defaultPacker, clock);
            case Event.HotRow(double atSeconds, double updatesPerSecond, double durationSeconds) -> {
                int[] ids = {generator.getMostPopularCandidate(generator.getPopularityEpoch(atSeconds))};
                for (double offset = 0;
                        offset < durationSeconds && clock.waitForSecond(atSeconds + offset);
                        offset += 1 / updatesPerSecond) {
                    updateRows(ids, defaultPacker);
                }
            }
        }
    }

    private void runBackfill(Event.Backfill backfill, RowPacker defaultPacker, TrialClock clock) {
        Consumer<int[]> batchWriter = ids -> updateRows(ids, defaultPacker);
        if (backfill.newFeatureCount() > 0) {
            // The group of an earlier trial would get the values that it already has.
            String group = "backfill-" + getWriteCount();
            RowPacker packer = new RowPacker(
                    GeneratedFeature.sortCanonically(ModelGenerator.createFeatures(group, backfill.newFeatureCount())));
            batchWriter = ids -> {
                var _ = backfillRows(ids, group, packer, () -> defaultPacker);
            };
        }
        int batchSize = (int) Math.ceil(backfill.rowsPerSecond() * TICK_SECONDS);
        int count = generationByCandidate.length;
        for (int firstId = 0;
                firstId < count && clock.waitForSecond(backfill.atSeconds() + firstId / backfill.rowsPerSecond());
                firstId += batchSize) {
            batchWriter.accept(IntStream.range(firstId, Math.min(firstId + batchSize, count))
                    .toArray());
            findEarlierWrite(MAX_PENDING_BATCH_COUNT).ifPresent(CompletableFuture::join);
        }
    }

    private synchronized int getWriteCount() {
        return writes.size();
    }

    private synchronized Optional<CompletableFuture<RowWrite>> findEarlierWrite(int distance) {
        return writes.size() < distance ? Optional.empty() : Optional.of(writes.get(writes.size() - distance));
    }

    /** Adds a new group to every candidate. Repeats failed batches for as long as {@code mayRetry} is true. */
    void backfillGroup(List<GeneratedFeature> features, BooleanSupplier mayRetry) {
        int batchSize = Math.clamp(
                (long) (generationByCandidate.length * TICK_SECONDS / BACKFILL_SECONDS),
                MIN_BACKFILL_BATCH_SIZE,
                MAX_BACKFILL_BATCH_SIZE);
        RowPacker packer = new RowPacker(features);
        Supplier<RowPacker> defaultPacker =
                Suppliers.memoize(() -> new RowPacker(dataset.getFeatures(Scope.CANDIDATE)));
        String group = features.getFirst().getDefinition().group();
        int[] pendingIds = IntStream.range(0, generationByCandidate.length).toArray();
        while (pendingIds.length > 0) {
            List<CompletableFuture<RowWrite>> batches = new ArrayList<>();
            for (List<Integer> ids : Lists.partition(Ints.asList(pendingIds), batchSize)) {
                double nextTick = BenchClock.getSeconds() + TICK_SECONDS;
                batches.add(backfillRows(Ints.toArray(ids), group, packer, defaultPacker));
                BenchClock.sleepUntil(nextTick);
            }
            pendingIds = batches.stream()
                    .map(CompletableFuture::join)
                    .filter(write -> Double.isInfinite(write.appliedAt()))
                    .flatMapToInt(write -> Arrays.stream(write.ids()))
                    .toArray();
            if (pendingIds.length > 0 && !mayRetry.getAsBoolean()) {
                throw new TrimfanException(
                        TrimfanException.Code.UNAVAILABLE,
                        "%d rows of group '%s' were not written",
                        pendingIds.length,
                        group);
            }
            BenchClock.sleepFor(RETRY_SECONDS);
        }
    }

    /** Waits for the outcome of every write so far, and returns them in the order of submission. */
    synchronized List<RowWrite> awaitWrites() {
        return writes.stream().map(CompletableFuture::join).toList();
    }

    private synchronized void updateRows(int[] ids, RowPacker packer) {
        int[] generations = new int[ids.length];
        List<EntityWrite> rows = new ArrayList<>();
        for (int index = 0; index < ids.length; index++) {
            generations[index] = ++generationByCandidate[ids[index]];
            rows.add(new EntityWrite(ids[index], List.of(packCandidate(packer, ids[index], generations[index]))));
        }
        recordWrite(submitRows(rows, ids, generations, null, null));
    }

    private synchronized CompletableFuture<RowWrite> backfillRows(
            int[] ids, String group, RowPacker packer, Supplier<RowPacker> defaultPacker) {
        List<EntityWrite> rows = new ArrayList<>();
        for (int id : ids) {
            PackedGroup added = packCandidate(packer, id, 0);
            int generation = generationByCandidate[id];
            // The row's last update may have failed. Repeating it makes the content of the new revision certain.
            rows.add(new EntityWrite(
                    id,
                    generation == 0
                            ? List.of(added)
                            : List.of(added, packCandidate(defaultPacker.get(), id, generation))));
        }
        int[] generations =
                Arrays.stream(ids).map(id -> generationByCandidate[id]).toArray();
        CompletableFuture<RowWrite> write = submitRows(rows, ids, generations, group, null);
        recordWrite(write);
        return write;
    }

    private PackedGroup packCandidate(RowPacker packer, int id, int generation) {
        return packer.packRow(dataset.getRowSeed(Scope.CANDIDATE, id, generation));
    }

    private CompletableFuture<RowWrite> submitRows(
            List<EntityWrite> rows,
            int[] ids,
            int[] generations,
            @Nullable String addedGroup,
            RowWrite.@Nullable Expiry expiry) {
        PendingWrite write = store.submitRows(Scope.CANDIDATE, rows);
        long firstRevision = write.firstRevision();
        return write.applied()
                .thenApply(_ -> BenchClock.getSeconds())
                .thenCombine(write.acknowledged(), (appliedAt, _) -> appliedAt)
                .orTimeout(ACKNOWLEDGEMENT_TIMEOUT_SECONDS, SECONDS)
                .exceptionally(_ -> Double.POSITIVE_INFINITY)
                .thenApply(appliedAt ->
                        new RowWrite(Scope.CANDIDATE, ids, generations, firstRevision, addedGroup, appliedAt, expiry));
    }

    private synchronized void recordWrite(CompletableFuture<RowWrite> write) {
        writes.add(write);
    }
}
