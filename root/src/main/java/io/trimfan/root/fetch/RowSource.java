package io.trimfan.root.fetch;

import io.trimfan.core.catalog.Scope;
import io.trimfan.core.row.Row;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The read side of a feature store. */
public interface RowSource {
    /** Returns, without blocking, a row for each ID, or null where the store has no such entity. */
    CompletableFuture<@Nullable Row[]> fetchRows(Scope scope, long[] ids);
}
