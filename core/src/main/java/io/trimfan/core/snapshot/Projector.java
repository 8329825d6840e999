package io.trimfan.core.snapshot;

import io.trimfan.core.LruCache;
import io.trimfan.core.catalog.Signature;
import org.jspecify.annotations.Nullable;

/**
 * Builds the payloads of snapshots. Stored rows are transposed when a payload first needs them, and every further
 * signature of the same snapshot only copies columns. Only the latest snapshot's columns are kept, so returning to an
 * earlier one transposes it again. It needs no catalog: signatures and rows describe themselves. Not thread-safe.
 */
public final class Projector {
    private static final int MAX_PLAN_COUNT = 512;

    private final LruCache<Signature, ProjectionPlan> plans = new LruCache<>(MAX_PLAN_COUNT, ProjectionPlan::of);
    private final ColumnCache columnCache = new ColumnCache();
    private @Nullable SnapshotIndex index;
    private @Nullable Projection latestProjection;
    private long projectionCount;

    /** Returns a projection whose payload can be measured and written until a call with other arguments. */
    public Projection project(FeatureSnapshot snapshot, Signature signature) {
        if (index == null || !isLatest(snapshot)) {
            columnCache.invalidateColumns();
            index = new SnapshotIndex(snapshot, columnCache);
        } else if (latestProjection != null && latestProjection.getSignature().equals(signature)) {
            return latestProjection;
        }
        long sequenceNumber = ++projectionCount;
        latestProjection = new Projection(index, plans.getValue(signature), () -> projectionCount == sequenceNumber);
        return latestProjection;
    }

    /** Drops the references to {@code snapshot}, whose rows may be views that keep much larger arrays in memory. */
    public void releaseSnapshot(FeatureSnapshot snapshot) {
        if (isLatest(snapshot)) {
            index = null;
            latestProjection = null;
            columnCache.invalidateColumns();
        }
    }

    @SuppressWarnings("ReferenceEquality") // One request has one snapshot object; comparing content would be slow.
    private boolean isLatest(FeatureSnapshot snapshot) {
        return index != null && index.getSnapshot() == snapshot;
    }
}
