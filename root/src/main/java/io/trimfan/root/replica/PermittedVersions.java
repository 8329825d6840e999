package io.trimfan.root.replica;

import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.toUnmodifiableMap;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.trimfan.core.deployment.Deployment;
import io.trimfan.core.deployment.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;

/** The versions whose scores a response may carry: none that was withdrawn 30 s ago. Thread-safe, and reads take no lock. */
public final class PermittedVersions {
    /*
     * A superseded deployment stays valid for a grace period, so that partitions answer while their leaves load a rollback's target. A root
     * may hear of a change long after it was saved, so the period counts from the last time at which the root is sure to have known every
     * change. Deployments of undeployed models are not read, so all their versions count as withdrawn. See journal/bugs/withdrawn-versions.md.
     */
    private static final long GRACE_NANOS = SECONDS.toNanos(29);

    /** A change has reached a root that stays connected for this long afterwards. */
    private static final long MAX_DELIVERY_NANOS = SECONDS.toNanos(5);

    /** A longer interval between calls of {@link #recordRegistryConnection} is a disconnection, or a pause of the root. */
    private static final long MAX_CONNECTION_GAP_NANOS = SECONDS.toNanos(2);

    private record Superseded(Deployment deployment, long endNanos) {}

    private record State(Set<String> assignedModels, Map<String, Deployment> current, List<Superseded> superseded) {}

    private final LongSupplier clock;
    private volatile State state = new State(Set.of(), Map.of(), List.of());

    @GuardedBy("this")
    private long connectionStartNanos;

    @GuardedBy("this")
    private long lastConnectedNanos;

    /** The root has every change that was saved before this time. */
    @GuardedBy("this")
    private long synchronizedNanos;

    /** The root reads the registry after this call, and before its first request. */
    PermittedVersions(LongSupplier clock) {
        this.clock = clock;
        long nowNanos = clock.getAsLong();
        connectionStartNanos = nowNanos;
        lastConnectedNanos = nowNanos;
        synchronizedNanos = nowNanos;
    }

    /** Call at least once per second while the root is connected to the registry. */
    synchronized void recordRegistryConnection(long nowNanos) {
        if (nowNanos - lastConnectedNanos > MAX_CONNECTION_GAP_NANOS) {
            connectionStartNanos = nowNanos;
        }
        lastConnectedNanos = nowNanos;
        if (nowNanos - connectionStartNanos >= MAX_DELIVERY_NANOS) {
            synchronizedNanos = nowNanos - MAX_DELIVERY_NANOS;
        }
    }

    synchronized void updateDeployments(Topology topology, List<Deployment> deployments) {
        long nowNanos = clock.getAsLong();
        Set<String> assignedModels = Set.copyOf(topology.modelByPartition().values());
        Map<String, Deployment> current = deployments.stream()
                .filter(deployment -> assignedModels.contains(deployment.model()))
                .collect(toUnmodifiableMap(Deployment::model, deployment -> deployment));
        long endNanos = synchronizedNanos + GRACE_NANOS;
        List<Superseded> superseded = new ArrayList<>(state.superseded);
        superseded.removeIf(entry -> nowNanos - entry.endNanos >= 0);
        state.current.values().stream()
                .filter(deployment -> !deployment.equals(current.get(deployment.model())))
                .forEach(deployment -> superseded.add(new Superseded(deployment, endNanos)));
        state = new State(assignedModels, current, List.copyOf(superseded));
    }

    /** With {@code isUserVersion}, a canary by user has selected {@code version} for the request. */
    public boolean isPermitted(String model, String version, String leafId, boolean isUserVersion) {
        State known = state;
        Deployment deployment = known.current.get(model);
        if (deployment == null
                ? known.assignedModels.contains(model)
                : isPermitted(deployment, version, leafId, isUserVersion)) {
            return true;
        }
        long nowNanos = clock.getAsLong();
        return known.superseded.stream()
                .anyMatch(entry -> nowNanos - entry.endNanos < 0
                        && entry.deployment.model().equals(model)
                        && isPermitted(entry.deployment, version, leafId, isUserVersion));
    }

    private static boolean isPermitted(Deployment deployment, String version, String leafId, boolean isUserVersion) {
        return !deployment.isWithdrawnVersion(version, leafId)
                || (isUserVersion && version.equals(deployment.findUserCanaryVersion()));
    }
}
