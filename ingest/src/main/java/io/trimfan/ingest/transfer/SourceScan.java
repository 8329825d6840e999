package io.trimfan.ingest.transfer;

import io.trimfan.core.change.EntityChange;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.node.Credentials;
import io.trimfan.store.FeatureStore;
import io.trimfan.store.backend.StoreScan;
import io.trimfan.store.backend.StoreUri;
import io.trimfan.store.replicated.ReplicatedUri;
import io.trimfan.store.valkey.ValkeyScan;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** A scan of several stores in turn, each of which may be a Valkey or Redis Cluster. It owns their connections. */
final class SourceScan implements StoreScan {
    private final List<FeatureStore> stores = new ArrayList<>();
    private final List<StoreScan> scans = new ArrayList<>();
    private int scanIndex;

    private SourceScan() {}

    static SourceScan open(List<String> uris, Credentials credentials) {
        SourceScan source = new SourceScan();
        try {
            uris.forEach(uri -> source.scans.add(source.openScan(uri, credentials)));
            return source;
        } catch (RuntimeException e) {
            source.close();
            throw e;
        }
    }

    private StoreScan openScan(String uri, Credentials credentials) {
        StoreUri location = uri.startsWith(ReplicatedUri.PREFIX) ? null : StoreUri.parse(uri);
        Optional<StoreScan> clusterScan =
                location instanceof StoreUri.Valkey valkey ? ValkeyScan.openCluster(valkey) : Optional.empty();
        return clusterScan.orElseGet(() -> {
            stores.add(FeatureStore.open(StoreUri.checkExists(uri), credentials));
            return stores.getLast().openScan();
        });
    }

    @Override
    public List<GroupLayout> readLayouts() {
        return scans.stream()
                .flatMap(scan -> scan.readLayouts().stream())
                .distinct()
                .toList();
    }

    @Override
    public List<EntityChange> readEntities() {
        for (; scanIndex < scans.size(); scanIndex++) {
            List<EntityChange> page = scans.get(scanIndex).readEntities();
            if (!page.isEmpty()) {
                return page;
            }
        }
        return List.of();
    }

    @Override
    public boolean hasStoreChanged() {
        return scans.stream().anyMatch(StoreScan::hasStoreChanged);
    }

    @Override
    public void close() {
        scans.forEach(StoreScan::close);
        stores.forEach(FeatureStore::close);
    }
}
