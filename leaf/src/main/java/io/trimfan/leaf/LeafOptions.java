package io.trimfan.leaf;

import static io.trimfan.core.TrimfanException.invalidArgument;

import io.trimfan.core.deployment.Names;
import io.trimfan.node.NodeOptions;
import org.jspecify.annotations.Nullable;

/**
 * The configuration of a leaf.
 *
 * @param partition null for a leaf of the pool
 * @param adminPort the port of the metrics and health endpoints
 * @param relayPort the port at which other leaves load tables from this one
 * @param rowCacheBytes the limit of the tables of resident rows
 * @param allowsRowReuse whether to load tables if the cluster has a publisher
 * @param expectsRowReuse whether to warm up for resident rows even before it has one
 */
public record LeafOptions(
        NodeOptions node,
        @Nullable String partition,
        int adminPort,
        int relayPort,
        long rowCacheBytes,
        boolean allowsRowReuse,
        boolean expectsRowReuse) {
    public LeafOptions {
        if (partition != null) {
            Names.checkName("partition", partition);
        }
        if (rowCacheBytes <= 0) {
            throw invalidArgument("row-cache-megabytes=%d, expected at least 1", rowCacheBytes >> 20);
        }
    }
}
