package io.trimfan.storeserver.state;

import static io.trimfan.core.feature.Scope.CANDIDATE;
import static io.trimfan.store.FeatureStoreContract.createGroup;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.trimfan.core.change.ChangeBatch;
import io.trimfan.core.change.ChangeRule;
import io.trimfan.core.change.EntityChange;
import io.trimfan.core.change.StoredEntity;
import io.trimfan.core.row.PackedGroup;
import io.trimfan.core.row.RowFormat;
import io.trimfan.store.LargeGroups;
import io.trimfan.storeserver.config.RowOptions;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Log entries that change more rows than fit in the heap. */
final class LargeEntryTest {
    private static final int HEAP_MEGABYTES = 144;
    private static final int ROW_COUNT = 160;
    private static final PackedGroup MEGABYTE_GROUP = LargeGroups.createGroup("history", 2);
    private static final PackedGroup SMALL_GROUP = createGroup("counters", 1);
    private static final long TTL_MILLIS = 1000;

    @Test
    void writesAndExpiriesApplyInBoundedMemory(@TempDir Path directory) throws Exception {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx" + HEAP_MEGABYTES + "m",
                        "-XX:+UseSerialGC",
                        "--enable-native-access=ALL-UNNAMED",
                        "-cp",
                        System.getProperty("java.class.path"),
                        SmallHeapProgram.class.getName(),
                        directory.resolve("rows").toString())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

        assertThat(process.waitFor()).as(output).isZero();
    }

    @Test
    void checkpointsAndScansNeverSeeAPartOfAnEntry(@TempDir Path directory) throws IOException {
        try (Database database = new Database(directory.resolve("rows"), new RowOptions(0), _ -> {})) {
            CompletableFuture<Integer> entityCount;
            try (Transaction transaction = new Transaction(database)) {
                transaction.writeValue(Keys.ofEntity(CANDIDATE, 1), new byte[] {1});
                transaction.flushEntities();
                entityCount = CompletableFuture.supplyAsync(
                        () -> {
                            try (DatabaseScan scan = new DatabaseScan(database, () -> {})) {
                                return scan.readEntities(1000).size();
                            }
                        },
                        Thread::startVirtualThread);
                assertThat(entityCount.copy()).failsWithin(Duration.ofMillis(200));
                transaction.writeValue(Keys.ofEntity(CANDIDATE, 2), new byte[] {1});
                transaction.writeValue(Keys.APPLIED_STATE, new AppliedState(1, 1, -1, 0).encode());
                transaction.commit();
            }
            assertThat(entityCount.join()).isEqualTo(2);

            try (Transaction failed = new Transaction(database)) {
                failed.flushEntities();
            }
            assertThatThrownBy(() -> database.createCheckpoint(directory.resolve("checkpoint")))
                    .hasMessageContaining("failed while it applied");
        }
    }

    static final class SmallHeapProgram {
        private final Database database;
        private final EntryApplier applier;
        private long lastIndex;

        private SmallHeapProgram(Database database) {
            this.database = database;
            applier = new EntryApplier(database, ROW_COUNT, _ -> {});
        }

        public static void main(String[] arguments) throws IOException {
            try (Database database = new Database(Path.of(arguments[0]), new RowOptions(0), _ -> {})) {
                new SmallHeapProgram(database).applyEntries();
            }
        }

        private void applyEntries() {
            byte[] largeRow = RowFormat.encode(1, List.of(MEGABYTE_GROUP));
            for (long id = 0; id < ROW_COUNT; id++) {
                applyBatch(1, List.of(EntityChange.ofWrite(CANDIDATE, id, largeRow)));
            }
            List<EntityChange> writes = LongStream.range(0, ROW_COUNT)
                    .mapToObj(id -> EntityChange.ofWrite(
                            CANDIDATE,
                            id,
                            RowFormat.encode(2, List.of(SMALL_GROUP)),
                            EntityChange.NO_EVENT_TIME,
                            new long[] {TTL_MILLIS}))
                    .toList();
            List<EntityChange> invalid = new ArrayList<>(writes);
            invalid.add(EntityChange.ofWrite(CANDIDATE, -1, new byte[] {1}));
            assertThatThrownBy(() -> applyBatch(1, invalid)).hasMessageContaining("ends inside its header");
            assertThat(collectGroupCounts()).containsExactly(1);

            applyBatch(1, writes);
            assertThat(collectGroupCounts()).containsExactly(2);
            applyTick(1);
            assertThat(collectGroupCounts()).containsExactly(1);

            applyBatch(ChangeRule.VERSION, writes);
            applyTick(ChangeRule.VERSION);
            assertThat(collectGroupCounts()).containsExactlyInAnyOrder(1, 2);
        }

        private void applyBatch(int ruleVersion, List<EntityChange> changes) {
            ChangeBatch batch = new ChangeBatch(
                    UUID.randomUUID(),
                    0,
                    0,
                    List.of(
                            MEGABYTE_GROUP.layout().toJson(),
                            SMALL_GROUP.layout().toJson()),
                    changes);
            var _ = BatchResults.decode(ByteBuffer.wrap(
                    applier.applyEntry(TermIndex.valueOf(1, ++lastIndex), new LogEntry(ruleVersion, 0, List.of(batch)))
                            .getFirst()));
        }

        private void applyTick(int ruleVersion) {
            var _ = applier.applyEntry(
                    TermIndex.valueOf(1, ++lastIndex), new LogEntry(ruleVersion, TTL_MILLIS, List.of()));
        }

        private Set<Integer> collectGroupCounts() {
            return LongStream.range(0, ROW_COUNT)
                    .mapToObj(id -> StoredEntity.decode(database.readValue(Keys.ofEntity(CANDIDATE, id))))
                    .map(entity -> RowFormat.readLayoutIds(entity.row()).length)
                    .collect(Collectors.toSet());
        }
    }
}
