package io.trimfan.microbench.store;

import static io.trimfan.core.feature.Scope.USER;

import com.google.common.base.Stopwatch;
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
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;

/**
 * Loads users of 46 kB into a scratch store, or fetches and overwrites uniformly random ones. Arguments: {@code URI USER_COUNT}
 * to load, and then {@code URI USER_COUNT FETCHES_PER_SECOND WRITES_PER_SECOND SECONDS RUN_COUNT [SERVER_PID...]}.
 */
public final class UserMeasurement {
    private static final int ROW_BYTES = 46_000;
    private static final int ROWS_PER_WRITE = 50;

    private UserMeasurement() {}

    public static void main(String[] arguments) {
        int userCount = Integer.parseInt(arguments[1]);
        Feature feature = Feature.of("history", USER, ValueType.INT64).asList().withGroup("history");
        List<PackedGroup> groups = List.of(PackedGroup.of(
                GroupLayout.of(new FeatureGroup(USER, "history", List.of(feature))),
                Map.of(
                        feature.name(),
                        FeatureValue.ofLongs(
                                feature,
                                new SplittableRandom(1)
                                        .longs(ROW_BYTES / Long.BYTES)
                                        .toArray()))));
        // A client's fetches wait for its own writes.
        try (FeatureStore writer = FeatureStore.open(arguments[0]);
                FeatureStore reader = FeatureStore.open(arguments[0])) {
            if (arguments.length == 2) {
                loadRows(writer, userCount, groups);
                return;
            }
            int writesPerSecond = Integer.parseInt(arguments[3]);
            int seconds = Integer.parseInt(arguments[4]);
            List<ProcessHandle> servers =
                    OpenLoop.findProcesses(List.of(arguments).subList(6, arguments.length));
            for (int run = 0; run < Integer.parseInt(arguments[5]); run++) {
                CompletableFuture<String> writes = CompletableFuture.supplyAsync(() -> writesPerSecond == 0
                        ? "none"
                        : OpenLoop.runOperations(
                                writesPerSecond,
                                seconds,
                                servers,
                                random -> writer.writeRows(
                                        USER, List.of(new EntityWrite(random.nextInt(userCount), groups)))));
                String fetches = OpenLoop.runOperations(
                        Integer.parseInt(arguments[2]),
                        seconds,
                        servers,
                        random -> reader.fetchRecentRows(List.of(new EntityKey(USER, random.nextInt(userCount))))
                                .getFirst()
                                .result()
                                .thenAccept(reads ->
                                        Objects.requireNonNull(reads.getFirst().row())));
                System.out.printf("fetches: %s%nwrites: %s%n", fetches, writes.join());
            }
        }
    }

    private static void loadRows(FeatureStore store, int userCount, List<PackedGroup> groups) {
        Stopwatch stopwatch = Stopwatch.createStarted();
        BulkWriter writer = new BulkWriter(store, USER);
        for (long firstId = 0; firstId < userCount; firstId += ROWS_PER_WRITE) {
            writer.writeRows(LongStream.range(firstId, Math.min(userCount, firstId + ROWS_PER_WRITE))
                    .mapToObj(id -> new EntityWrite(id, groups))
                    .toList());
        }
        writer.awaitCompletion();
        System.out.println("load: " + stopwatch);
    }
}
