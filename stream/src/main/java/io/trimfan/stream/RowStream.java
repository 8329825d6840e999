package io.trimfan.stream;

import io.trimfan.core.catalog.Signature;
import io.trimfan.transport.TablePosition;
import java.util.List;

/**
 * A node's access to the publishers. A subscription reconnects by itself, and continues where it was. Only the thread of the
 * stream's scheduler may use it.
 */
public interface RowStream {
    /** A byte allowance that no stream reaches. */
    long UNLIMITED_BYTES = Long.MAX_VALUE;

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
         * The listener has dropped its rows from {@code ordinalCount} on, which is its count from now on. It gets any of them that a
         * publisher still has again.
         */
        void truncateOrdinals(int ordinalCount);

        /**
         * Lets the subscription receive {@code byteCount} more bytes, and the row that reaches them. It starts without a limit. One that has
         * waited gets each ordinal that has changed meanwhile once.
         */
        void setByteAllowance(long byteCount);

        /** Whether it has received all of its allowance. */
        boolean isAllowanceSpent();

        /** Returns which rows the listener has got. A fork can void some, or all. */
        TablePosition getPosition();
    }

    /** Names the cluster, and the {@code host:port} of publishers that it has. Earlier addresses may still be tried. */
    void setPublishers(String clusterId, List<String> addresses);

    /** Keeps the connections to the publishers open from now on, also without a subscription. */
    ResidentSetChannel openResidentSetChannel();

    Subscription subscribeIndex(IndexListener listener);

    /** {@code features} are of scope candidate. */
    RowSubscription subscribeRows(Signature features, RowListener listener);
}
