package io.trimfan.root;

import static io.trimfan.core.TrimfanException.invalidArgument;

import io.trimfan.node.CongestionControl;
import io.trimfan.node.NodeOptions;
import io.trimfan.root.engine.RowReuse;
import io.trimfan.root.featurelog.FeatureLogOptions;
import java.net.URI;
import org.jspecify.annotations.Nullable;

/**
 * The configuration of a root.
 *
 * @param featureStore the store's URI
 * @param congestionControl the TCP algorithm of the connections to leaves and from clients
 * @param otlpEndpoint where spans are sent, or null for no tracing
 * @param featureLog null for no log
 */
public record RootOptions(
        NodeOptions node,
        String featureStore,
        int cacheMegabytes,
        boolean trimming,
        RowReuse rowReuse,
        int maxBatchWaitMillis,
        CongestionControl congestionControl,
        @Nullable URI otlpEndpoint,
        @Nullable FeatureLogOptions featureLog) {
    public RootOptions {
        if (maxBatchWaitMillis < 0) {
            throw invalidArgument("max-batch-wait-ms=%d, expected at least 0", maxBatchWaitMillis);
        }
        long heapMegabytes = Runtime.getRuntime().maxMemory() >> 20;
        if (cacheMegabytes < 0 || cacheMegabytes > heapMegabytes * 3 / 4) {
            throw invalidArgument(
                    "cache-megabytes=%d, expected 0 to three quarters of the heap's %d MB",
                    cacheMegabytes, heapMegabytes);
        }
    }
}
