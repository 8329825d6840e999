package io.trimfan.transport;

/** What both ends of a connection must agree on before any request. */
public record LeafIdentity(String clusterId, String partition, String leafId) {}
