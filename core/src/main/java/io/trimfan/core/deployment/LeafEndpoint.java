package io.trimfan.core.deployment;

/** What a root needs to connect to a leaf. It stays registered while the leaf is down or has lost the registry. */
public record LeafEndpoint(String leafId, String partition, String address) {}
