package io.trimfan.root.fetch;

import io.trimfan.core.change.EntityKey;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.row.Row;
import io.trimfan.store.FeatureStore;
import io.trimfan.store.RowRead;
import io.trimfan.store.backend.FetchPart;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** The read side of a feature store. */
public interface RowSource {
    /** Never blocks. */
    List<FetchPart<List<RowRead>>> startFetch(List<EntityKey> keys);

    /** See {@link FeatureStore#getShardCount}. */
    default int getShardCount() {
        return 1;
    }

    static RowSource of(FeatureStore store) {
        return new RowSource() {
            @Override
            public List<FetchPart<List<RowRead>>> startFetch(List<EntityKey> keys) {
                return store.fetchRecentRows(keys);
            }

            @Override
            public int getShardCount() {
                return store.getShardCount();
            }
        };
    }

    /** Returns a source that asks {@code fetcher} for the current rows of each scope. */
    static RowSource ofScopes(BiFunction<Scope, long[], CompletableFuture<@Nullable Row[]>> fetcher) {
        return keys -> FetchPart.startPartsByScope(
                keys,
                (scope, ids) -> fetcher.apply(scope, ids)
                        .thenApply(rows ->
                                Arrays.stream(rows).map(RowRead::ofCurrent).toList()));
    }

    /** Whether a new fetch of the same revision would make more of the values of {@code row} readable. Depends only on its shape. */
    default boolean hasHiddenValues(Row row) {
        return false;
    }
}
