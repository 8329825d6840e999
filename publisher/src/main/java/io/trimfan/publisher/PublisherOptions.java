package io.trimfan.publisher;

import io.trimfan.node.NodeOptions;
import java.util.List;

/**
 * The configuration of a publisher process.
 *
 * @param adminPort 0 for any free port
 * @param peers the addresses of publishers that are known without the registry, which may include this one
 */
public record PublisherOptions(NodeOptions node, String featureStore, int adminPort, List<String> peers) {
    public PublisherOptions {
        peers = List.copyOf(peers);
    }
}
