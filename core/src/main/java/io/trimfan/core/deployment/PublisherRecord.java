package io.trimfan.core.deployment;

/** A publisher with a registry session. {@code address} is the {@code host:port} of its stream. */
public record PublisherRecord(String publisherId, String address) {}
