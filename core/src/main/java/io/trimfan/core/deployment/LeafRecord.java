package io.trimfan.core.deployment;

import io.trimfan.core.catalog.SignatureId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a leaf reports about itself while it has a registry session.
 *
 * @param version the version that it serves
 * @param loadedVersions the versions that it can serve without loading
 * @param error why it cannot load a version that it needs
 */
public record LeafRecord(
        String leafId,
        String partition,
        String address,
        String adminAddress,
        boolean ready,
        @Nullable String model,
        @Nullable String version,
        @Nullable SignatureId signatureId,
        List<String> loadedVersions,
        @Nullable String error) {
    public LeafRecord {
        loadedVersions = List.copyOf(loadedVersions);
    }

    public LeafEndpoint toEndpoint() {
        return new LeafEndpoint(leafId, partition, address);
    }
}
