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
    private Topology topology = Topology.EMPTY;

    /** Adopts the records of {@code update} that are newer, and returns whether there were any. */
    @CanIgnoreReturnValue
    public boolean mergeState(DesiredState update) {
        boolean changed = update.topology().revision().isAfter(topology.revision());
        if (changed) {
            topology = update.topology();
        }
        Deployment deployment = update.deployment();
        if (deployment != null) {
            Deployment known = deployments.get(deployment.model());
            if (known == null || deployment.supersedes(known)) {
                deployments.put(deployment.model(), deployment);
                changed = true;
            }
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
        return DesiredState.of(topology, deployments, partition);
    }
}
