package io.trimfan.storeserver;

import static io.trimfan.core.feature.Scope.CANDIDATE;
import static io.trimfan.store.FeatureStoreContract.assertFailure;
import static io.trimfan.store.FeatureStoreContract.createWrites;
import static io.trimfan.store.backend.StoreFutures.awaitResult;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.net.HostAndPort;
import com.google.common.reflect.Reflection;
import com.google.common.util.concurrent.Uninterruptibles;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.trimfan.core.Json;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.catalog.FeatureGroup;
import io.trimfan.core.change.ChangeBatch;
import io.trimfan.core.change.EntityChange;
import io.trimfan.core.change.TtlSource;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.ValueType;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.core.row.GroupWriter;
import io.trimfan.node.Credentials;
import io.trimfan.node.PortAllocator;
import io.trimfan.store.EntityWrite;
import io.trimfan.store.FeatureStore;
import io.trimfan.store.member.NodeStatus;
import io.trimfan.storeserver.state.SenderProbe;
import io.trimfan.storeserver.state.ShardReplica;
import io.trimfan.storeserver.wire.RequestMeters;
import io.trimfan.storeserver.wire.StoreServer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class FailedWriteTest {
    private static final Duration RETRANSMISSION_DELAY = Duration.ofMillis(200);

    private final HostAndPort address = HostAndPort.fromParts("127.0.0.1", PortAllocator.reservePortUntilExit());
    private final List<byte[]> delayedBatches = new CopyOnWriteArrayList<>();

    @Test
    void batchThatArrivesAfterItsCallHasFailedChangesNothing(@TempDir Path directory) throws IOException {
        try (TestStore nodes = new TestStore(directory, 1)) {
            nodes.startAll();
            ShardReplica replica = nodes.getReplica(1);
            await().atMost(TestStore.TIMEOUT).until(() -> replica.findDeadlineClock() != null);
            try (StoreServer _ = serveReplica(replica, "submitBatch", this::delayBatch);
                    FeatureStore store = FeatureStore.open("trimfan://" + address)) {
                assertFailure(
                        store.writeRows(CANDIDATE, createWrites(0, 1, TestRows.GROUP)), Code.UNAVAILABLE, "timed out");
            }
            TestRows.writeRows(replica, 1, 7);

            assertThat(delayedBatches).isNotEmpty();
            for (byte[] batch : List.of(delayedBatches.getFirst(), delayedBatches.getLast())) {
                await().atMost(TestStore.TIMEOUT)
                        .untilAsserted(() ->
                                assertFailure(replica.submitBatch(batch), Code.UNAVAILABLE, "after its deadline"));
            }
            assertThat(TestRows.readRevisions(replica, 1)).containsExactly(7L);
        }
    }

    /** The first root was killed with its batch in transit, and its client has continued on another. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void delayedBatchOfADeadWriterDoesNotOverwriteALaterChange(boolean isDeletion, @TempDir Path directory)
            throws IOException, InterruptedException {
        Function<Object[], CompletableFuture<?>> stopWriter = arguments -> {
            delayedBatches.add((byte[]) arguments[0]);
            return CompletableFuture.failedFuture(new TrimfanException(Code.DATA_LOSS, "the writer is killed"));
        };
        try (TestStore nodes = new TestStore(directory, 1)) {
            nodes.startAll();
            ShardReplica replica = nodes.getReplica(1);
            await().atMost(TestStore.TIMEOUT).until(() -> replica.findDeadlineClock() != null);
            TestRows.writeRows(replica, 1, 1);
            try (StoreServer _ = serveReplica(replica, "submitBatch", stopWriter);
                    FeatureStore store = FeatureStore.open("trimfan://" + address)) {
                assertFailure(store.writeRows(CANDIDATE, createWrites(0, 1, TestRows.GROUP)), Code.DATA_LOSS, "killed");
            }
            EntityChange change = isDeletion ? EntityChange.ofDeletion(CANDIDATE, 0) : TestRows.createWrite(0, 7);
            byte[] laterBatch =
                    TestRows.createBatch(UUID.randomUUID(), 0, 0, change).encode();
            await().atMost(TestStore.TIMEOUT)
                    .ignoreExceptions()
                    .untilAsserted(() -> awaitResult(replica.submitBatch(laterBatch)));
            Thread.sleep(RETRANSMISSION_DELAY);

            var _ = replica.submitBatch(delayedBatches.getFirst())
                    .handle((_, _) -> true)
                    .join();

            assertThat(TestRows.readRevisions(replica, 1)).containsExactly(isDeletion ? 0L : 7L);
        }
    }

    @Test
    void liveWriterRepeatsALateBatchThatConflicts(@TempDir Path directory) throws IOException {
        AtomicInteger copyCount = new AtomicInteger();
        try (TestStore nodes = new TestStore(directory, 1)) {
            nodes.startAll();
            ShardReplica replica = nodes.getReplica(1);
            await().atMost(TestStore.TIMEOUT).until(() -> replica.findDeadlineClock() != null);
            Function<Object[], CompletableFuture<?>> submitBatch = arguments -> {
                if (copyCount.incrementAndGet() == 1) {
                    TestRows.writeRows(replica, 1, 7);
                    Uninterruptibles.sleepUninterruptibly(RETRANSMISSION_DELAY);
                }
                return replica.submitBatch((byte[]) arguments[0]);
            };
            try (StoreServer _ = serveReplica(replica, "submitBatch", submitBatch);
                    FeatureStore store = FeatureStore.open("trimfan://" + address)) {
                long revision = awaitResult(store.writeRows(CANDIDATE, createWrites(0, 1, TestRows.GROUP)))[0];

                assertThat(TestRows.readRevisions(replica, 1)).containsExactly(revision);
            }
            assertThat(copyCount).hasValueGreaterThan(1);
        }
    }

    @Test
    void clientAnswersProbesUntilItCloses(@TempDir Path directory) throws IOException {
        List<SenderProbe> probes = new CopyOnWriteArrayList<>();
        try (TestStore nodes = new TestStore(directory, 1)) {
            nodes.startAll();
            ShardReplica replica = nodes.getReplica(1);
            Function<Object[], CompletableFuture<?>> submitBatch = arguments -> {
                probes.add((SenderProbe) arguments[1]);
                return replica.submitBatch((byte[]) arguments[0], probes.getLast());
            };
            try (StoreServer _ = serveReplica(replica, "submitBatch", submitBatch)) {
                try (FeatureStore store = FeatureStore.open("trimfan://" + address)) {
                    awaitResult(store.writeRows(CANDIDATE, createWrites(0, 1, TestRows.GROUP)));

                    assertThat(probes.getLast().probeSender(TestStore.TIMEOUT)).succeedsWithin(TestStore.TIMEOUT);
                }

                assertFailure(probes.getLast().probeSender(TestStore.TIMEOUT), Code.UNAVAILABLE, "is closed");
            }
        }
    }

    @Test
    void batchKeepsItsDeadlineAfterTheNodeHasLostItsClock(@TempDir Path directory) throws IOException {
        AtomicBoolean hasClock = new AtomicBoolean(true);
        AtomicInteger statusCount = new AtomicInteger();
        List<Boolean> deadlineFlags = new CopyOnWriteArrayList<>();
        try (TestStore nodes = new TestStore(directory, 1)) {
            nodes.startAll();
            ShardReplica replica = nodes.getReplica(1);
            await().atMost(TestStore.TIMEOUT).until(() -> replica.findDeadlineClock() != null);
            Function<Object[], ?> findClock = _ -> {
                statusCount.incrementAndGet();
                return hasClock.get() ? replica.findDeadlineClock() : null;
            };
            Function<Object[], CompletableFuture<?>> submitBatch = arguments -> {
                byte[] batch = (byte[]) arguments[0];
                deadlineFlags.add(ChangeBatch.decode(ByteBuffer.wrap(batch)).hasDeadline());
                return replica.submitBatch(batch);
            };
            try (StoreServer _ =
                            serveReplica(replica, Map.of("findDeadlineClock", findClock, "submitBatch", submitBatch));
                    FeatureStore store = FeatureStore.open("trimfan://" + address)) {
                awaitResult(store.writeRows(CANDIDATE, createWrites(0, 1, TestRows.GROUP)));
                hasClock.set(false);
                statusCount.set(0);
                await().atMost(TestStore.TIMEOUT).until(() -> statusCount.get() >= 2);

                awaitResult(store.writeRows(CANDIDATE, createWrites(1, 1, TestRows.GROUP)));
            }
            assertThat(deadlineFlags).hasSizeGreaterThan(1).containsOnly(true);
        }
    }

    @Test
    void clientWithoutAClockSendsNoBatchToANodeThatIsNotWritable(@TempDir Path directory) throws IOException {
        Function<Object[], CompletableFuture<?>> submitBatch = this::delayBatch;
        try (TestStore nodes = new TestStore(directory, 1)) {
            nodes.startAll();
            nodes.setFreeBytes(1, 0);
            nodes.awaitStatus(1, status -> !status.writable());
            try (StoreServer _ = serveReplica(
                            nodes.getReplica(1), Map.of("findDeadlineClock", _ -> null, "submitBatch", submitBatch));
                    FeatureStore store = FeatureStore.open("trimfan://" + address)) {
                assertFailure(
                        store.writeRows(CANDIDATE, createWrites(0, 1, TestRows.GROUP)),
                        Code.UNAVAILABLE,
                        "not writable");
            }
            assertThat(delayedBatches).isEmpty();
        }
    }

    @Test
    void failedWriteOfAClientThatNeverSawTheShardTimeChangesNothing(@TempDir Path directory) throws IOException {
        Function<Object[], CompletableFuture<?>> submitBatch = this::delayBatch;
        try (TestStore nodes = new TestStore(directory, 1)) {
            nodes.startAll();
            ShardReplica replica = nodes.getReplica(1);
            await().atMost(TestStore.TIMEOUT).until(() -> replica.findDeadlineClock() != null);
            nodes.awaitStatus(1, NodeStatus::writable);
            try (StoreServer _ =
                            serveReplica(replica, Map.of("findDeadlineClock", _ -> null, "submitBatch", submitBatch));
                    FeatureStore store = FeatureStore.open("trimfan://" + address)) {
                assertFailure(
                        store.writeRows(CANDIDATE, createWrites(0, 1, TestRows.GROUP)), Code.UNAVAILABLE, "timed out");
            }
            TestRows.writeRows(replica, 1, 7);

            for (byte[] batch : delayedBatches) {
                var _ = replica.submitBatch(batch).handle((_, _) -> true).join();
            }

            assertThat(TestRows.readRevisions(replica, 1)).containsExactly(7L);
        }
    }

    @Test
    void clientWithAnOutdatedStatusRepeatsItsBatchWithADeadline(@TempDir Path directory) throws IOException {
        AtomicBoolean hasClock = new AtomicBoolean();
        List<Boolean> deadlineFlags = new CopyOnWriteArrayList<>();
        try (TestStore nodes = new TestStore(directory, 1)) {
            nodes.startAll();
            ShardReplica replica = nodes.getReplica(1);
            await().atMost(TestStore.TIMEOUT).until(() -> replica.findDeadlineClock() != null);
            Function<Object[], CompletableFuture<?>> submitBatch = arguments -> {
                byte[] batch = (byte[]) arguments[0];
                deadlineFlags.add(ChangeBatch.decode(ByteBuffer.wrap(batch)).hasDeadline());
                return replica.submitBatch(batch);
            };
            Function<Object[], ?> findClock = _ -> hasClock.get() ? replica.findDeadlineClock() : null;
            try (StoreServer _ =
                            serveReplica(replica, Map.of("findDeadlineClock", findClock, "submitBatch", submitBatch));
                    FeatureStore store = FeatureStore.open("trimfan://" + address)) {
                var _ = awaitResult(store.fetchRows(CANDIDATE, new long[] {0}));
                hasClock.set(true);

                awaitResult(store.writeRows(CANDIDATE, createWrites(0, 1, TestRows.GROUP)));
            }
            assertThat(deadlineFlags).containsOnly(true);
        }
    }

    @Test
    void rowThatOmitsARetiredFeatureWaitsForRuleVersion2(@TempDir Path directory) throws IOException {
        Feature likes = Feature.of("likes", CANDIDATE, ValueType.INT32);
        GroupLayout layout = GroupLayout.of(new FeatureGroup(CANDIDATE, likes.group(), List.of(likes)));
        List<EntityWrite> omitting = createWrites(0, 1, new GroupWriter(layout, Set.of(likes.name())).finish());
        AtomicBoolean upgraded = new AtomicBoolean();
        try (TestStore nodes = new TestStore(directory, 1)) {
            nodes.startAll();
            ShardReplica replica = nodes.getReplica(1);
            try (StoreServer _ = serveReplica(
                            replica,
                            Map.of(
                                    "findDeadlineClock",
                                    _ -> upgraded.get() ? replica.findDeadlineClock() : null,
                                    "supportsDeadlines",
                                    _ -> upgraded.get(),
                                    "getStatus",
                                    _ -> replica.getStatus().toLegacyStatus()));
                    FeatureStore store = FeatureStore.open("trimfan://" + address)) {
                CompletableFuture<?> refused = store.writeRows(CANDIDATE, omitting);
                awaitResult(store.writeRows(CANDIDATE, createWrites(1, 1, TestRows.GROUP)));
                assertFailure(refused, Code.UNAVAILABLE, "upgrade all of the store's nodes");
                assertThat(TestRows.readRevisions(replica, 1)).containsExactly(0L);

                upgraded.set(true);
                long revision = awaitResult(store.writeRows(CANDIDATE, omitting))[0];
                assertThat(TestRows.readRevisions(replica, 1)).containsExactly(revision);
            }
        }
    }

    @Test
    void ttlFromTheEventTimeWaitsForRuleVersion5(@TempDir Path directory) throws IOException {
        List<EntityWrite> writes = List.of(new EntityWrite(
                0,
                List.of(TestRows.GROUP),
                System.currentTimeMillis(),
                Map.of("topics", 3600L),
                true,
                TtlSource.REQUEST));
        AtomicBoolean upgraded = new AtomicBoolean();
        try (TestStore nodes = new TestStore(directory, 1)) {
            nodes.startAll();
            ShardReplica replica = nodes.getReplica(1);
            try (StoreServer _ = serveReplica(
                            replica,
                            "getStatus",
                            _ -> upgraded.get()
                                    ? replica.getStatus()
                                    : replica.getStatus().toLegacyStatus());
                    FeatureStore store = FeatureStore.open("trimfan://" + address)) {
                CompletableFuture<?> refused = store.writeRows(CANDIDATE, writes);
                awaitResult(store.writeRows(CANDIDATE, createWrites(1, 1, TestRows.GROUP)));
                assertFailure(refused, Code.UNAVAILABLE, "upgrade all of the store's nodes");
                assertThat(TestRows.readRevisions(replica, 1)).containsExactly(0L);

                upgraded.set(true);
                long revision = awaitResult(store.writeRows(CANDIDATE, writes))[0];
                assertThat(TestRows.readRevisions(replica, 1)).containsExactly(revision);
            }
        }
    }

    private CompletableFuture<?> delayBatch(Object[] arguments) {
        delayedBatches.add((byte[]) arguments[0]);
        return CompletableFuture.failedFuture(new TrimfanException(Code.UNAVAILABLE, "the batch is delayed"));
    }

    /** Serves {@code replica} as the only member, at {@link #address}, with {@code replacement} for one of its methods. */
    private <T> StoreServer serveReplica(ShardReplica replica, String methodName, Function<Object[], T> replacement) {
        return serveReplica(replica, Map.of(methodName, replacement));
    }

    private StoreServer serveReplica(
            ShardReplica replica, Map<String, Function<Object[], ?>> replacementsByMethodName) {
        return new StoreServer(
                address,
                Credentials.NONE,
                Reflection.newProxy(ShardReplica.class, (_, method, arguments) -> {
                    Function<Object[], ?> replacement = replacementsByMethodName.get(method.getName());
                    Object result =
                            replacement != null ? replacement.apply(arguments) : method.invoke(replica, arguments);
                    if (result instanceof NodeStatus status) {
                        String json = new String(Json.toBytes(status), UTF_8)
                                .replaceAll("\"port\":\\d+", "\"port\":" + address.getPort());
                        return Json.parse(json.getBytes(UTF_8), NodeStatus.class, "the status");
                    }
                    return result;
                }),
                new RequestMeters(new SimpleMeterRegistry(), Tags.empty()));
    }
}
