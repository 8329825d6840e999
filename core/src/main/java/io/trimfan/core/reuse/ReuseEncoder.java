package io.trimfan.core.reuse;

import io.trimfan.core.LruCache;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.core.row.GroupTrimmer;
import io.trimfan.core.row.PackedRows;
import io.trimfan.core.snapshot.Projection;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The root's side of row reuse. It never transposes a candidate row. Not thread-safe. */
public final class ReuseEncoder {
    private static final int MAX_SIGNATURE_COUNT = 512;
    private static final int MAX_TRIMMER_COUNT = 4_096;
    private static final int MAX_IDLE_BATCH_COUNT = 128;
    private static final int MAX_IDLE_BATCH_SIZE = 1 << 20;

    private record Conversion(GroupLayout source, GroupLayout target) {}

    private final LruCache<Signature, List<GroupLayout>> layouts =
            new LruCache<>(MAX_SIGNATURE_COUNT, ReuseFormat::createLayouts);
    private final LruCache<Conversion, GroupTrimmer> trimmers =
            new LruCache<>(MAX_TRIMMER_COUNT, key -> new GroupTrimmer(key.source(), key.target()));
    private final Deque<RowBatch> idleBatches = new ArrayDeque<>();

    /**
     * Returns the reuse form of {@code projection}, which outlives the projection and is valid until it is released. Returns
     * null if nothing can be reused: there are no rows, no candidate feature is read, or the caller replaced one.
     */
    public @Nullable ReusePayload preparePayload(Projection projection) {
        List<PackedRows> sources = projection.getCandidateGroups();
        if (sources.isEmpty()) {
            return null;
        }
        List<ReusePayload.Group> groups = new ArrayList<>(sources.size());
        for (GroupLayout target : layouts.getValue(projection.getSignature())) {
            PackedRows source = sources.get(groups.size());
            groups.add(new ReusePayload.Group(source, trimmers.getValue(new Conversion(source.layout(), target))));
        }
        RowBatch batch = idleBatches.isEmpty() ? new RowBatch() : idleBatches.pop();
        return new ReusePayload(projection, groups, batch, this::recycleBatch);
    }

    private void recycleBatch(RowBatch batch) {
        if (idleBatches.size() < MAX_IDLE_BATCH_COUNT && batch.getRetainedSize() <= MAX_IDLE_BATCH_SIZE) {
            idleBatches.push(batch);
        }
    }
}
