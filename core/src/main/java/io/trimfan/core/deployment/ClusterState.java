package io.trimfan.core.deployment;

import io.trimfan.core.catalog.Catalog;
import java.util.List;
import java.util.Map;

/**
 * A node's view of the registry.
 *
 * @param deployments by model, without history
 * @param digests by model and version, for the versions that the deployments use
 * @param publishers the addresses of the publishers that have a registry session
 */
public record ClusterState(
        String clusterId,
        Catalog catalog,
        Topology topology,
        Map<String, Deployment> deployments,
        List<LeafEndpoint> leaves,
        Map<String, Map<String, String>> digests,
        List<String> publishers) {
    public ClusterState {
        deployments = Map.copyOf(deployments);
        leaves = List.copyOf(leaves);
        digests = Map.copyOf(digests);
        publishers = List.copyOf(publishers);
    }

    public ClusterState(
            String clusterId,
            Catalog catalog,
            Topology topology,
            Map<String, Deployment> deployments,
            List<LeafEndpoint> leaves) {
        this(clusterId, catalog, topology, deployments, leaves, Map.of(), List.of());
    }

    /** Returns the digests of {@code model} by version. */
    public Map<String, String> getDigests(String model) {
        return digests.getOrDefault(model, Map.of());
    }
}
