package io.trimfan.store.wire;

import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.change.ChangeOutcome;
import io.trimfan.core.change.ChangeResult;
import io.trimfan.core.change.EncodedTransitions;
import io.trimfan.core.change.EntityChange;
import io.trimfan.core.change.EntityKey;
import io.trimfan.core.change.LiveRow;
import io.trimfan.core.change.MoveMark;
import io.trimfan.core.change.StoredEntity;
import io.trimfan.store.member.NodeStatus;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A node's answer to a {@link Request}. */
@SuppressWarnings("ArrayRecordComponent") // Messages are never compared or modified.
public sealed interface Reply extends StoreMessage {
    /** Returns how long before this reply its content last had every committed change. */
    default long ageNanos() {
        return 0;
    }

    record Failure(Code code, String message) implements Reply {}

    /** {@code timeMillis} is the shard's time, or null unless the shard takes batches with a deadline. */
    record Status(NodeStatus status, @Nullable Long timeMillis) implements Reply {}

    /**
     * Encoded rows as of {@code index} or later, with null for an entity that has none.
     *
     * @param ttlMillis each row's {@link io.trimfan.store.RowRead#ttlMillis}, or empty if none has one
     */
    record Rows(long index, long ageNanos, byte[] @Nullable [] rows, long[] ttlMillis) implements Reply {
        public LiveRow getRow(int position) {
            return new LiveRow(rows[position], ttlMillis.length == 0 ? StoredEntity.NEVER : ttlMillis[position]);
        }
    }

    /**
     * The entities that changed up to {@code index}.
     *
     * @param truncated whether changes are missing, because the history does not reach back to the requested index
     * @param complete whether the replica has no later changes. Otherwise {@code ageNanos} is 0 and proves nothing.
     */
    record Changes(long index, long ageNanos, boolean truncated, boolean complete, EncodedTransitions transitions)
            implements Reply {}

    /** {@code json} is null if the shard lacks the layout. */
    record Layout(byte @Nullable [] json) implements Reply {}

    record Mark(MoveMark mark) implements Reply {}

    record Sample(List<EntityKey> keys) implements Reply {}

    /** A majority of the voters has the batch on disk, at or before {@code index}. */
    record Committed(long index, List<ChangeResult> results) implements Reply {
        public List<ChangeOutcome> outcomes() {
            return ChangeResult.toOutcomes(results);
        }
    }

    /** The JSON of layouts, and entities as imports. */
    record ScanPage(List<byte[]> layouts, List<EntityChange> entities) implements Reply {}
}
