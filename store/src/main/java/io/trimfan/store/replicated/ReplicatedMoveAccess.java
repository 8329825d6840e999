package io.trimfan.store.replicated;

import static io.trimfan.store.backend.StoreFutures.awaitResult;

import com.google.common.collect.Lists;
import io.trimfan.core.change.ChangeOutcome;
import io.trimfan.core.change.EntityChange;
import io.trimfan.core.change.EntityKey;
import io.trimfan.core.change.MoveMark;
import io.trimfan.core.change.StoredEntity;
import io.trimfan.core.feature.Scope;
import io.trimfan.store.backend.IdPage;
import io.trimfan.store.backend.MoveAccess;
import io.trimfan.store.backend.MoveProtocol;
import io.trimfan.store.wire.Reply;
import io.trimfan.store.wire.Request;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/** Every change of a mark returns a log index, which later reads wait for. So no read waits for a replica's next proof. */
final class ReplicatedMoveAccess implements MoveAccess {
    private final List<ShardClient> shards;
    private final BiFunction<ShardClient, EntityChange, Reply.Committed> committer;
    private final AtomicLongArray markIndexes;

    ReplicatedMoveAccess(List<ShardClient> shards, BiFunction<ShardClient, EntityChange, Reply.Committed> committer) {
        this.shards = shards;
        this.committer = committer;
        markIndexes = new AtomicLongArray(shards.size());
    }

    @Override
    public int getShardCount() {
        return shards.size();
    }

    @Override
    public MoveMark readMark(int shard) {
        return awaitResult(shards.get(shard).submitRead(new Request.ReadMoveMark(markIndexes.get(shard))))
                .mark();
    }

    @Override
    public boolean replaceMark(int shard, MoveMark expected, MoveMark next) {
        Reply.Committed commit = committer.apply(shards.get(shard), EntityChange.ofMoveMark(expected, next));
        markIndexes.accumulateAndGet(shard, commit.index(), Math::max);
        return commit.outcomes().contains(ChangeOutcome.APPLIED_TO_EXISTING);
    }

    long getMarkIndex(int shard) {
        return markIndexes.get(shard);
    }

    /** Returns an index that has every change that was committed before this call. */
    private long commitBarrier(int shard) {
        replaceMark(shard, MoveMark.NONE, MoveMark.NONE);
        return markIndexes.get(shard);
    }

    @Override
    public ChangeLog openChangeLog() {
        AtomicLongArray readIndexes = new AtomicLongArray(shards.size());
        MoveProtocol.runOnShards(0, shards.size(), shard -> readIndexes.set(shard, commitBarrier(shard)));
        return new ChangeLog() {
            private volatile boolean hasGap;

            @Override
            public boolean readChanges(Consumer<EntityKey> consumer) {
                Queue<EntityKey> keys = new ConcurrentLinkedQueue<>();
                try {
                    MoveProtocol.runOnShards(0, shards.size(), shard -> readShard(shard, keys));
                } finally {
                    keys.forEach(consumer);
                }
                return !hasGap;
            }

            private void readShard(int shard, Queue<EntityKey> keys) {
                for (long endIndex = commitBarrier(shard); !hasGap && readIndexes.get(shard) < endIndex; ) {
                    Reply.Changes changes =
                            awaitResult(shards.get(shard).submitRead(new Request.ReadChanges(readIndexes.get(shard))));
                    if (changes.truncated()) {
                        hasGap = true;
                    }
                    changes.transitions().decode().forEach(transition -> keys.add(transition.key()));
                    readIndexes.set(shard, changes.index());
                    // The page may reach beyond the barrier, and a read that lacked its changes would lose them.
                    markIndexes.accumulateAndGet(shard, changes.index(), Math::max);
                }
            }

            @Override
            public void close() {}
        };
    }

    @Override
    public IdPage listEntityIds(Scope scope, int shard, String cursor) {
        return awaitResult(shards.get(shard).listIds(scope, cursor, markIndexes.get(shard)));
    }

    @Override
    public List<StoredEntity> readEntities(List<EntityKey> keys) {
        ShardClient shard = shards.get(keys.getFirst().computeShard(shards.size()));
        long minIndex =
                Math.max(markIndexes.get(shard.getShard()), shard.getOwnWrites().getMaxIndex(keys));
        return Lists.transform(
                awaitResult(shard.submitRead(new Request.ReadEntities(minIndex, keys)))
                        .entities(),
                EntityChange::content);
    }
}
