package io.trimfan.store.feed;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a {@link ChangeFeed} on a thread of its own. */
public final class FeedThread implements FeedSubscription {
    private static final Logger logger = LoggerFactory.getLogger(FeedThread.class);

    private final ScheduledThreadPoolExecutor executor = new ScheduledThreadPoolExecutor(
            1, Thread.ofPlatform().name("store-feed").daemon().factory(), new ThreadPoolExecutor.DiscardPolicy());
    private final ChangeFeed feed;

    /** {@code feedFactory} receives the executor of the feed's thread. */
    public FeedThread(Function<Executor, ChangeFeed> feedFactory) {
        feed = feedFactory.apply(executor);
        var _ = executor.scheduleWithFixedDelay(this::poll, 0, ChangeFeed.POLL_INTERVAL_MILLIS, MILLISECONDS);
    }

    private void poll() {
        try {
            feed.poll();
        } catch (RuntimeException e) {
            logger.error("The change feed failed, and will be polled again", e);
        }
    }

    @Override
    public void close() {
        executor.close();
        feed.close();
    }
}
