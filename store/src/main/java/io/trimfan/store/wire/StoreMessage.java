package io.trimfan.store.wire;

/** A message between a client and a node of the replicated store. */
public sealed interface StoreMessage permits Request, Reply, StoreMessage.Probe {
    /** Version 3 adds the outcome {@code TOO_LARGE} and the shard's time. Version 4 adds {@link Probe}, {@link Request.ListIds} and the importer's scan. Version 5 adds the status's zone and rule version, and the messages and the outcome of a move. */
    int PROTOCOL_VERSION = 5;

    /** A node answers older clients in their version, so the store's nodes are upgraded first. */
    int MIN_PROTOCOL_VERSION = 1;

    /** A node asks whether the client that sent a write is still running. The client sends it back with the same ID. */
    record Probe() implements StoreMessage {}

    /** A message with the number that pairs a reply with its request. */
    record Envelope(long requestId, StoreMessage message) {}
}
