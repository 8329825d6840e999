package io.trimfan.store.move;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Sets;
import com.google.common.util.concurrent.RateLimiter;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.change.EntityKey;
import io.trimfan.store.backend.MoveAccess;
import io.trimfan.store.backend.StoreFutures;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Brings a move's target up to its source in rounds, each of which copies the changes since the last. One thread uses it, and every method blocks. */
final class SourceFollower implements AutoCloseable {
    /** The change log has a gap, so any entity may differ. */
    static final class ChangeGapException extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    private static final Logger logger = LoggerFactory.getLogger(SourceFollower.class);

    private static final int MAX_KEYS_PER_ROUND = 32_768;
    private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration RETRY_DELAY = Duration.ofMillis(200);

    private final MoveAccess.ChangeLog log;
    private final EntityCopier copier;
    private final @Nullable RateLimiter rateLimiter;

    /** The entities that the log has named since they were last copied. */
    private final Set<EntityKey> changedKeys = new HashSet<>();

    /** The entities that a comparison has found different, until the log has had a chance to name them. */
    private final Set<EntityKey> differences = new HashSet<>();

    private long unexplainedCount;

    /** {@code rowsPerSecond} limits the listed entities, or is 0. */
    SourceFollower(MoveAccess source, EntityCopier copier, int rowsPerSecond) {
        log = source.openChangeLog();
        this.copier = copier;
        rateLimiter = rowsPerSecond == 0 ? null : RateLimiter.create(rowsPerSecond);
    }

    /**
     * Compares every entity of {@code store}, which is the source or the target, and copies those that differ. Returns how many of
     * those the source had not changed since they were copied.
     *
     * @param progressListener receives the number of listed entities after each round
     */
    @CanIgnoreReturnValue
    long compareEntities(MoveAccess store, LongConsumer progressListener) {
        KeyListing listing = new KeyListing(store);
        int roundSize = rateLimiter == null
                ? MAX_KEYS_PER_ROUND
                : Math.clamp((long) rateLimiter.getRate() / 5, 1, MAX_KEYS_PER_ROUND);
        unexplainedCount = 0;
        for (long listedCount = 0; ; ) {
            List<EntityKey> keys = retryOperation(() -> listing.readKeys(roundSize));
            if (rateLimiter != null && !keys.isEmpty()) {
                rateLimiter.acquire(keys.size());
            }
            var _ = retryOperation(() -> runRound(keys));
            listedCount += keys.size();
            progressListener.accept(listedCount);
            if (keys.isEmpty()) {
                return unexplainedCount;
            }
        }
    }

    /** Like {@link #copyChanges}, but outlasts a fault of either store. */
    Duration copyChangesWithRetries() {
        return retryOperation(() -> runRound(List.of()));
    }

    /** Copies every change that was committed before this call. */
    void copyChanges() {
        var _ = runRound(List.of());
    }

    /** Returns the round's duration. */
    private Duration runRound(List<EntityKey> listedKeys) {
        Stopwatch stopwatch = Stopwatch.createStarted();
        if (!log.readChanges(changedKeys::add)) {
            throw new ChangeGapException();
        }
        unexplainedCount += Sets.difference(differences, changedKeys).size();
        differences.clear();
        Set<EntityKey> comparedKeys = new HashSet<>(listedKeys);
        comparedKeys.removeIf(changedKeys::contains);
        copier.copyEntities(changedKeys, comparedKeys, differences);
        changedKeys.clear();
        return stopwatch.elapsed();
    }

    /** Repeats {@code operation} after a transient failure, for at most {@link #RETRY_TIMEOUT}. */
    static <T> T retryOperation(Supplier<T> operation) {
        long startNanos = System.nanoTime();
        while (true) {
            try {
                return operation.get();
            } catch (TrimfanException e) {
                if (!isTransient(e) || StoreFutures.hasElapsed(startNanos, RETRY_TIMEOUT)) {
                    throw e;
                }
                logger.warn("A step of the move failed, and will be repeated: {}", e.getMessage());
                Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
            }
        }
    }

    static boolean isTransient(TrimfanException failure) {
        return failure.getCode() == Code.UNAVAILABLE || failure.getCode() == Code.RESOURCE_EXHAUSTED;
    }

    @Override
    public void close() {
        log.close();
    }
}
