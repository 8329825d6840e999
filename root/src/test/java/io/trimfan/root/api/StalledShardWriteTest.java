package io.trimfan.root.api;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.grpc.Status;
import io.trimfan.api.v1.DeleteEntitiesRequest;
import io.trimfan.api.v1.EntityScope;
import io.trimfan.api.v1.FeaturesGrpc;
import io.trimfan.core.change.ChangeOutcome;
import io.trimfan.core.change.ChangeResult;
import io.trimfan.core.change.EntityKey;
import io.trimfan.core.deployment.StoreAccess;
import io.trimfan.core.feature.Scope;
import io.trimfan.node.Credentials;
import io.trimfan.root.admission.RootMemory;
import io.trimfan.root.api.call.ApiLimits;
import io.trimfan.store.EntityEvent;
import io.trimfan.store.FeatureStore;
import io.trimfan.store.PendingWrite;
import io.trimfan.store.backend.StoreBackend;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Writes through a root to a store of four shards, of which only shard 1 answers. */
class StalledShardWriteTest {
    private static final int PADDING_BYTES = 8 << 20;

    private static final int SHARD_COUNT = 4;

    private final Multiset<Integer> stalledShards = ConcurrentHashMultiset.create();

    @Test
    void callsThatWaitForOneShardLeaveThePermitsOfAnother() {
        try (ApiFixture api = new ApiFixture(createStore(), Credentials.NONE, null, null)) {
            for (int count = 1; count <= ApiLimits.MAX_CONCURRENT_WRITES; count++) {
                var _ = FeaturesGrpc.newFutureStub(api.channel).deleteEntities(createDeletion(0));
            }
            await().atMost(ApiFixture.TIMEOUT).until(() -> stalledShards.size() == ApiLimits.MAX_CONCURRENT_WRITES);
            var stub = FeaturesGrpc.newBlockingStub(api.channel).withDeadlineAfter(ApiFixture.TIMEOUT);

            ApiFixture.assertError(
                    () -> stub.deleteEntities(createDeletion(0)), Status.Code.RESOURCE_EXHAUSTED, "concurrent writes");
            assertThat(stub.deleteEntities(createDeletion(1)).getDeletedCount()).isOne();
        }
    }

    @Test
    void largeCallsThatWaitForOneShardLeaveMemoryForAnother() {
        try (ApiFixture api = new ApiFixture(createStore(), Credentials.NONE, null, null)) {
            sendLargeCalls(api, 0);
            var stub = FeaturesGrpc.newBlockingStub(api.channel).withDeadlineAfter(ApiFixture.TIMEOUT);

            assertThat(stalledShards).hasSize(RootMemory.MAX_BODY_BYTES / PADDING_BYTES - 1);
            assertThat(stub.deleteEntities(createLargeDeletion(1)).getDeletedCount())
                    .isOne();
        }
    }

    @Test
    void largeCallsThatWaitForSeveralShardsLeaveMemoryForAnother() {
        try (ApiFixture api = new ApiFixture(createStore(), Credentials.NONE, null, null)) {
            List.of(0, 2, 3).forEach(shard -> sendLargeCalls(api, shard));
            var stub = FeaturesGrpc.newBlockingStub(api.channel).withDeadlineAfter(ApiFixture.TIMEOUT);

            assertThat(stub.deleteEntities(createLargeDeletion(1)).getDeletedCount())
                    .isOne();
        }
    }

    /** Sends more than fits, each call once the previous one waits or has been refused. */
    private void sendLargeCalls(ApiFixture api, int shard) {
        for (int count = 1; count <= 2 * RootMemory.MAX_BODY_BYTES / PADDING_BYTES; count++) {
            int previousCount = stalledShards.size();
            Future<?> call = FeaturesGrpc.newFutureStub(api.channel).deleteEntities(createLargeDeletion(shard));
            await().atMost(ApiFixture.TIMEOUT).until(() -> call.isDone() || stalledShards.size() > previousCount);
        }
    }

    /** A decoder skips the unknown field. */
    private static DeleteEntitiesRequest createLargeDeletion(int shard) {
        UnknownFieldSet.Field padding = UnknownFieldSet.Field.newBuilder()
                .addLengthDelimited(ByteString.copyFrom(new byte[PADDING_BYTES]))
                .build();
        return createDeletion(shard).toBuilder()
                .setUnknownFields(
                        UnknownFieldSet.newBuilder().addField(1000, padding).build())
                .build();
    }

    private static DeleteEntitiesRequest createDeletion(int shard) {
        return DeleteEntitiesRequest.newBuilder()
                .setScope(EntityScope.ENTITY_SCOPE_USER)
                .addIds(LongStream.range(0, 100)
                        .filter(id -> computeShard(id) == shard)
                        .findFirst()
                        .orElseThrow())
                .build();
    }

    private static int computeShard(long id) {
        return new EntityKey(Scope.USER, id).computeShard(SHARD_COUNT);
    }

    private FeatureStore createStore() {
        return Reflection.newProxy(FeatureStore.class, (_, method, arguments) -> switch (method.getName()) {
            case "getAccess" -> StoreAccess.READ_WRITE;
            case "getShardCount" -> SHARD_COUNT;
            case "getPendingWriteCount" -> stalledShards.count(arguments[0]);
            case "submitRows" -> submitRow((EntityEvent) ((List<?>) arguments[1]).getFirst());
            default -> null;
        });
    }

    private PendingWrite submitRow(EntityEvent event) {
        if (computeShard(event.id()) == 1) {
            return new PendingWrite(
                    1,
                    completedFuture(new StoreBackend.Commit(List.of(), completedFuture(true))),
                    completedFuture(List.of(ChangeResult.of(ChangeOutcome.APPLIED_TO_EXISTING))));
        }
        stalledShards.add(computeShard(event.id()));
        return new PendingWrite(1, new CompletableFuture<>(), new CompletableFuture<>());
    }
}
