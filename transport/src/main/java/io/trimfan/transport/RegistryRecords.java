package io.trimfan.transport;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.trimfan.core.deployment.Deployment;
import io.trimfan.core.deployment.Topology;
import io.trimfan.transport.Message.DesiredState;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The newest topology and deployments that a node has seen, from the registry or from a peer. Not thread-safe. */
public final class RegistryRecords {
    private final Map<String, Deployment> deployments = new TreeMap<>();
    private final Map<String, Map<String, String>> digestsByModel = new TreeMap<>();
    private Topology topology = Topology.EMPTY;

    /** Adopts the records of {@code update} that are newer, and returns whether there were any. */
    @CanIgnoreReturnValue
    public boolean mergeState(DesiredState update) {
        boolean changed = update.topology().revision().isAfter(topology.revision());
        if (changed) {
            topology = update.topology();
        }
        Deployment deployment = update.deployment();
        if (deployment != null && update.hasDeploymentUpdateFor(getModelState(deployment.model()))) {
            deployments.put(deployment.model(), deployment);
            digestsByModel.put(deployment.model(), update.digests());
            changed = true;
        }
        return changed;
    }

    public Topology getTopology() {
        return topology;
    }

    public List<Deployment> getDeployments() {
        return List.copyOf(deployments.values());
    }

    public DesiredState getDesiredState(String partition) {
        String model = topology.findModel(partition);
        return model == null ? new DesiredState(topology, null) : getModelState(model);
    }

    private DesiredState getModelState(String model) {
        return new DesiredState(topology, deployments.get(model), digestsByModel.getOrDefault(model, Map.of()));
    }
}
