package io.trimfan.publisher.source;

import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.deployment.StoreIdentity;
import io.trimfan.core.feature.Scope;
import io.trimfan.store.FeatureStore;
import io.trimfan.store.RowRead;
import io.trimfan.store.backend.IdPage;
import io.trimfan.store.feed.ChangeListener;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** What a publisher needs of the feature store. No method blocks, and any thread may complete a future or call the listener. */
public interface CandidateStore {
    /** The limit on the IDs of one fetch. */
    int MAX_FETCH_SIZE = 1024;

    static CandidateStore of(FeatureStore store) {
        return new CandidateStore() {
            @Override
            public int getShardCount() {
                return store.getShardCount();
            }

            @Override
            public StoreIdentity getIdentity() {
                return store.getIdentity();
            }

            @Override
            public void subscribe(ChangeListener listener) {
                if (!store.subscribe(listener)) {
                    throw new TrimfanException(
                            Code.FAILED_PRECONDITION,
                            "the feature store's URI has change_feed=off, but a publisher needs the change feed;"
                                    + " remove that parameter, or run without publishers and with --row-reuse off");
                }
            }

            @Override
            public CompletableFuture<IdPage> listIds(int shard, String cursor) {
                return store.listIds(Scope.CANDIDATE, shard, cursor);
            }

            @Override
            public CompletableFuture<List<RowRead>> fetchRows(long[] ids) {
                return store.fetchReportedRows(Scope.CANDIDATE, ids);
            }
        };
    }

    int getShardCount();

    StoreIdentity getIdentity();

    /** The times of the proofs are those of the publisher's scheduler. */
    void subscribe(ChangeListener listener);

    /** See {@link FeatureStore#listIds}. */
    CompletableFuture<IdPage> listIds(int shard, String cursor);

    /** See {@link FeatureStore#fetchReportedRows}. The IDs are of one shard. */
    CompletableFuture<List<RowRead>> fetchRows(long[] ids);
}
