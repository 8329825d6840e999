package io.trimfan.root.api;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.grpc.Status;
import io.trimfan.api.v1.DeleteEntitiesRequest;
import io.trimfan.api.v1.EntityScope;
import io.trimfan.api.v1.FeaturesGrpc;
import io.trimfan.core.change.ChangeOutcome;
import io.trimfan.core.change.EntityKey;
import io.trimfan.core.feature.Scope;
import io.trimfan.node.Credentials;
import io.trimfan.root.admission.RootMemory;
import io.trimfan.root.api.call.ApiLimits;
import io.trimfan.store.EntityEvent;
import io.trimfan.store.FeatureStore;
import io.trimfan.store.PendingWrite;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Writes through a root to a store of two shards, of which shard 0 never answers. */
class StalledShardWriteTest {
    private static final int PADDING_BYTES = 8 << 20;

    private final AtomicInteger stalledCount = new AtomicInteger();

    @Test
    void callsThatWaitForOneShardLeaveThePermitsOfAnother() {
        try (ApiFixture api = new ApiFixture(createStore(), Credentials.NONE, null, null)) {
            for (int count = 1; count <= ApiLimits.MAX_CONCURRENT_WRITES; count++) {
                var _ = FeaturesGrpc.newFutureStub(api.channel).deleteEntities(createDeletion(0));
            }
            await().atMost(ApiFixture.TIMEOUT).until(() -> stalledCount.get() == ApiLimits.MAX_CONCURRENT_WRITES);
            var stub = FeaturesGrpc.newBlockingStub(api.channel).withDeadlineAfter(ApiFixture.TIMEOUT);

            ApiFixture.assertError(
                    () -> stub.deleteEntities(createDeletion(0)), Status.Code.RESOURCE_EXHAUSTED, "concurrent writes");
            assertThat(stub.deleteEntities(createDeletion(1)).getDeletedCount()).isOne();
        }
    }

    @Test
    void largeCallsThatWaitForOneShardLeaveMemoryForAnother() {
        try (ApiFixture api = new ApiFixture(createStore(), Credentials.NONE, null, null)) {
            for (int count = 1; count <= 2 * RootMemory.MAX_BODY_BYTES / PADDING_BYTES; count++) {
                int previousCount = stalledCount.get();
                Future<?> call = FeaturesGrpc.newFutureStub(api.channel).deleteEntities(createLargeDeletion(0));
                await().atMost(ApiFixture.TIMEOUT).until(() -> call.isDone() || stalledCount.get() > previousCount);
            }
            var stub = FeaturesGrpc.newBlockingStub(api.channel).withDeadlineAfter(ApiFixture.TIMEOUT);

            assertThat(stalledCount).hasValue(RootMemory.MAX_BODY_BYTES / PADDING_BYTES - 1);
            assertThat(stub.deleteEntities(createLargeDeletion(1)).getDeletedCount())
                    .isOne();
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
        return new EntityKey(Scope.USER, id).computeShard(2);
    }

    private FeatureStore createStore() {
        return Reflection.newProxy(FeatureStore.class, (_, method, arguments) -> switch (method.getName()) {
            case "getShardCount" -> 2;
            case "getPendingWriteCount" -> arguments[0].equals(0) ? stalledCount.get() : 0;
            case "submitRows" -> submitRow((EntityEvent) ((List<?>) arguments[1]).getFirst());
            default -> null;
        });
    }

    private PendingWrite submitRow(EntityEvent event) {
        if (computeShard(event.id()) == 1) {
            return new PendingWrite(
                    1, completedFuture(true), completedFuture(List.of(ChangeOutcome.APPLIED_TO_EXISTING)));
        }
        stalledCount.incrementAndGet();
        return new PendingWrite(1, new CompletableFuture<>(), new CompletableFuture<>());
    }
}
