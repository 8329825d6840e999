package io.trimfan.bench.monitor;

import io.trimfan.launcher.NodeRole;
import java.net.URI;
import org.jspecify.annotations.Nullable;

/**
 * Where a node serves its metrics.
 *
 * @param partition set for a leaf only
 */
public record MetricsEndpoint(
        String nodeId, NodeRole role, @Nullable String partition, URI uri) {}
