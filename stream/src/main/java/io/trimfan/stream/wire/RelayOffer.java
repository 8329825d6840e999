package io.trimfan.stream.wire;

/**
 * Tells a publisher that a table can get its batches from another leaf, and pass them on. It precedes the subscription.
 *
 * @param address where the subscriber's own relay listens
 * @param lateRelayAddress the relay that the subscriber has just left for being late or unreachable, or an empty string
 * @param isUnreachable whether the connection to that relay has failed before its first block
 */
public record RelayOffer(String address, String lateRelayAddress, boolean isUnreachable) {}
