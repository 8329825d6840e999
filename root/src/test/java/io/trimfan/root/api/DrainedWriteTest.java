package io.trimfan.root.api;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.reflect.Reflection;
import io.trimfan.api.v1.DeleteEntitiesRequest;
import io.trimfan.api.v1.DeleteEntitiesResponse;
import io.trimfan.api.v1.EntityScope;
import io.trimfan.api.v1.FeaturesGrpc;
import io.trimfan.core.change.ChangeOutcome;
import io.trimfan.core.change.ChangeResult;
import io.trimfan.core.deployment.StoreAccess;
import io.trimfan.node.Credentials;
import io.trimfan.store.FeatureStore;
import io.trimfan.store.PendingWrite;
import io.trimfan.store.backend.StoreBackend;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** A client that gets an error continues on another root, so the write must not apply afterwards. */
class DrainedWriteTest {
    private final CompletableFuture<List<ChangeResult>> results = new CompletableFuture<>();
    private final AtomicBoolean isSubmitted = new AtomicBoolean();

    @Test
    void writeThatOutlastsTheDrainIsAnsweredOnceTheStoreHasStopped() {
        try (ApiFixture api = new ApiFixture(createStore(), Credentials.NONE, null, null)) {
            Future<DeleteEntitiesResponse> call = FeaturesGrpc.newFutureStub(api.channel)
                    .deleteEntities(DeleteEntitiesRequest.newBuilder()
                            .setScope(EntityScope.ENTITY_SCOPE_USER)
                            .addIds(1)
                            .build());
            await().atMost(ApiFixture.TIMEOUT).untilTrue(isSubmitted);

            api.server.close();

            assertThat(call).succeedsWithin(ApiFixture.TIMEOUT).returns(1, DeleteEntitiesResponse::getDeletedCount);
        }
    }

    /** Its commit in progress ends 2 s after it is told to stop. */
    private FeatureStore createStore() {
        return Reflection.newProxy(FeatureStore.class, (_, method, _) -> switch (method.getName()) {
            case "getAccess" -> StoreAccess.READ_WRITE;
            case "getShardCount" -> 1;
            case "getPendingWriteCount" -> 0;
            case "submitRows" -> {
                isSubmitted.set(true);
                yield new PendingWrite(
                        1, completedFuture(new StoreBackend.Commit(List.of(), completedFuture(true))), results);
            }
            case "stopWrites" ->
                results.completeOnTimeout(List.of(ChangeResult.of(ChangeOutcome.APPLIED_TO_EXISTING)), 2, SECONDS)
                        .join();
            default -> null;
        });
    }
}
