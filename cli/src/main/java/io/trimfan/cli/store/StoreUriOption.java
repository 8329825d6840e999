package io.trimfan.cli.store;

import io.trimfan.cli.option.StoreSelection;
import io.trimfan.store.replicated.ReplicatedUri;
import io.trimfan.store.valkey.StoreAdmin;
import io.trimfan.storeserver.StoreAdministration;
import picocli.CommandLine.Mixin;

/** The mixin that selects the store of an administrative command. */
final class StoreUriOption {
    @Mixin
    private StoreSelection store;

    boolean isReplicated() {
        return store.getUri().startsWith(ReplicatedUri.PREFIX);
    }

    /** For a replicated store. */
    StoreAdministration createAdministration() {
        return new StoreAdministration(ReplicatedUri.parse(store.getUri()), store.loadCredentials());
    }

    /** For a Valkey or Redis server. */
    StoreAdmin openAdmin() {
        store.compareWithRegistry();
        return StoreAdmin.open(store.getUri());
    }
}
