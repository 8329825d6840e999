package io.trimfan.root.scoring;

/** A requested partition without a validated answer. */
public record MissingPartition(String partition, Reason reason) {
    /** Why the last attempt failed. */
    public enum Reason {
        /** No replica answered in time. */
        DEADLINE_EXCEEDED,
        /** No replica is connected and serving the model. */
        UNAVAILABLE,
        /** The send queue of every replica is full. */
        OVERLOADED,
        /** The partition has no model assigned. */
        NO_MODEL,
        /** Every resend was rejected, because the leaves kept changing versions. */
        SIGNATURE_MISMATCH,
        /** The model's features for this request exceed the frame size limit. */
        PAYLOAD_TOO_LARGE,
        /** The user's row could not be fetched, and the request is too large to list each candidate as unscored. */
        FETCH_FAILED
    }
}
