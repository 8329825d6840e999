package io.trimfan.store.backend;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.trimfan.core.change.EntityKey;
import io.trimfan.core.change.MoveMark;
import io.trimfan.core.change.StoredEntity;
import io.trimfan.core.feature.Scope;
import java.util.List;
import java.util.function.Consumer;

/** What an online move needs of its source and its target. Thread-safe. Every method blocks. */
public interface MoveAccess {
    /** The entities that have changed in any way but by an expiry. One thread uses it. */
    interface ChangeLog extends AutoCloseable {
        /**
         * Passes on every change that was committed before this call and that no earlier call has passed on. Later reads of this
         * instance include them. Returns false if changes may be missing, which they then stay.
         */
        boolean readChanges(Consumer<EntityKey> consumer);

        @Override
        void close();
    }

    int getShardCount();

    /** Returns a mark that is no older than this instance's last {@link #replaceMark} of the shard. */
    MoveMark readMark(int shard);

    /** Returns whether the shard had {@code expected}. The shard's mark is durable afterwards, whichever it is. */
    @CanIgnoreReturnValue
    boolean replaceMark(int shard, MoveMark expected, MoveMark next);

    /** The shards must be marked as {@code COPYING}. */
    ChangeLog openChangeLog();

    /** Like {@link StoreBackend#listIds}, but also lists every entity without a row. */
    IdPage listEntityIds(Scope scope, int shard, String cursor);

    /** Returns the entities of the first {@code keys}: at least one, and about a megabyte. There are 1 to 1,024 keys, of one shard. */
    List<StoredEntity> readEntities(List<EntityKey> keys);
}
