package io.trimfan.store.move;

import java.util.List;

/** What a move needs of the cluster, and whom it tells of its progress. Every method may block. */
public interface MoveCoordinator {
    /** The states that a move passes, in order. A move may return to an earlier one until it is {@link #DECIDED}. */
    enum Step {
        CLAIMED,
        COPIED,
        VERIFIED,
        FIRST_SHARD_PAUSED,
        PAUSED,
        DRAINED,
        DECIDED,
        SOURCE_MOVED,
        ACTIVATED
    }

    /** Tells the cluster's nodes of the target, or throws if the move must not start. */
    void recordPendingMove();

    /**
     * Keeps the record from an abandonment that has not seen this run's marks, or throws if one has removed it. With {@code verified},
     * the nodes connect to the target.
     */
    void confirmPendingMove(boolean verified);

    /** Describes each node that has not connected to the target. */
    List<String> listUnpreparedNodes();

    void recordFinishedMove(List<Long> targetIndexes);

    /** Writes may be paused meanwhile, so this should return at once. */
    void reportStep(Step step);

    void reportProgress(String message);
}
