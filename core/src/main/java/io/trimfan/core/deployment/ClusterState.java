package io.trimfan.core.deployment;

import io.trimfan.core.catalog.Catalog;
import java.util.List;
import java.util.Map;

/**
 * A node's view of the registry.
 *
 * @param deployments by model, without history
 */
public record ClusterState(
        String clusterId,
        Catalog catalog,
        Topology topology,
        Map<String, Deployment> deployments,
        List<LeafEndpoint> leaves) {
    public ClusterState {
        deployments = Map.copyOf(deployments);
        leaves = List.copyOf(leaves);
    }
}
