package io.trimfan.cli.cluster;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.trimfan.launcher.LocalCluster;
import io.trimfan.launcher.NodeRole;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The JSON document that {@code cluster status} prints. */
record ClusterStatus(List<NodeStatus> nodes) {
    /** A node whose process has exited keeps that process's {@code pid}. Only a store node has a directory. */
    record NodeStatus(
            String id,
            NodeRole role,
            @Nullable Long pid,
            String address,
            @Nullable String partition,
            boolean running,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            String dataDirectory) {}

    static ClusterStatus of(LocalCluster cluster) {
        return new ClusterStatus(cluster.getNodes().stream()
                .map(node -> new NodeStatus(
                        node.id(),
                        node.role(),
                        cluster.findPid(node.id()).orElse(null),
                        node.address().toString(),
                        node.partition(),
                        cluster.isRunning(node.id()),
                        node.role() == NodeRole.FEATURE_STORE
                                ? cluster.getDataDirectory(node.id()).toString()
                                : null))
                .toList());
    }
}
