package io.trimfan.node;

import com.google.common.base.Throwables;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends a node when one of its threads dies for lack of threads, direct memory or a class. The node would stay live without
 * that thread, so nothing would restart it. {@code -XX:+ExitOnOutOfMemoryError} covers only the heap and the metaspace.
 */
public final class FatalErrorHandler implements Thread.UncaughtExceptionHandler {
    private static final Logger LOG = LoggerFactory.getLogger(FatalErrorHandler.class);

    /** The same as that of {@code -XX:+ExitOnOutOfMemoryError}. */
    private static final int EXIT_CODE = 3;

    @Override
    public void uncaughtException(Thread thread, Throwable failure) {
        boolean isFatal = Throwables.getCausalChain(failure).stream()
                .anyMatch(cause -> cause instanceof OutOfMemoryError || cause instanceof LinkageError);
        try {
            LOG.error("Thread {} failed{}", thread.getName(), isFatal ? ", so this node exits" : "", failure);
        } finally {
            if (isFatal) {
                // Shutdown hooks need new threads, and may wait for the dead one.
                Runtime.getRuntime().halt(EXIT_CODE);
            }
        }
    }
}
