package io.trimfan.core.deployment;

/** A publisher with a registry session. {@code address} is the {@code host:port} of its stream, and {@code adminAddress} that of its metrics. */
public record PublisherRecord(String publisherId, String address, String adminAddress) {}
