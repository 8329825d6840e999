package io.trimfan.root.scoring;

/** One admitted request's share of the root's capacity. */
public interface Permit {
    /** Returns when the deadline started. */
    long getAdmissionNanos();

    /** Moves the start of the deadline back by the time for which the request had waited before the root read it. */
    default void recordSocketWait(long waitNanos) {}

    /**
     * Marks the end of the upload. The request then counts as in progress until the caller releases the permit, so that the
     * wait to encode its response counts too.
     *
     * @throws io.trimfan.core.TrimfanException if the root has reached its limit during the upload
     */
    default void acceptBody() {}

    /** Estimates the request's memory from its own connection's rows, so that another's large rows cannot get it refused. */
    default void useRowSize(RecentRowSize connectionRowSize) {}

    /**
     * Call before a response is encoded, and before it is sent.
     *
     * @throws io.trimfan.core.TrimfanException if the root's load has made the response late
     */
    default void checkDeadline() {}

    /** Returns the share. Idempotent, so every path that abandons a request may call it. */
    void release();
}
