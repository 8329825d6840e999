package io.trimfan.store.backend;

import static io.trimfan.core.TrimfanException.invalidArgument;

import io.trimfan.core.catalog.FeatureGroup;
import io.trimfan.core.change.ChangeBatch;
import io.trimfan.core.change.EntityChange;
import io.trimfan.core.change.EntityKey;
import io.trimfan.core.change.StoredEntity;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.core.row.RowFormat;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** A change, and the layouts that the store must have before it. */
public record RowChange(EntityChange change, List<GroupLayout> layouts) {
    /** The approximate heap size of a queued change apart from its values. */
    public static final long OVERHEAD_BYTES = 256;

    public RowChange {
        for (GroupLayout layout : layouts) {
            FeatureGroup group = layout.getGroup();
            if (group.scope() != change.scope()) {
                throw invalidArgument(
                        "%s group '%s' cannot be written to %s id=%d",
                        group.scope(), group.name(), change.scope(), change.id());
            }
        }
    }

    /** Validates the row of {@code change}. */
    public static RowChange ofImport(EntityChange change, LongFunction<@Nullable GroupLayout> layoutResolver) {
        StoredEntity entity = change.content();
        return new RowChange(
                change,
                entity.hasRow() ? RowFormat.decode(entity.row(), layoutResolver).getLayouts() : List.of());
    }

    public EntityKey getKey() {
        return new EntityKey(change.scope(), change.id());
    }

    public long getHeapBytes() {
        return ChangeBatch.getEncodedSize(change) + OVERHEAD_BYTES;
    }
}
