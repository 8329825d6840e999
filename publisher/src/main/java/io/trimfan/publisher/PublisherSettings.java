package io.trimfan.publisher;

import io.trimfan.node.Credentials;
import io.trimfan.publisher.serving.SenderSettings;
import io.trimfan.publisher.table.TableLimits;

/**
 * The parameters of a {@link PublisherEngine}.
 *
 * @param seed must differ between any two runs of any publishers: it generates the IDs of this run and of its epochs
 */
public record PublisherSettings(
        String nodeId, Credentials credentials, TableLimits limits, long seed, SenderSettings senders) {
    public PublisherSettings(String nodeId, Credentials credentials, TableLimits limits, long seed) {
        this(nodeId, credentials, limits, seed, SenderSettings.DEFAULT);
    }
}
