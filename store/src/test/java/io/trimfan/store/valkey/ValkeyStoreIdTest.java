package io.trimfan.store.valkey;

import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.node.Credentials;
import io.trimfan.store.FeatureStore;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ValkeyStoreIdTest {
    @TempDir
    private Path directory;

    @Test
    void idIsTheSameUnderAnotherHostNameAndAfterAFlush() throws IOException {
        try (ValkeyServer server = new ValkeyServer(directory)) {
            String storeId = FeatureStore.assignStoreId(server.getUri(), Credentials.NONE);

            assertThat(fetchStoreId("valkey://localhost:" + server.getPort())).isEqualTo(storeId);
            assertThat(fetchStoreId("valkey://localhost:" + server.getPort() + "/1"))
                    .isNotEqualTo(storeId);
            server.runOkCommand("FLUSHALL");
            assertThat(fetchStoreId(server.getUri())).isEqualTo(storeId);
        }
    }

    private static String fetchStoreId(String uri) {
        try (FeatureStore store = FeatureStore.open(uri)) {
            return store.fetchStoreId();
        }
    }
}
