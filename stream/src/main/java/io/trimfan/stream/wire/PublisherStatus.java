package io.trimfan.stream.wire;

/**
 * What a publisher tells every connected node about itself.
 *
 * @param instanceId identifies one run of one publisher
 * @param active whether it follows the store, and not another publisher
 * @param ready whether it has a whole table to serve
 * @param lagging whether it is a standby whose proofs are old, or an active publisher whose feed does not work
 * @param storeId the feature store that its proofs hold for, or an empty string if that is unknown
 */
public record PublisherStatus(
        long instanceId, boolean active, boolean ready, boolean lagging, EpochHistory history, String storeId) {}
