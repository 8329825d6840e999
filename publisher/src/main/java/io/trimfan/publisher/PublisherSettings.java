package io.trimfan.publisher;

import io.trimfan.node.Credentials;
import io.trimfan.publisher.table.TableLimits;

/**
 * The parameters of a {@link PublisherEngine}.
 *
 * @param seed must differ between any two runs of any publishers: it generates the IDs of this run and of its epochs
 * @param maxBlockOrdinalCount the ordinals that are encoded under one hold of the table's lock
 */
public record PublisherSettings(
        String nodeId, Credentials credentials, TableLimits limits, long seed, int maxBlockOrdinalCount) {
    public PublisherSettings(String nodeId, Credentials credentials, TableLimits limits, long seed) {
        this(nodeId, credentials, limits, seed, 2048);
    }
}
