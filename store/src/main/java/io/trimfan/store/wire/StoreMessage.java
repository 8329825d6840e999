package io.trimfan.store.wire;

/** A message between a client and a node of the replicated store. */
public sealed interface StoreMessage permits Request, Reply {
    /** Version 3 adds the outcome {@code TOO_LARGE} and the shard's time. Its requests are those of version 2. */
    int PROTOCOL_VERSION = 3;

    /** A node answers older clients in their version, so the store's nodes are upgraded first. */
    int MIN_PROTOCOL_VERSION = 1;

    /** A message with the number that pairs a reply with its request. */
    record Envelope(long requestId, StoreMessage message) {}
}
