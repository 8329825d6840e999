package io.trimfan.publisher.serving;

/**
 * The parameters of a publisher's subscriptions.
 *
 * @param maxBlockOrdinalCount the ordinals that are encoded under one hold of the table's lock
 * @param minRelayedBatchBytes a table whose rows take more per batch gets them from another leaf, if one has the same features
 */
public record SenderSettings(int maxBlockOrdinalCount, int minRelayedBatchBytes) {
    /** A relay adds a hop that can be late, so a stream of under 1 MB/s comes from the publisher. */
    public static final SenderSettings DEFAULT = new SenderSettings(2048, 256 << 10);
}
