package io.trimfan.store.valkey;

import static io.trimfan.core.feature.Scope.CANDIDATE;
import static io.trimfan.store.FeatureStoreContract.createGroup;
import static io.trimfan.store.backend.StoreFutures.awaitResult;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.trimfan.core.change.EntityChange;
import io.trimfan.node.Credentials;
import io.trimfan.store.EntityEvent;
import io.trimfan.store.FeatureStore;
import io.trimfan.store.FeatureStoreContract;
import io.trimfan.store.backend.StoreScan;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** DEL stands for the eviction of one key. */
class ValkeyEvictionTest extends ValkeySafetyFixture {
    @AutoClose
    ValkeyServer server;

    @BeforeEach
    void startServer() throws IOException {
        server = new ValkeyServer(directory, "--maxmemory-policy", "allkeys-lru");
        reopenStore(server.getUri() + "?durability=rebuildable");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "trimfan:expiries:v1"})
    void rowExpiresWithoutItsMetadata(String otherKey) throws IOException {
        writeEvent(EntityEvent.NO_EVENT_TIME, Map.of("tags", 2L));

        server.runCommand("DEL trimfan:metadata:candidate:1 " + otherKey);

        await().atMost(ValkeyServer.TIMEOUT).until(() -> awaitResult(startFetch(1))[0] == null);
    }

    @Test
    void unsweptExpiryKeepsTheOtherGroups() {
        awaitResult(store.writeRows(CANDIDATE, FeatureStoreContract.createWrites(1, 1, createGroup("profile"))));
        writeEvent(EntityEvent.NO_EVENT_TIME, Map.of("tags", 2L));

        // The fence stops the sweeps.
        FeatureStore.setFenced(server.getUri() + "?durability=rebuildable", Credentials.NONE, true);

        await().atMost(ValkeyServer.TIMEOUT)
                .during(Duration.ofSeconds(4))
                .until(() -> awaitResult(startFetch(1))[0] != null);
    }

    @Test
    void evictedRowCanBeWrittenAgainWithAnEarlierEventTime() throws IOException {
        long nowMillis = System.currentTimeMillis();
        writeEvent(nowMillis, Map.of());

        server.runCommand("DEL trimfan:candidate:1");

        assertThat(writeEvent(nowMillis - 1000, Map.of())).isEqualTo(fetchRevision(1));
    }

    @Test
    void scanOmitsRowWithoutItsMetadata() throws IOException {
        writeEvent(EntityEvent.NO_EVENT_TIME, Map.of("tags", 3600L));
        writeRow(2);
        server.runCommand("DEL trimfan:metadata:candidate:1");
        server.runCommand("EXPIRE trimfan:candidate:2 3600");

        try (StoreScan scan = store.openScan()) {
            assertThat(scan.readEntities()).extracting(EntityChange::id).containsExactly(2L);
        }
    }

    @Test
    void rowWithoutItsMetadataStaysLostAfterThePolicyChanges() throws IOException {
        writeEvent(EntityEvent.NO_EVENT_TIME, Map.of("tags", 3600L));
        server.runCommand("DEL trimfan:metadata:candidate:1");
        server.runCommand("CONFIG SET maxmemory-policy noeviction");
        reopenStore(server.getUri() + "?durability=rebuildable");
        writeRow(2);

        assertThat(awaitResult(startFetch(1))).containsOnlyNulls();
        awaitResult(store.writeRows(CANDIDATE, FeatureStoreContract.createWrites(1, 1, createGroup("profile"))));
        assertThat(awaitResult(startFetch(1))[0].getLayouts())
                .containsExactly(createGroup("profile").layout());
    }

    @CanIgnoreReturnValue
    private long writeEvent(long eventTimeMillis, Map<String, Long> ttlSeconds) {
        return awaitResult(store.writeRows(
                CANDIDATE,
                List.of(FeatureStoreContract.createEvent(1, eventTimeMillis, ttlSeconds, createGroup("tags")))))[0];
    }
}
