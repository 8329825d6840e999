package io.trimfan.store;

import io.trimfan.core.change.EntityChange;
import io.trimfan.core.feature.Scope;
import io.trimfan.store.backend.RowChange;

/** A change of one entity, as a client asks for it. */
public sealed interface EntityEvent permits EntityWrite, EntityUpdate, EntityDeletion {
    /** A change without an event time applies in commit order. */
    long NO_EVENT_TIME = EntityChange.NO_EVENT_TIME;

    long id();

    /** Returns when the event happened at its source, since the Unix epoch, or {@link #NO_EVENT_TIME}. */
    long eventTimeMillis();

    /** Returns the approximate size of the new values. */
    long getByteCount();

    /** Encodes this event for a backend. A row that results from it gets {@code revision}. */
    RowChange toRowChange(Scope scope, long revision);
}
