package io.trimfan.stream;

import io.trimfan.core.catalog.Signature;
import java.util.List;

/**
 * A node's access to the publishers. A subscription reconnects by itself, and continues where it was. Only the thread of the
 * stream's scheduler may use it.
 */
public interface RowStream {
    /** One listener's stream. */
    interface Subscription {
        /** Whether a publisher has answered recently, even if it is still reading the store. */
        boolean isConnected();

        /** Ends the calls of the listener. */
        void close();
    }

    /** The stream of one table. */
    interface RowSubscription extends Subscription {
        /** Later rows have at most {@code features}, which must be among the current ones. No row is sent again for this. */
        void narrowFeatures(Signature features);

        /**
         * A paused subscription gets no rows beyond those in flight. When it resumes, it gets each ordinal that has changed
         * meanwhile once.
         */
        void setPaused(boolean paused);
    }

    /** Names the cluster, and the {@code host:port} of publishers that it has. Earlier addresses may still be tried. */
    void setPublishers(String clusterId, List<String> addresses);

    Subscription subscribeIndex(IndexListener listener);

    /** {@code features} are of scope candidate. */
    RowSubscription subscribeRows(Signature features, RowListener listener);
}
