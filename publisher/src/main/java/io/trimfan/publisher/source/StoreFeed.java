package io.trimfan.publisher.source;

import io.trimfan.core.change.EntityKey;
import io.trimfan.core.feature.Scope;
import io.trimfan.store.feed.ChangeListener;
import io.trimfan.transport.Scheduler;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Passes the store's changes and proofs, in their order, to one {@link FeedLog} per shard on the publisher's thread. */
public final class StoreFeed implements ChangeListener {
    /** 32 MB, and 50 s of a fast backfill. */
    private static final int MAX_RETAINED_ID_COUNT = 1 << 22;

    private final Scheduler scheduler;
    private final List<FeedLog> logs;

    public StoreFeed(Scheduler scheduler, int shardCount) {
        this.scheduler = scheduler;
        logs = IntStream.range(0, shardCount)
                .mapToObj(_ -> new FeedLog(MAX_RETAINED_ID_COUNT / shardCount, scheduler.getNanoTime()))
                .toList();
    }

    static int computeShard(long id, int shardCount) {
        return new EntityKey(Scope.CANDIDATE, id).computeShard(shardCount);
    }

    /** Returns the logs by shard. */
    public List<FeedLog> getLogs() {
        return logs;
    }

    @Override
    public void onChanges(Scope scope, long[] ids) {
        if (scope != Scope.CANDIDATE || ids.length == 0) {
            return;
        }
        List<LongStream.Builder> idsByShard =
                Stream.generate(LongStream::builder).limit(logs.size()).toList();
        for (long id : ids) {
            idsByShard.get(computeShard(id, logs.size())).add(id);
        }
        scheduler.execute(() -> {
            for (int shard = 0; shard < logs.size(); shard++) {
                long[] shardIds = idsByShard.get(shard).build().toArray();
                if (shardIds.length > 0) {
                    logs.get(shard).addChanges(shardIds, scheduler.getNanoTime());
                }
            }
        });
    }

    @Override
    public void onProof(int shard, long fromNanos, long toNanos) {
        scheduler.execute(() -> logs.get(shard).addProof(fromNanos, toNanos));
    }
}
