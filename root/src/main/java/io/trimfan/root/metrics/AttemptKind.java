package io.trimfan.root.metrics;

/** Why a frame is sent. */
public enum AttemptKind {
    FIRST,
    /** The leaf rejected the previous frame's signature. */
    RESEND,
    /** Another replica is late. */
    HEDGE,
    /** Another replica failed. */
    FAILOVER
}
