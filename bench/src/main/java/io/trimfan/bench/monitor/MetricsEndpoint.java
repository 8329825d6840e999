package io.trimfan.bench.monitor;

import java.net.URI;
import org.jspecify.annotations.Nullable;

/**
 * Where a node serves its metrics.
 *
 * @param partition null for a root
 */
public record MetricsEndpoint(String nodeId, @Nullable String partition, URI uri) {}
