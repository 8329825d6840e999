package io.trimfan.core.deployment;

import io.trimfan.core.catalog.Catalog;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A node's view of the registry.
 *
 * @param deployments by model, without history
 * @param digests by model and version, for the versions that the deployments use
 * @param publishers the addresses of the publishers that have a registry session
 * @param deferredPartitions those whose first model a command is still deploying. A root asks one only once a leaf serves it.
 */
public record ClusterState(
        String clusterId,
        Catalog catalog,
        Topology topology,
        Map<String, Deployment> deployments,
        List<LeafEndpoint> leaves,
        Map<String, Map<String, String>> digests,
        List<String> publishers,
        Set<String> deferredPartitions) {
    public ClusterState {
        deployments = Map.copyOf(deployments);
        leaves = List.copyOf(leaves);
        digests = Map.copyOf(digests);
        publishers = List.copyOf(publishers);
        deferredPartitions = Set.copyOf(deferredPartitions);
    }

    public ClusterState(
            String clusterId,
            Catalog catalog,
            Topology topology,
            Map<String, Deployment> deployments,
            List<LeafEndpoint> leaves,
            Map<String, Map<String, String>> digests,
            List<String> publishers) {
        this(clusterId, catalog, topology, deployments, leaves, digests, publishers, Set.of());
    }

    public ClusterState(
            String clusterId,
            Catalog catalog,
            Topology topology,
            Map<String, Deployment> deployments,
            List<LeafEndpoint> leaves) {
        this(clusterId, catalog, topology, deployments, leaves, Map.of(), List.of());
    }

    public ClusterState withDeferredPartitions(Set<String> partitions) {
        return new ClusterState(clusterId, catalog, topology, deployments, leaves, digests, publishers, partitions);
    }

    /** Returns the digests of {@code model} by version. */
    public Map<String, String> getDigests(String model) {
        return digests.getOrDefault(model, Map.of());
    }
}
