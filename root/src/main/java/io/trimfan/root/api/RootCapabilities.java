package io.trimfan.root.api;

import io.trimfan.transport.Message;

/** What a root can serve. One without this document speaks protocol version 7, which has one score per candidate. */
public record RootCapabilities(int maxProtocolVersion) {
    public static final String PATH = "/v1/capabilities";

    static final RootCapabilities CURRENT = new RootCapabilities(Message.MAX_PROTOCOL_VERSION);
}
