package io.trimfan.leaf;

import com.google.common.hash.Hashing;
import io.trimfan.core.Json;
import io.trimfan.registry.RegistryClient;
import io.trimfan.registry.storage.CatalogRecord;
import io.trimfan.registry.storage.RecordReader;
import io.trimfan.transport.Message.CatalogReply;
import java.util.concurrent.CompletableFuture;

/** Reads the catalog for the roots that have lost the registry. */
@FunctionalInterface
public interface CatalogSource {
    CatalogSource NONE = _ -> CompletableFuture.completedFuture(CatalogReply.UNAVAILABLE);

    /** Never blocks. */
    CompletableFuture<CatalogReply> readCatalog(String knownVersion);

    static CatalogSource of(RegistryClient registry) {
        return knownVersion -> registry.isConnected()
                ? CompletableFuture.supplyAsync(() -> fetchCatalog(registry, knownVersion), Thread::startVirtualThread)
                : NONE.readCatalog(knownVersion);
    }

    private static CatalogReply fetchCatalog(RegistryClient registry, String knownVersion) {
        return registry.getSession().runOperation(znodes -> {
            znodes.syncWithLeader();
            RecordReader reader = new RecordReader(znodes);
            CatalogRecord record = reader.findCatalogRecord();
            if (record == null) {
                return CatalogReply.UNAVAILABLE;
            }
            // If the catalog changes between the two reads, the next request sees another version.
            String version = Hashing.sha256().hashBytes(Json.toBytes(record)).toString();
            return new CatalogReply(version, version.equals(knownVersion) ? null : reader.getCatalog());
        });
    }
}
