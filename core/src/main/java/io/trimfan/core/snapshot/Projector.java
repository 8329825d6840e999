package io.trimfan.core.snapshot;

import static java.util.Objects.requireNonNull;

import io.trimfan.core.LruCache;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.column.Column;
import org.jspecify.annotations.Nullable;

/**
 * Builds the payloads of snapshots. Stored rows are transposed when a payload first needs them, and every further
 * signature of the same snapshot only copies columns. Only the latest snapshot's columns are kept, so returning to an
 * earlier one transposes it again. It needs no catalog: signatures and rows describe themselves. Not thread-safe.
 */
public final class Projector {
    private static final int MAX_PLAN_COUNT = 512;

    private final LruCache<Signature, ProjectionPlan> plans = new LruCache<>(MAX_PLAN_COUNT, ProjectionPlan::new);
    private final ColumnCache columnCache = new ColumnCache();
    private @Nullable SnapshotIndex index;
    private @Nullable Projection latestProjection;
    private InlineSchema schema = new InlineSchema(InlineFeatures.NONE);
    private long projectionCount;

    /** Returns a projection whose payload can be measured and written until a call with other arguments. */
    public Projection project(FeatureSnapshot snapshot, Signature signature) {
        if (index == null || !isLatest(snapshot)) {
            columnCache.invalidateColumns();
            index = indexSnapshot(snapshot);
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

    private SnapshotIndex indexSnapshot(FeatureSnapshot snapshot) {
        Column[] inlineColumns = schema.bindColumns(snapshot.inline());
        if (inlineColumns == null) {
            schema = new InlineSchema(snapshot.inline());
            inlineColumns = requireNonNull(schema.bindColumns(snapshot.inline()));
        }
        return new SnapshotIndex(snapshot, schema, inlineColumns, columnCache);
    }

    @SuppressWarnings("ReferenceEquality") // One request has one snapshot object; comparing content would be slow.
    private boolean isLatest(FeatureSnapshot snapshot) {
        return index != null && index.getSnapshot() == snapshot;
    }
}
