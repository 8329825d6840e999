package io.trimfan.core.deployment;

import org.jspecify.annotations.Nullable;

/**
 * What a root needs to connect to a leaf. It stays registered while the leaf is down or has lost the registry.
 *
 * @param zone the leaf's availability zone, or null for none
 */
public record LeafEndpoint(
        String leafId,
        String partition,
        String address,
        @Nullable String zone) {
    public LeafEndpoint(String leafId, String partition, String address) {
        this(leafId, partition, address, null);
    }

    public LeafEndpoint withZone(@Nullable String newZone) {
        return new LeafEndpoint(leafId, partition, address, newZone);
    }
}
