package io.trimfan.stream;

import io.trimfan.resident.RowBlock;
import io.trimfan.resident.RowCopies;

/**
 * The receiver of a subscription to one of a leaf's tables. Only the subscriber's thread calls it. It also gets the superseded
 * rows that a root may still name. A row stays until another replaces it.
 */
public interface RowListener {
    /** Precedes the first ordinal that is at least the previous {@code ordinalCount}. Later ordinals are below this one. */
    void onOrdinalCount(int ordinalCount);

    void onRows(RowBlock block);

    void onCopies(RowCopies copies);

    /** The rows so far include every row of one batch. The first call ends the load. */
    void onBatchEnd();

    /** Returns how long a load that has reached {@code loadedFraction} of the ordinals should wait for other work. */
    default long computeLoadDelayNanos(double loadedFraction) {
        return 0;
    }

    /** Counts a message of {@code byteCount} bytes on the wire, other than a heartbeat, before its content is passed on. */
    void onBytes(int byteCount);
}
