package io.trimfan.leaf;

import io.trimfan.core.deployment.Names;
import io.trimfan.node.NodeOptions;

/**
 * The configuration of a leaf.
 *
 * @param adminPort the port of the metrics and health endpoints
 */
public record LeafOptions(NodeOptions node, String partition, int adminPort, int rowCacheMegabytes) {
    public LeafOptions {
        Names.checkName("partition", partition);
    }
}
