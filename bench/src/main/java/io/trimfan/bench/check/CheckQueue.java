package io.trimfan.bench.check;

import com.google.common.base.Verify;
import io.trimfan.bench.driver.Exchange;
import io.trimfan.bench.driver.ExchangeLog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Divides a driver's log into batches, and sums their tallies. Each batch counts once, however often it is checked, so
 * a slow or lost checker costs only time. Thread-safe.
 */
public final class CheckQueue implements AutoCloseable {
    static final int BATCH_SIZE = 64;

    record Batch(int index, List<Exchange> exchanges) {}

    private final ExchangeLog.Reader reader;
    private final Map<Integer, Batch> pendingByIndex = new HashMap<>();
    private final Queue<Integer> unrepeatedIndexes = new ArrayDeque<>();
    private final Tally total = Tally.createEmpty();
    private int batchCount;
    private boolean isExhausted;

    public CheckQueue(Path logFile) throws IOException {
        reader = new ExchangeLog.Reader(logFile);
    }

    /** Returns a batch that nobody has taken, or null at the end of the log. */
    synchronized @Nullable Batch takeNewBatch() {
        try {
            List<Exchange> exchanges = isExhausted ? List.of() : reader.readExchanges(BATCH_SIZE);
            if (exchanges.isEmpty()) {
                isExhausted = true;
                return null;
            }
            Batch batch = new Batch(batchCount++, exchanges);
            pendingByIndex.put(batch.index(), batch);
            return batch;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Like {@link #takeNewBatch}, for a checker that may fail. {@link #takeLocalBatch} repeats what it leaves. */
    synchronized @Nullable Batch takeRemoteBatch() {
        Batch batch = takeNewBatch();
        if (batch != null) {
            unrepeatedIndexes.add(batch.index());
        }
        return batch;
    }

    /** Returns a new batch, or else one that a remote checker has not finished, or else null. */
    synchronized @Nullable Batch takeLocalBatch() {
        Batch batch = takeNewBatch();
        while (batch == null && !unrepeatedIndexes.isEmpty()) {
            batch = pendingByIndex.get(unrepeatedIndexes.remove());
        }
        return batch;
    }

    synchronized void completeBatch(int index, Tally tally) {
        if (pendingByIndex.remove(index) != null) {
            total.addAll(tally);
        }
    }

    synchronized Tally getTotal() {
        Verify.verify(isExhausted && pendingByIndex.isEmpty(), "batches %s are unchecked", pendingByIndex.keySet());
        return total;
    }

    @Override
    public synchronized void close() throws IOException {
        isExhausted = true;
        reader.close();
    }
}
