package io.trimfan.root.metrics;

/** A timed interval of a request. */
public enum Stage {
    /** From admission until a worker starts the request: receiving, decoding and queueing. */
    QUEUE,
    /** From there until the snapshot is complete. */
    FETCH,
    /** From there until its batch starts. */
    BATCH,
    /** From the start of the batch until the first frame is handed to its socket. */
    FIRST_SEND,
    /** From the start of the batch until the batch's last frame is handed to its socket. */
    LAST_SEND,
    /** The part of {@code LAST_SEND} spent building payloads. */
    PROJECTION,
    /** From the last send until the result. */
    GATHER,
    /** From admission until the result. */
    TOTAL
}
