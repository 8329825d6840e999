package io.trimfan.store.valkey;

import io.trimfan.store.backend.RowChange;
import org.jspecify.annotations.Nullable;

/** The progress of one change through the attempts of a commit. Only the committing thread accesses it. */
final class PendingChange {
    enum Stage {
        UNAPPLIED,
        /** A primary has the change, which must never be sent again: it could merge with other groups than before. */
        APPLIED,
        /** Every electable copy has the change. */
        REPLICATED
    }

    final RowChange change;
    Stage stage = Stage.UNAPPLIED;

    /** Whether the entity had a row. */
    boolean existed;

    /** Why the latest attempt left the change unapplied. */
    @Nullable
    Rejection rejection;

    /** The replication ID of the primary that inherited the applied change in a planned failover. */
    @Nullable
    String successorId;

    PendingChange(RowChange change) {
        this.change = change;
    }
}
