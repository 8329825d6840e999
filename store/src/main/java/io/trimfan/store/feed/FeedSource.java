package io.trimfan.store.feed;

import com.google.common.net.HostAndPort;
import io.trimfan.core.feature.Scope;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The servers of a replicated store, as a {@link ShardedFeed} needs them. No method blocks. */
public interface FeedSource {
    List<Shard> getShards();

    /** Completes once the server at {@code address} reports every later change to {@code sink}. */
    CompletableFuture<Subscription> subscribe(HostAndPort address, Sink sink);

    /** {@code authority} is null unless the primary is proven. */
    record Shard(
            HostAndPort primary,
            List<HostAndPort> replicas,
            BitSet slots,
            @Nullable Authority authority) {}

    /**
     * At {@code nanos}, the server run {@code runId} was a primary with every acknowledged write, and took this process's
     * reads.
     *
     * @param generation changes whenever the rows may have changed other than by a write
     */
    record Authority(String runId, long generation, long nanos) {}

    /**
     * A version of one server's data.
     *
     * @param stableSlots the slots that a primary owns and is not migrating; empty for a replica
     */
    record Position(String runId, String replicationId, long offset, BitSet stableSlots) {
        boolean hasReached(Position other) {
            return replicationId.equals(other.replicationId) && offset >= other.offset;
        }
    }

    /** Receives the changes of one server run, on any thread. */
    interface Sink {
        void onChanges(Scope scope, long[] ids);

        /** The server's data has changed in a way that is not reported, as in a full resynchronization. */
        void onReset();
    }

    /** The changes of one server run. */
    interface Subscription {
        /** Returns the server's present position, after the sink has received every change up to it. */
        CompletableFuture<Position> synchronize();

        /** False once changes may be missing for good. */
        boolean isOpen();

        void close();
    }
}
