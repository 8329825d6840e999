package io.trimfan.cli;

import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.Appender;
import ch.qos.logback.core.UnsynchronizedAppenderBase;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Writes events on its own thread, so that a full pipe or a stalled disk blocks no thread that serves. Unlike with Logback's
 * {@code AsyncAppender}, a caller waits briefly while the output works, so the last lines before a halt are not lost.
 */
final class NonBlockingAppender extends UnsynchronizedAppenderBase<ILoggingEvent> {
    static final int QUEUE_CAPACITY = 8_192;
    private static final Duration MAX_WAIT = Duration.ofMillis(20);

    private final Appender<ILoggingEvent> delegate;
    private final ThreadPoolExecutor writer = new ThreadPoolExecutor(
            1,
            1,
            0,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(QUEUE_CAPACITY),
            Thread.ofPlatform().name("log-writer").daemon().factory());

    /** The latest write for which a caller has waited in vain. */
    private volatile CountDownLatch lateWrite = new CountDownLatch(0);

    NonBlockingAppender(Appender<ILoggingEvent> delegate) {
        this.delegate = delegate;
        // A node must be able to log that it cannot create threads.
        writer.prestartCoreThread();
    }

    @Override
    protected void append(ILoggingEvent event) {
        event.prepareForDeferredProcessing();
        CountDownLatch written = new CountDownLatch(1);
        try {
            writer.execute(() -> {
                delegate.doAppend(event);
                written.countDown();
            });
        } catch (RejectedExecutionException _) {
            // The queue is full.
            return;
        }
        if (lateWrite.getCount() == 0 && !Uninterruptibles.awaitUninterruptibly(written, MAX_WAIT)) {
            lateWrite = written;
        }
    }
}
