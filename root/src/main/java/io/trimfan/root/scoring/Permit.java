package io.trimfan.root.scoring;

/** One admitted request's share of the root's concurrency limit. */
public interface Permit {
    long getAdmissionNanos();

    /** Returns the share. Idempotent, so every path that abandons a request may call it. */
    void release();
}
