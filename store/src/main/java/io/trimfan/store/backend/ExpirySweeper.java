package io.trimfan.store.backend;

import com.google.common.util.concurrent.Uninterruptibles;
import io.trimfan.core.change.EntityChange;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.IntFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a writer also remove what has expired, for a store that has no process of its own to do so. Many clients sweep,
 * which is safe because an expiry changes nothing the second time.
 */
public final class ExpirySweeper implements ChangeWriter {
    private static final Logger logger = LoggerFactory.getLogger(ExpirySweeper.class);

    private static final Duration INTERVAL = Duration.ofMillis(500);
    private static final int BATCH_SIZE = 1024;

    private final ChangeWriter writer;
    private final IntFunction<CompletableFuture<List<EntityChange>>> expiryFinder;
    private final Thread thread;

    /** {@code expiryFinder} returns the expiries that are due, up to the given count. */
    public ExpirySweeper(ChangeWriter writer, IntFunction<CompletableFuture<List<EntityChange>>> expiryFinder) {
        this.writer = writer;
        this.expiryFinder = expiryFinder;
        thread = Thread.ofVirtual().name("store-expiry").start(this::runSweeps);
    }

    private void runSweeps() {
        boolean failing = false;
        while (true) {
            try {
                Thread.sleep(INTERVAL);
                applyDueExpiries();
                failing = false;
            } catch (InterruptedException _) {
                return;
            } catch (ExecutionException | RuntimeException e) {
                if (!failing) {
                    logger.warn("Cannot remove the feature store's expired rows: {}", StoreFutures.describeCause(e));
                }
                failing = true;
            }
        }
    }

    private void applyDueExpiries() throws InterruptedException, ExecutionException {
        for (int count = BATCH_SIZE; count == BATCH_SIZE; ) {
            List<RowChange> expiries = expiryFinder.apply(BATCH_SIZE).get().stream()
                    .map(expiry -> new RowChange(expiry, List.of()))
                    .toList();
            count = expiries.size();
            if (count > 0) {
                writer.submitChanges(expiries).get();
            }
        }
    }

    @Override
    public CompletableFuture<StoreBackend.Commit> submitChanges(List<RowChange> changes) {
        return writer.submitChanges(changes);
    }

    @Override
    public void close() {
        thread.interrupt();
        Uninterruptibles.joinUninterruptibly(thread);
        writer.close();
    }
}
