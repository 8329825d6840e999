package io.trimfan.store;

import io.trimfan.core.change.EntityChange;
import io.trimfan.core.feature.Scope;
import io.trimfan.store.backend.RowChange;
import java.util.List;

/** The deletion of every group of one entity, except those whose last write has a later event time. */
public record EntityDeletion(long id, long eventTimeMillis) implements EntityEvent {
    @Override
    public long getByteCount() {
        return 0;
    }

    @Override
    public RowChange toRowChange(Scope scope, long revision) {
        return new RowChange(EntityChange.ofDeletion(scope, id, eventTimeMillis), List.of());
    }
}
