package io.trimfan.core.deployment;

/** A root with a registry session. {@code address} is the {@code host:port} of its client API. */
public record RootRecord(String rootId, String address) {}
