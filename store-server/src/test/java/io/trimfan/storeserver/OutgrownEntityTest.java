package io.trimfan.storeserver;

import static io.trimfan.core.feature.Scope.CANDIDATE;
import static io.trimfan.store.FeatureStoreContract.createWrites;
import static io.trimfan.store.backend.StoreFutures.awaitResult;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.trimfan.core.change.ChangeRule;
import io.trimfan.core.change.EntityChange;
import io.trimfan.core.change.StoredEntity;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.core.row.PackedGroup;
import io.trimfan.store.EntityDeletion;
import io.trimfan.store.EntityEvent;
import io.trimfan.store.EntityUpdate;
import io.trimfan.store.EntityWrite;
import io.trimfan.store.FeatureStore;
import io.trimfan.store.LargeGroups;
import io.trimfan.store.backend.StoreScan;
import io.trimfan.transport.Frame;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An entity that rule version 1 has filled with timed updates, and that a deletion has then enlarged by holding them. */
final class OutgrownEntityTest {
    private final Map<Long, GroupLayout> layoutsById = new HashMap<>();
    private StoredEntity entity = StoredEntity.ABSENT;

    @Test
    void entityCanBeImportedScannedAndFetched(@TempDir Path directory) throws IOException {
        long eventMillis = System.currentTimeMillis();
        for (int index = 0; index < 7; index++) {
            PackedGroup group = LargeGroups.createGroup("group" + index, 28);
            layoutsById.put(group.layout().getId(), group.layout());
            applyEvent(1, new EntityWrite(1, List.of(group), eventMillis, Map.of()));
            applyEvent(1, new EntityUpdate(1, Map.of(group.layout(), group.toValues()), eventMillis + 2));
        }
        applyEvent(ChangeRule.VERSION, new EntityDeletion(1, eventMillis + 1));
        assertThat(entity.getByteCount()).isGreaterThan(Frame.MAX_BODY_LENGTH);

        try (TestStore nodes = new TestStore(directory, 1)) {
            nodes.startAll();
            try (FeatureStore store = FeatureStore.open(nodes.getUri())) {
                long revision = awaitResult(store.writeRows(CANDIDATE, createWrites(2, 1, TestRows.GROUP)))[0];
                awaitResult(store.importEntities(List.of(), List.of(EntityChange.ofImport(CANDIDATE, 1, entity))));

                await().atMost(TestStore.TIMEOUT)
                        .ignoreExceptions()
                        .untilAsserted(() -> assertThat(awaitResult(store.fetchRows(CANDIDATE, new long[] {1, 2})))
                                .extracting(row -> row == null ? 0 : row.getRevision())
                                .containsExactly(0L, revision));
                assertThat(Arrays.equals(scanMetadata(store), entity.metadata()))
                        .isTrue();
            }
        }
    }

    private static byte[] scanMetadata(FeatureStore store) {
        try (StoreScan scan = store.openScan()) {
            return scan.readEntities().stream()
                    .filter(change -> change.id() == 1)
                    .findAny()
                    .orElseThrow()
                    .content()
                    .metadata();
        }
    }

    private void applyEvent(int ruleVersion, EntityEvent event) {
        entity = new ChangeRule(layoutsById::get, ruleVersion)
                .applyChange(entity, event.toRowChange(CANDIDATE, 1).change(), event.eventTimeMillis())
                .entity();
    }
}
