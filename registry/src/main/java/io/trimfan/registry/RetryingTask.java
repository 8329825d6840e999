package io.trimfan.registry;

import com.google.common.util.concurrent.Uninterruptibles;
import io.trimfan.core.TrimfanException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs an action on its own thread until it succeeds. Requests that arrive meanwhile cause one more run. */
final class RetryingTask implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(RetryingTask.class);
    private static final int MIN_RETRY_DELAY_MILLIS = 100;
    private static final int MAX_RETRY_DELAY_MILLIS = 1000;
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(1);

    private final Semaphore requests = new Semaphore(0);
    private final Runnable action;
    private final Thread thread;
    private @Nullable String loggedError;

    RetryingTask(String name, Runnable action) {
        this.action = action;
        thread = Thread.ofPlatform().name(name).daemon().start(this::runLoop);
    }

    void requestRun() {
        requests.release();
    }

    private void runLoop() {
        try {
            while (true) {
                requests.acquire();
                requests.drainPermits();
                while (!tryAction()) {
                    Thread.sleep(ThreadLocalRandom.current().nextInt(MIN_RETRY_DELAY_MILLIS, MAX_RETRY_DELAY_MILLIS));
                }
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private boolean tryAction() {
        try {
            action.run();
            loggedError = null;
            return true;
        } catch (RuntimeException e) {
            if (!thread.isInterrupted() && !Objects.equals(loggedError, e.toString())) {
                loggedError = e.toString();
                LOGGER.atWarn()
                        .setCause(e instanceof TrimfanException ? null : e)
                        .log("{} failed and will retry: {}", thread.getName(), e.getMessage());
            }
            return false;
        }
    }

    @Override
    public void close() {
        thread.interrupt();
        Uninterruptibles.joinUninterruptibly(thread, STOP_TIMEOUT);
    }
}
