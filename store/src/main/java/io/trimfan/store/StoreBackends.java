package io.trimfan.store;

import io.trimfan.node.Credentials;
import io.trimfan.store.backend.StoreBackend;
import io.trimfan.store.backend.StoreUri;
import io.trimfan.store.replicated.ReplicatedBackend;
import io.trimfan.store.replicated.ReplicatedUri;
import io.trimfan.store.sqlite.SqliteBackend;
import io.trimfan.store.valkey.ValkeyBackend;
import org.jspecify.annotations.Nullable;

/** Opens the backend of each kind of URI. */
public final class StoreBackends {
    private StoreBackends() {}

    /** Blocks. Only the replicated store uses {@code credentials} and {@code zone}. */
    public static StoreBackend openBackend(String uri, Credentials credentials, @Nullable String zone) {
        if (uri.startsWith(ReplicatedUri.PREFIX)) {
            return ReplicatedBackend.open(ReplicatedUri.parse(uri), credentials, zone);
        }
        return switch (StoreUri.parse(uri)) {
            case StoreUri.Sqlite sqlite -> SqliteBackend.open(sqlite.file());
            case StoreUri.Valkey valkey -> ValkeyBackend.open(valkey);
        };
    }
}
