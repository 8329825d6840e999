package io.trimfan.store.backend;

import com.google.common.net.HostAndPort;
import java.util.Locale;

/**
 * What a process knows about a Valkey or Redis store, which is one shard.
 *
 * @param runId identifies one run of the primary; empty if it did not answer
 * @param generation changes whenever the shard's rows may have changed other than by a write: after a restart, a
 *     failover or a restore
 * @param provenNanos the {@link System#nanoTime} at which {@code status} held
 * @param detail why the shard is not proven
 */
public record ShardState(
        HostAndPort primary, Status status, String runId, long generation, long provenNanos, String detail) {
    /** Only a proven shard is read or written. */
    public enum Status {
        /** The server is a primary, no failover can have replaced it, and it has every acknowledged commit. */
        PROVEN,
        UNPROVEN,
        /** The server lacks an acknowledged commit. */
        REGRESSED;

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }
}
