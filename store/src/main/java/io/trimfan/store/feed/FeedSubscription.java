package io.trimfan.store.feed;

/** A running change feed. */
public interface FeedSubscription extends AutoCloseable {
    /** Blocks until the feed has released its thread and its connection, if it has any. */
    @Override
    void close();
}
