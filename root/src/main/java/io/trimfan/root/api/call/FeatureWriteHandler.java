package io.trimfan.root.api.call;

import com.linecorp.armeria.common.HttpData;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.change.EntityKey;
import io.trimfan.core.feature.Scope;
import io.trimfan.root.scoring.ScoringService;
import io.trimfan.store.EntityEvent;
import io.trimfan.store.FeatureStore;
import io.trimfan.store.PendingWrite;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Function;

/** The WriteFeatures, UpdateFeatures and DeleteEntities methods. They have their own permits, so they never take a scoring call's. */
public final class FeatureWriteHandler {
    private static final ApiError OVERLOADED = ApiError.of(
            Code.RESOURCE_EXHAUSTED,
            "the limit of %d concurrent writes is reached; retry later, or send larger batches"
                    .formatted(ApiLimits.MAX_CONCURRENT_WRITES));

    private final ScoringService service;
    private final FeatureStore store;
    private final Semaphore permits;

    public FeatureWriteHandler(ScoringService service, FeatureStore store) {
        this.service = service;
        this.store = store;
        permits = new Semaphore(ApiLimits.MAX_CONCURRENT_WRITES * store.getShardCount());
    }

    public Admission admitWrite(ApiCodec codec, WriteBatch.Mode mode) {
        return admitCall(body -> applyBatch(codec.decodeWriteRequest(body, service.getCatalog(), mode))
                .thenApply(codec::encodeWriteResponse));
    }

    public Admission admitDelete(ApiCodec codec) {
        return admitCall(body -> applyBatch(codec.decodeDeleteRequest(body)).thenApply(codec::encodeDeleteResponse));
    }

    private Admission admitCall(Function<byte[], CompletableFuture<HttpData>> bodyHandler) {
        if (!service.isReady()) {
            return ApiError.NOT_READY;
        }
        return permits.availablePermits() == 0
                ? OVERLOADED
                : new Admission.Admitted(
                        body -> runCall(bodyHandler, body).thenApply(Admission.Response::of), () -> {});
    }

    // The permit is taken after the upload, which a client can stall.
    private CompletableFuture<HttpData> runCall(
            Function<byte[], CompletableFuture<HttpData>> bodyHandler, byte[] body) {
        if (!permits.tryAcquire()) {
            throw new TrimfanException(Code.RESOURCE_EXHAUSTED, "%s", OVERLOADED.message());
        }
        return CompletableFuture.completedFuture(body)
                .thenCompose(bodyHandler)
                .whenComplete((_, _) -> permits.release());
    }

    private CompletableFuture<BatchResult> applyBatch(EventBatch batch) {
        if (batch.hasDefaultTtl() && !service.isCatalogRecent()) {
            throw new TrimfanException(
                    Code.UNAVAILABLE,
                    "the catalog's default TTL may have changed, because neither this root nor its leaves reach the registry; set ttl_s, or retry on another root");
        }
        long[] ids = batch.events().stream().mapToLong(EntityEvent::id).toArray();
        checkShardLimits(batch.scope(), ids);
        PendingWrite write = store.submitRows(batch.scope(), batch.events());
        // A failed batch keeps the cached rows, which an outage needs. The change feed reports any part that was
        // applied.
        return write.outcomes().thenApply(outcomes -> {
            service.invalidateRows(batch.scope(), ids);
            return new BatchResult(batch, write, outcomes);
        });
    }

    /** Keeps the calls that wait for a stalled shard from taking the permits of the others. */
    private void checkShardLimits(Scope scope, long[] ids) {
        for (long id : ids) {
            int shard = new EntityKey(scope, id).computeShard(store.getShardCount());
            if (store.getPendingWriteCount(shard) >= ApiLimits.MAX_CONCURRENT_WRITES) {
                throw new TrimfanException(
                        Code.RESOURCE_EXHAUSTED, "feature store shard %d: %s", shard, OVERLOADED.message());
            }
        }
    }
}
