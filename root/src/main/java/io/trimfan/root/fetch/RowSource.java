package io.trimfan.root.fetch;

import io.trimfan.core.catalog.Scope;
import io.trimfan.core.snapshot.RowFetch;

/** The read side of a feature store. */
public interface RowSource {
    /** Never blocks. */
    RowFetch startFetch(Scope scope, long[] ids);
}
