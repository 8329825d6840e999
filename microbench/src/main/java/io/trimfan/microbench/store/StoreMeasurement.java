package io.trimfan.microbench.store;

import static io.trimfan.core.feature.Scope.CANDIDATE;

import com.google.common.base.Stopwatch;
import io.trimfan.bench.generator.Dataset;
import io.trimfan.bench.generator.RowPacker;
import io.trimfan.bench.workload.Workload;
import io.trimfan.core.catalog.FeatureGroup;
import io.trimfan.core.change.EntityKey;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.ValueType;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.core.row.PackedGroup;
import io.trimfan.core.value.FeatureValue;
import io.trimfan.store.BulkWriter;
import io.trimfan.store.EntityWrite;
import io.trimfan.store.FeatureStore;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Loads the main benchmark's candidates into a scratch store, then fetches their cache misses through five clients while
 * updates run. Arguments: {@code URI FETCHES_PER_SECOND [SERVER_PID...]}.
 *
 * <p>The system properties {@code rowCount}, {@code phases} and {@code phaseSeconds} change the run. A phase named {@code backfill}
 * also adds a group to 40,000 rows per second.
 */
public final class StoreMeasurement {
    static final int ROW_COUNT = Integer.getInteger("rowCount", 1_000_000);
    static final int IDS_PER_FETCH = 170;
    private static final int CLIENT_COUNT = 5;
    private static final int PHASE_SECONDS = Integer.getInteger("phaseSeconds", 25);
    private static final int BACKFILL_ROWS_PER_SECOND = 40_000;
    private static final int ROWS_PER_WRITE = 1000;
    private static final int UPDATES_PER_SECOND = 2000;
    private static final int DISTINCT_ROW_COUNT = 10_000;

    private StoreMeasurement() {}

    public static void main(String[] arguments) {
        int fetchesPerSecond = Integer.parseInt(arguments[1]);
        List<ProcessHandle> servers = OpenLoop.findProcesses(List.of(arguments).subList(2, arguments.length));
        LongFunction<EntityWrite> writeFactory = createWriteFactory();
        List<FeatureStore> clients = Stream.generate(() -> FeatureStore.open(arguments[0]))
                .limit(CLIENT_COUNT)
                .toList();
        // A client's fetches wait for its own writes, so the bulk writer is not one of the readers.
        FeatureStore loader = FeatureStore.open(arguments[0]);
        loadRows(loader, writeFactory);
        for (String phase :
                System.getProperty("phases", "warm-up,steady,backfill").split(",", -1)) {
            int seconds = PHASE_SECONDS;
            CompletableFuture<Void> backfill = CompletableFuture.runAsync(
                    () -> {
                        if (phase.equals("backfill")) {
                            System.out.println("backfill batches: " + backfillGroup(loader, servers));
                        }
                    },
                    task -> new Thread(task).start());
            CompletableFuture<String> updates = CompletableFuture.supplyAsync(() -> OpenLoop.runOperations(
                    UPDATES_PER_SECOND,
                    seconds,
                    servers,
                    random -> clients.get(random.nextInt(CLIENT_COUNT))
                            .writeRows(CANDIDATE, List.of(writeFactory.apply(random.nextLong(ROW_COUNT))))));
            String fetches = OpenLoop.runOperations(
                    fetchesPerSecond,
                    seconds,
                    servers,
                    random -> clients
                            .get(random.nextInt(CLIENT_COUNT))
                            .fetchRecentRows(EntityKey.listKeys(
                                    CANDIDATE,
                                    random.longs(IDS_PER_FETCH, 0, ROW_COUNT).toArray()))
                            .stream()
                            .map(part -> part.result()
                                    .thenAccept(reads -> reads.forEach(read -> Objects.requireNonNull(read.row()))))
                            .reduce(CompletableFuture::allOf)
                            .orElseThrow());
            System.out.printf("%s fetches: %s%n%s updates: %s%n", phase, fetches, phase, updates.join());
            backfill.join();
        }
        clients.forEach(FeatureStore::close);
        loader.close();
    }

    private static String backfillGroup(FeatureStore store, List<ProcessHandle> servers) {
        Feature feature =
                Feature.of("added", CANDIDATE, ValueType.INT64).asList().withGroup("added");
        PackedGroup group = PackedGroup.of(
                GroupLayout.of(new FeatureGroup(CANDIDATE, "added", List.of(feature))),
                Map.of(feature.name(), FeatureValue.ofLongs(feature, new long[15])));
        AtomicLong nextId = new AtomicLong();
        return OpenLoop.runOperations(
                BACKFILL_ROWS_PER_SECOND / ROWS_PER_WRITE,
                PHASE_SECONDS,
                servers,
                _ -> store.writeRows(
                        CANDIDATE,
                        Stream.generate(() -> new EntityWrite(nextId.getAndIncrement() % ROW_COUNT, List.of(group)))
                                .limit(ROWS_PER_WRITE)
                                .toList()));
    }

    static LongFunction<EntityWrite> createWriteFactory() {
        RowPacker packer =
                new RowPacker(new Dataset(Workload.read(Path.of("workloads/wanderpost.json"))).getFeatures(CANDIDATE));
        List<PackedGroup> groups = LongStream.range(0, DISTINCT_ROW_COUNT)
                .mapToObj(packer::packRow)
                .toList();
        return id -> new EntityWrite(id, List.of(groups.get((int) (id % groups.size()))));
    }

    private static void loadRows(FeatureStore store, LongFunction<EntityWrite> writeFactory) {
        Stopwatch stopwatch = Stopwatch.createStarted();
        BulkWriter writer = new BulkWriter(store, CANDIDATE);
        for (long firstId = 0; firstId < ROW_COUNT; firstId += ROWS_PER_WRITE) {
            writer.writeRows(LongStream.range(firstId, firstId + ROWS_PER_WRITE)
                    .mapToObj(writeFactory)
                    .toList());
        }
        String submitted = stopwatch.toString();
        writer.awaitCompletion();
        System.out.printf("load: submitted in %s, acknowledged in %s%n", submitted, stopwatch);
    }
}
