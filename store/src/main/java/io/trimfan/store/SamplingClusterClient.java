package io.trimfan.store;

import com.google.common.collect.Iterables;
import io.lettuce.core.RedisURI;
import io.lettuce.core.cluster.RedisClusterClient;
import io.lettuce.core.cluster.models.partitions.Partitions;
import io.lettuce.core.cluster.models.partitions.RedisClusterNode;
import io.lettuce.core.cluster.models.partitions.RedisClusterNode.NodeFlag;
import io.lettuce.core.resource.ClientResources;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;

/**
 * Reads a cluster's topology from a few random nodes. Lettuce alone asks either every node, which takes quadratic time
 * and memory, or only the seeds, which may have failed. See journal/store-replicas.md.
 */
final class SamplingClusterClient extends RedisClusterClient {
    private static final int SAMPLE_SIZE = 3;

    private final List<RedisURI> seedUris;
    private volatile List<RedisURI> nodeUris = List.of();

    SamplingClusterClient(ClientResources resources, List<RedisURI> seedUris) {
        super(resources, seedUris);
        this.seedUris = seedUris;
    }

    @Override
    protected Iterable<RedisURI> getTopologyRefreshSource() {
        // A seed's host name still resolves after every node has changed its address.
        return nodeUris.isEmpty()
                ? seedUris
                : Iterables.concat(sampleUris(seedUris, 1), sampleUris(nodeUris, SAMPLE_SIZE));
    }

    @Override
    protected boolean useDynamicRefreshSources() {
        return false;
    }

    @Override
    protected Partitions determinePartitions(Partitions current, Map<RedisURI, Partitions> topologyViews) {
        Partitions partitions = super.determinePartitions(current, topologyViews);
        nodeUris = partitions.stream()
                .filter(node -> !node.is(NodeFlag.FAIL))
                .map(RedisClusterNode::getUri)
                .map(uri -> RedisURI.builder(seedUris.getFirst())
                        .withHost(uri.getHost())
                        .withPort(uri.getPort())
                        .build())
                .toList();
        return partitions;
    }

    private static List<RedisURI> sampleUris(List<RedisURI> uris, int maxCount) {
        List<RedisURI> shuffled = new ArrayList<>(uris);
        Collections.shuffle(shuffled);
        return shuffled.subList(0, Math.min(maxCount, shuffled.size()));
    }
}
