package io.trimfan.root.metrics;

/** How a fetch of the values of rows that a snapshot has only as revisions has ended. */
public enum LoadOutcome {
    LOADED,
    /** The store has another revision of a row, so the snapshot's values are unavailable. */
    CHANGED,
    /** The store did not answer in time. */
    FAILED
}
