package io.trimfan.bench.check;

/** A way in which a response can be wrong. One occurrence fails the run. */
public enum Violation {
    /** A result differs from the reference, has a score despite an absent feature, or names an unknown revision. */
    WRONG_SCORE,
    /** A partition is not listed exactly once, a result lacks scores, or {@code complete} is true although it is not. */
    SILENT_PARTIAL,
    /** A row revision was superseded more than 2 s before the request, or 30 s around a fault or overload. The same for an expired row, and with 1 s for the absence of a new one. */
    STALE_ROW,
    /** A result names a model, version or signature ID that its leaf could not have been running. */
    WRONG_VERSION,
    /** A candidate is listed as unscored for a reason that does not apply to the row revisions in the response. */
    UNJUSTIFIED_UNSCORED
}
