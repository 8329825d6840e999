package io.trimfan.store.feed;

import io.trimfan.core.feature.Scope;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A server that pushes its changes and keeps no history of them, as a {@link ServerFeed} needs it. No method blocks. */
public interface FeedSource {
    /** Returns null unless the server is a proven primary. */
    @Nullable
    Authority findAuthority();

    /** Completes once the server reports every later change to {@code sink}. */
    CompletableFuture<Subscription> subscribe(Sink sink);

    /**
     * At {@code nanos}, the server run {@code runId} was a primary with every acknowledged write, and took this process's
     * reads.
     *
     * @param generation changes whenever the rows may have changed other than by a write
     */
    record Authority(String runId, long generation, long nanos) {}

    /** Receives the changes of one server run, on any thread. */
    interface Sink {
        void onChanges(Scope scope, long[] ids);

        /** The server's data has changed in a way that is not reported, as in a flush. */
        void onReset();
    }

    /** The changes of one server run. */
    interface Subscription {
        /** Returns the server's run ID, once the sink has received every change from before this call. */
        CompletableFuture<String> synchronize();

        /** False once changes may be missing for good. */
        boolean isOpen();

        void close();
    }
}
