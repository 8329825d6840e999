package io.trimfan.root.canary;

import static java.util.stream.Collectors.toUnmodifiableMap;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import io.trimfan.core.canary.CanaryReport;
import io.trimfan.core.deployment.Deployment;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The canaries that a root knows of. Thread-safe: the request path reads an immutable map without a lock. */
public final class RunningCanaries {
    private volatile Map<String, RunningCanary> canaryByModel = Map.of();
    private volatile Map<String, String> stableVersionByModel = Map.of();
    private volatile Map<String, Deployment> deploymentByModel = Map.of();

    public synchronized void updateDeployments(List<Deployment> deployments) {
        ImmutableMap.Builder<String, RunningCanary> updated = ImmutableMap.builder();
        for (Deployment deployment : deployments) {
            String model = deployment.model();
            if (deployment.canary() != null) {
                updated.put(
                        model,
                        RunningCanary.of(
                                model,
                                deployment.stableVersion(),
                                deployment.canary(),
                                canaryByModel.get(model),
                                !stableVersionByModel.containsKey(model)));
            }
        }
        deploymentByModel =
                deployments.stream().collect(toUnmodifiableMap(Deployment::model, deployment -> deployment));
        // In this order, a request that no longer sees a promoted canary sees it as stable.
        stableVersionByModel =
                deployments.stream().collect(toUnmodifiableMap(Deployment::model, Deployment::stableVersion));
        canaryByModel = updated.buildOrThrow();
    }

    /** Returns one request's part in each canary, by model. {@code requestId} must be random. */
    public Map<String, CanaryAssignment> assignRequest(long userId, long requestId) {
        Map<String, RunningCanary> canaries = canaryByModel;
        return canaries.isEmpty()
                ? Map.of()
                : new HashMap<>(
                        Maps.transformValues(canaries, canary -> new CanaryAssignment(canary, userId, requestId)));
    }

    /** Whether the last known deployment of {@code model} has {@linkplain Deployment#isWithdrawnVersion withdrawn} the version. */
    public boolean isWithdrawnVersion(String model, String version, String leafId) {
        Deployment deployment = deploymentByModel.get(model);
        return deployment != null && deployment.isWithdrawnVersion(version, leafId);
    }

    public boolean isStableVersion(String model, String version) {
        return version.equals(stableVersionByModel.get(model));
    }

    public List<CanaryReport> createReports() {
        return canaryByModel.values().stream().map(RunningCanary::createReport).toList();
    }
}
