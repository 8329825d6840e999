package io.trimfan.root.canary;

import io.trimfan.core.deployment.Canary;
import io.trimfan.core.deployment.Deployment;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The canaries that a root knows of. Thread-safe: the request path reads an immutable map without a lock. */
public final class RunningCanaries {
    private volatile Map<String, Canary> canaryByModel = Map.of();

    public synchronized void updateDeployments(List<Deployment> deployments) {
        Map<String, Canary> updated = new HashMap<>();
        for (Deployment deployment : deployments) {
            if (deployment.canary() != null) {
                updated.put(deployment.model(), deployment.canary());
            }
        }
        canaryByModel = Map.copyOf(updated);
    }

    /** Returns one request's part in each canary, by model. */
    public Map<String, CanaryAssignment> assignRequest(long userId) {
        Map<String, Canary> canaries = canaryByModel;
        if (canaries.isEmpty()) {
            return Map.of();
        }
        Map<String, CanaryAssignment> assignments = new HashMap<>();
        canaries.forEach((model, canary) ->
                assignments.put(model, new CanaryAssignment(canary, Canary.hashUser(model, userId))));
        return assignments;
    }
}
