package io.trimfan.core.deployment;

import com.fasterxml.jackson.annotation.JsonValue;
import java.time.Instant;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * One change to a deployment, with the versions that it resulted in.
 *
 * @param canaryPercent the share of users, or the actual share of leaves
 * @param canaryMode null without a canary, and in a record of version 1
 */
public record HistoryEntry(
        Action action,
        Instant time,
        String user,
        String reason,
        String stableVersion,
        @Nullable String canaryVersion,
        double canaryPercent,
        Canary.@Nullable Mode canaryMode) {
    /** Begins the reason of a rollback by {@code rollout run}. A key of its own would make earlier releases refuse the record. */
    public static final String AUTOMATIC_REASON_PREFIX = "automatic: ";

    /** Returns why {@code rollout run} made this rollback, or null for any other change. */
    public @Nullable String findAutomaticRollbackCause() {
        return action == Action.ROLLBACK && reason.startsWith(AUTOMATIC_REASON_PREFIX)
                ? reason.substring(AUTOMATIC_REASON_PREFIX.length())
                : null;
    }

    /** The command that made the change. */
    public enum Action {
        DEPLOY,
        CANARY,
        PROMOTE,
        ROLLBACK,
        UNDEPLOY;

        @JsonValue
        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }
}
