package io.trimfan.root.api.call;

import com.linecorp.armeria.common.HttpData;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.change.EntityKey;
import io.trimfan.root.admission.RootMemory;
import io.trimfan.root.scoring.ScoringService;
import io.trimfan.store.EntityEvent;
import io.trimfan.store.FeatureStore;
import io.trimfan.store.PendingWrite;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.Stream;

/** The WriteFeatures, UpdateFeatures and DeleteEntities methods. They have their own permits, so they never take a scoring call's. */
public final class FeatureWriteHandler {
    private static final ApiError OVERLOADED = ApiError.of(
            Code.RESOURCE_EXHAUSTED,
            "the limit of %d concurrent writes is reached; retry later, or send larger batches"
                    .formatted(ApiLimits.MAX_CONCURRENT_WRITES));

    private final ScoringService service;
    private final FeatureStore store;
    private final Semaphore permits;
    private final List<ShardBodyLimit> bodyLimits;
    private final AtomicLong pendingBodyBytes = new AtomicLong();

    public FeatureWriteHandler(ScoringService service, FeatureStore store) {
        this.service = service;
        this.store = store;
        permits = new Semaphore(ApiLimits.MAX_CONCURRENT_WRITES * store.getShardCount());
        bodyLimits = Stream.generate(ShardBodyLimit::new)
                .limit(store.getShardCount())
                .toList();
    }

    public Admission admitWrite(ApiCodec codec, WriteBatch.Mode mode) {
        return admitCall(body -> applyBatch(codec.decodeWriteRequest(body, service.getCatalog(), mode), body.length)
                .thenApply(codec::encodeWriteResponse));
    }

    public Admission admitDelete(ApiCodec codec) {
        return admitCall(body ->
                applyBatch(codec.decodeDeleteRequest(body), body.length).thenApply(codec::encodeDeleteResponse));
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

    private CompletableFuture<BatchResult> applyBatch(EventBatch batch, int bodyBytes) {
        if (batch.hasDefaultTtl() && !service.isCatalogRecent()) {
            throw new TrimfanException(
                    Code.UNAVAILABLE,
                    "the catalog's default TTL may have changed, because neither this root nor its leaves reach the registry; set ttl_s, or retry on another root");
        }
        long[] ids = batch.events().stream().mapToLong(EntityEvent::id).toArray();
        int[] shards = Arrays.stream(ids)
                .mapToInt(id -> new EntityKey(batch.scope(), id).computeShard(store.getShardCount()))
                .distinct()
                .toArray();
        checkShardLimits(shards, bodyBytes);
        PendingWrite write = store.submitRows(batch.scope(), batch.events());
        Arrays.stream(shards).forEach(shard -> bodyLimits.get(shard).recordCall(bodyBytes));
        pendingBodyBytes.addAndGet(bodyBytes);
        // A failed batch keeps the cached rows, which an outage needs. The change feed reports any part that was
        // applied.
        return write.results()
                .whenComplete((_, _) -> pendingBodyBytes.addAndGet(-bodyBytes))
                .thenApply(results -> {
                    service.invalidateRows(batch.scope(), ids);
                    return new BatchResult(batch, write, results);
                });
    }

    /** Keeps the calls that wait for a stalled shard from taking the permits and the memory of the others. */
    private void checkShardLimits(int[] shards, int bodyBytes) {
        for (int shard : shards) {
            int pendingCount = store.getPendingWriteCount(shard);
            if (!bodyLimits.get(shard).hasSpace(bodyBytes, pendingCount, pendingBodyBytes.get())) {
                throw new TrimfanException(
                        Code.RESOURCE_EXHAUSTED,
                        "the requests in progress for feature store shard %d have reached their limit of at most %d bytes; retry later",
                        shard,
                        RootMemory.MAX_BODY_BYTES);
            }
            if (pendingCount >= ApiLimits.MAX_CONCURRENT_WRITES) {
                throw new TrimfanException(
                        Code.RESOURCE_EXHAUSTED, "feature store shard %d: %s", shard, OVERLOADED.message());
            }
        }
    }
}
