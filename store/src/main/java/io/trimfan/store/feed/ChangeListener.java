package io.trimfan.store.feed;

import io.trimfan.core.feature.Scope;
import java.util.BitSet;

/**
 * The receiver of a change feed. Several of the store's threads call it, and it must not modify the arguments.
 *
 * <p>Times are those of {@link System#nanoTime}. Every entity is in one of {@link #SLOT_COUNT} hash slots. A feed
 * reports no failure: it stops sending proofs, and a later proof then leaves a gap after the last.
 */
public interface ChangeListener {
    int SLOT_COUNT = 16_384;

    /** The entities may have been written or deleted. A fetch that starts after this call sees the change. */
    void onChanges(Scope scope, long[] ids);

    /**
     * A row in {@code slots} that was current at any time from {@code fromNanos} on, and that {@link #onChanges} has not
     * named since, was still current at {@code toNanos}.
     */
    void onProof(BitSet slots, long fromNanos, long toNanos);

    /**
     * A failover may have discarded unacknowledged writes, so proofs do not apply to the rows in {@code slots} that a
     * server has sent since {@code fromNanos}, or will send for a fetch that is in progress.
     */
    void onRollback(BitSet slots, long fromNanos);
}
