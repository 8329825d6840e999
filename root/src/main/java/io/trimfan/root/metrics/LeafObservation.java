package io.trimfan.root.metrics;

import io.trimfan.transport.Message.TableStatus;
import java.util.OptionalDouble;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;

/** What all of a root's connections to one leaf have seen, for the status page. It has no series. Thread-safe. */
public final class LeafObservation {
    private final LongAdder answerCount = new LongAdder();
    private final LongAdder delayNanos = new LongAdder();
    private final AtomicBoolean failed = new AtomicBoolean();
    private volatile TableStatus tableStatus = TableStatus.NONE;

    /** Records the round trip of a frame or heartbeat, less the time of its scoring, which differs between models. */
    public void recordDelay(long nanos) {
        delayNanos.add(nanos);
        answerCount.increment();
    }

    /** Returns the mean delay since the previous call, or nothing without an answer. */
    public OptionalDouble drainMeanDelayMs() {
        long count = answerCount.sumThenReset();
        return count == 0 ? OptionalDouble.empty() : OptionalDouble.of(delayNanos.sumThenReset() / 1e6 / count);
    }

    /** Records that a connection could not be opened, or has broken. */
    public void recordFailure() {
        failed.set(true);
    }

    /** Returns whether there was a failure since the previous call. */
    public boolean drainFailure() {
        return failed.getAndSet(false);
    }

    public void setTableStatus(TableStatus status) {
        tableStatus = status;
    }

    public TableStatus getTableStatus() {
        return tableStatus;
    }
}
