package io.trimfan.store.backend;

import static io.trimfan.core.TrimfanException.invalidArgument;

import io.trimfan.core.catalog.Scope;
import io.trimfan.core.row.PackedGroup;
import io.trimfan.core.row.RowFormat;
import java.util.List;

/**
 * The write or deletion of one entity.
 *
 * @param groups the groups to replace; empty for a deletion
 * @param encodedRow the row to store if the entity has no other group; empty for a deletion
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared, and a copy would double the cost of a bulk load.
public record RowChange(Scope scope, long id, long revision, List<PackedGroup> groups, byte[] encodedRow) {
    /** The approximate heap size of a queued change apart from its values. */
    public static final long OVERHEAD_BYTES = 256;

    public static RowChange ofWrite(Scope scope, long id, long revision, List<PackedGroup> groups) {
        for (PackedGroup group : groups) {
            if (group.layout().getGroup().scope() != scope) {
                throw invalidArgument(
                        "%s group '%s' cannot be written to %s id=%d",
                        group.layout().getGroup().scope(),
                        group.layout().getGroup().name(),
                        scope,
                        id);
            }
        }
        return new RowChange(scope, id, revision, groups, RowFormat.encode(revision, groups));
    }

    public static RowChange ofDeletion(Scope scope, long id) {
        return new RowChange(scope, id, 0, List.of(), new byte[0]);
    }

    public boolean isDeletion() {
        return groups.isEmpty();
    }
}
