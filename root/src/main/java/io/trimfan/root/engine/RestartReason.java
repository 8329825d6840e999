package io.trimfan.root.engine;

/** What a snapshot lacks, so that its request must start again. */
enum RestartReason {
    /** Groups that a leaf has begun to read since the fetch. */
    GROUPS,
    /** The values of the rows that a lagging leaf lacks. */
    SOME_VALUES,
    /** The values of every row, for a frame that is not resident. */
    ALL_VALUES
}
