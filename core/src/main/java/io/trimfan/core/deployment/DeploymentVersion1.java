package io.trimfan.core.deployment;

import io.trimfan.core.deployment.HistoryEntry.Action;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A deployment in record version 1, for nodes that refuse unknown keys and know only canaries by leaf. It has no canary
 * in place of one by user, so they serve the stable version. Its JSON is also that of a valid {@link Deployment}.
 */
public record DeploymentVersion1(
        String model,
        Revision revision,
        String stableVersion,
        @Nullable LeafCanary canary,
        List<String> previousVersions,
        List<Change> history) {
    /** A {@link Canary} without a mode or start time. */
    public record LeafCanary(String version, double percent, List<String> leafIds) {}

    /** A {@link HistoryEntry} without a mode. */
    public record Change(
            Action action,
            Instant time,
            String user,
            String reason,
            String stableVersion,
            @Nullable String canaryVersion,
            double canaryPercent) {
        static Change of(HistoryEntry entry) {
            return new Change(
                    entry.action(),
                    entry.time(),
                    entry.user(),
                    entry.reason(),
                    entry.stableVersion(),
                    entry.canaryVersion(),
                    entry.canaryPercent());
        }
    }

    public static DeploymentVersion1 of(Deployment deployment) {
        Canary canary = deployment.canary();
        return new DeploymentVersion1(
                deployment.model(),
                deployment.revision(),
                deployment.stableVersion(),
                canary == null || canary.selectsUsers()
                        ? null
                        : new LeafCanary(canary.version(), canary.percent(), canary.leafIds()),
                deployment.previousVersions(),
                deployment.history().stream().map(Change::of).toList());
    }
}
