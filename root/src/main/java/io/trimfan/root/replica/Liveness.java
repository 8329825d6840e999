package io.trimfan.root.replica;

import static java.util.concurrent.TimeUnit.SECONDS;

/** How long a leaf has owed an answer on one connection, and when the connection needs a heartbeat. */
final class Liveness {
    static final long HEARTBEAT_INTERVAL_NANOS = SECONDS.toNanos(3);

    /** Ejection already keeps traffic away from a silent leaf, so closing can wait until a pause is implausible. */
    static final long SILENCE_TIMEOUT_NANOS = SECONDS.toNanos(10);

    /** The first is the announcement that ends the handshake. */
    private int owedAnswerCount = 1;

    /** The later of the last message received and the start of the wait for the next. */
    private long lastActivityNanos;

    Liveness(long nowNanos) {
        lastActivityNanos = nowNanos;
    }

    void recordRequest(long nowNanos) {
        if (owedAnswerCount++ == 0) {
            lastActivityNanos = nowNanos;
        }
    }

    void recordAnswer() {
        owedAnswerCount--;
    }

    void recordMessage(long nowNanos) {
        lastActivityNanos = nowNanos;
    }

    long getSilenceNanos(long nowNanos) {
        return owedAnswerCount > 0 ? Math.max(0, nowNanos - lastActivityNanos) : 0;
    }

    boolean isHeartbeatDue(long nowNanos) {
        return nowNanos - lastActivityNanos > HEARTBEAT_INTERVAL_NANOS;
    }
}
