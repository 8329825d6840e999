package io.trimfan.store.wire;

/** A message between a client and a node of the replicated store. */
public sealed interface StoreMessage permits Request, Reply, StoreMessage.Probe {
    /**
     * Version 4 adds {@link Probe}, {@link Request.ListIds}, the importer's scan, each group's outcome, the status's zone and rule version,
     * and the messages and the outcome of a move.
     */
    int PROTOCOL_VERSION = 4;

    /** That of the previous release. A node answers a client in the client's version. */
    int PREVIOUS_PROTOCOL_VERSION = 3;

    /** A node asks whether the client that sent a write is still running. The client sends it back with the same ID. */
    record Probe() implements StoreMessage {}

    /** A message with the number that pairs a reply with its request. */
    record Envelope(long requestId, StoreMessage message) {}
}
