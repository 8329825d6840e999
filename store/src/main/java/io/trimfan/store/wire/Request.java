package io.trimfan.store.wire;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.trimfan.core.change.EntityKey;
import io.trimfan.core.feature.Scope;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A client's message. A node answers each with one reply, in any order.
 *
 * @param <R> the reply, unless that is a {@link Reply.Failure}
 */
@SuppressWarnings("ArrayRecordComponent") // Messages are never compared or modified.
public sealed interface Request<R extends Reply> extends StoreMessage {
    /** The limit on the keys of a {@link Fetch}. */
    int MAX_KEY_COUNT = 1024;

    /** The time after which a client gives up a read. */
    long READ_TIMEOUT_NANOS = SECONDS.toNanos(5);

    /** The first message of a connection. {@code writeToken} is empty for a client that only reads. */
    record Hello(int version, String nodeToken, String writeToken) implements Request<Reply.Status> {
        @Override
        public String toString() {
            return "Hello[version=%d]".formatted(version);
        }
    }

    record ReadStatus() implements Request<Reply.Status> {}

    /**
     * Reads rows, once the replica has applied {@code minIndex}.
     *
     * @param linearizable whether the replica also waits until it has every write that was acknowledged before the request
     */
    record Fetch(long minIndex, boolean linearizable, List<EntityKey> keys) implements Request<Reply.Rows> {}

    /** Lists the entities that changed after a log index, once the replica has applied that index. */
    record ReadChanges(long afterIndex) implements Request<Reply.Changes> {
        /** Asks for no changes, but for the index to continue from. */
        public static final long NO_INDEX = -1;
    }

    /** Is linearizable. */
    record ReadLayout(long layoutId) implements Request<Reply.Layout> {}

    /** Is linearizable. */
    record SampleIds(Scope scope, int maxIdCount) implements Request<Reply.Sample> {}

    /**
     * Lists the {@link io.trimfan.store.backend.IdPage#SIZE} entities that follow {@code lastId} in the shard's own order, once the replica
     * has applied {@code minIndex}.
     */
    record ListIds(long minIndex, Scope scope, @Nullable Long lastId) implements Request<Reply.Sample> {}

    /** Reads about a megabyte of the first {@code keys} whole, once the replica has applied {@code minIndex}. The reply has absent ones too. */
    record ReadEntities(long minIndex, List<EntityKey> keys) implements Request<Reply.ScanPage> {}

    record ReadMoveMark(long minIndex) implements Request<Reply.Mark> {}

    /** Commits an encoded {@link io.trimfan.core.change.ChangeBatch}. */
    record Write(byte[] batch) implements Request<Reply.Committed> {}

    /**
     * Continues the connection's scan. The first request opens it, and returns the layouts.
     *
     * @param isImporter whether the client has started the shard's unfinished import, and so may read it
     */
    record Scan(boolean isImporter) implements Request<Reply.ScanPage> {}
}
