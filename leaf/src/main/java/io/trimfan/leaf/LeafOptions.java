package io.trimfan.leaf;

import io.trimfan.core.deployment.Names;
import io.trimfan.node.NodeOptions;

/**
 * The configuration of a leaf.
 *
 * @param adminPort the port of the metrics and health endpoints
 * @param expectsRowReuse whether to warm up for row reuse. The leaf accepts it either way.
 */
public record LeafOptions(
        NodeOptions node, String partition, int adminPort, long rowCacheBytes, boolean expectsRowReuse) {
    public LeafOptions {
        Names.checkName("partition", partition);
    }
}
