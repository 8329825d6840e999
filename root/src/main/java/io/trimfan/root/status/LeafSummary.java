package io.trimfan.root.status;

import io.trimfan.core.deployment.Canary;
import io.trimfan.core.deployment.Deployment;
import io.trimfan.core.deployment.LeafRecord;
import io.trimfan.registry.admin.RegisteredLeaf;
import io.trimfan.root.scoring.RootStatus.Health;
import io.trimfan.root.scoring.RootStatus.ReplicaStatus;
import io.trimfan.root.status.ClusterReport.Rows;
import org.jspecify.annotations.Nullable;

/**
 * One leaf, from the root's connections to it and from its record in the registry.
 *
 * @param used whether the leaf is in this root's subset
 * @param delayMs see {@link LeafDelays}
 * @param note the cause of its state
 */
public record LeafSummary(
        String leafId,
        @Nullable String zone,
        State state,
        boolean used,
        @Nullable String version,
        @Nullable Double delayMs,
        @Nullable Double utilization,
        @Nullable String note) {
    private static final ClusterReport.Leaf UNOBSERVED = new ClusterReport.Leaf("", null, true, null, Rows.CURRENT);

    /** Of several that apply, the first. */
    public enum State {
        DOWN,
        UNRESPONSIVE,
        LOAD_FAILED,
        /** Connected, but loading its first version, draining or without a model. */
        NOT_SERVING,
        /** Keeps answering late. */
        SLOW,
        /** Silent at this moment, which is normal for short periods. */
        EJECTED,
        LOADING,
        LAGGING,
        CANARY,
        STABLE,
        OTHER,
        /** Outside the root's subset, and the registry has not been read. */
        UNKNOWN;

        /** A slow leaf still gets the requests that no other leaf can take. */
        boolean isFailed() {
            return this == DOWN || this == UNRESPONSIVE || this == NOT_SERVING;
        }
    }

    /** A leaf whose delay is at least {@code slowDelayMs} is slow. */
    static LeafSummary of(
            ReplicaStatus replica, @Nullable Deployment deployment, ClusterReport cluster, double slowDelayMs) {
        ClusterReport.Leaf observed = cluster.leaves().getOrDefault(replica.leafId(), UNOBSERVED);
        RegisteredLeaf registered = cluster.registry().leaves().get(replica.leafId());
        LeafRecord record = registered == null ? null : registered.record();
        boolean isDisconnected = replica.health() == Health.DISCONNECTED;
        boolean used = replica.health() != Health.STANDBY && (!isDisconnected || observed.failing());
        String version = used || record == null ? replica.version() : record.version();
        Double delayMs = used ? observed.delayMs() : null;
        String note = record == null ? null : record.error();
        State state;
        if (used ? isDisconnected : registered != null && record == null) {
            state = State.DOWN;
        } else if (replica.health() == Health.UNRESPONSIVE) {
            state = State.UNRESPONSIVE;
        } else if (note != null) {
            state = State.LOAD_FAILED;
        } else if (replica.health() == Health.NOT_SERVING) {
            state = State.NOT_SERVING;
        } else if (delayMs != null && delayMs >= slowDelayMs) {
            state = State.SLOW;
        } else if (replica.health() == Health.EJECTED) {
            state = State.EJECTED;
        } else if (registered != null && record != null && deployment != null && !registered.hasConverged(deployment)) {
            state = State.LOADING;
        } else if (used && observed.rows() != Rows.CURRENT) {
            state = State.LAGGING;
            note = observed.rows() == Rows.PAUSED ? "its stream is paused until its frames have paid for it" : null;
        } else {
            state = classifyVersion(version, deployment);
        }
        Double utilization = state == State.DOWN ? null : cluster.registry().findUtilization(replica.leafId());
        return new LeafSummary(replica.leafId(), observed.zone(), state, used, version, delayMs, utilization, note);
    }

    private static State classifyVersion(@Nullable String version, @Nullable Deployment deployment) {
        if (version == null) {
            return State.UNKNOWN;
        }
        if (deployment != null && version.equals(deployment.stableVersion())) {
            return State.STABLE;
        }
        Canary canary = deployment == null ? null : deployment.canary();
        return canary != null && version.equals(canary.version()) ? State.CANARY : State.OTHER;
    }
}
