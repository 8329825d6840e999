package io.trimfan.store.feed;

/** One subscription to a store's changes. A single thread makes all calls. */
public interface ChangeFeed extends AutoCloseable {
    long POLL_INTERVAL_MILLIS = 100;

    /** Does the periodic work: connecting, reading and proving. */
    void poll();

    @Override
    void close();
}
