package io.trimfan.store.valkey;

import static io.trimfan.core.feature.Scope.CANDIDATE;
import static io.trimfan.store.FeatureStoreContract.createGroup;
import static io.trimfan.store.FeatureStoreContract.createWrites;
import static io.trimfan.store.backend.StoreFutures.awaitResult;
import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.store.FeatureStore;
import io.trimfan.store.FeatureStoreContract;
import io.trimfan.store.StallingProxy;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ValkeyContentionTest {
    @Test
    void distantWriterChangesEntityThatAStreamKeepsChanging(@TempDir Path directory) throws IOException {
        try (ValkeyServer server = new ValkeyServer(directory, "--appendfsync", "no");
                StallingProxy link = new StallingProxy(server.getPort(), "no such command");
                FeatureStore nearStore = FeatureStore.open(server.getUri() + "?durability=rebuildable");
                FeatureStore distantStore =
                        FeatureStore.open("valkey://127.0.0.1:%d?durability=rebuildable".formatted(link.getPort()))) {
            awaitResult(distantStore.writeRows(CANDIDATE, createWrites(1, 1, createGroup("batch", 1))));
            link.setDelay(Duration.ofMillis(100));

            CompletableFuture<long[]> write =
                    distantStore.writeRows(CANDIDATE, createWrites(1, 1, createGroup("batch", 2)));
            while (!write.isDone()) {
                awaitResult(nearStore.writeRows(CANDIDATE, createWrites(1, 1, createGroup("stream", 3))));
            }

            assertThat(write).isCompleted();
            assertThat(FeatureStoreContract.fetchRow(nearStore, 1).copyGroups())
                    .containsExactlyInAnyOrder(createGroup("batch", 2), createGroup("stream", 3));
        }
    }
}
