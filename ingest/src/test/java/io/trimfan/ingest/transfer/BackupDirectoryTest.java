package io.trimfan.ingest.transfer;

import static io.trimfan.core.feature.Scope.CANDIDATE;
import static io.trimfan.store.FeatureStoreContract.createGroup;
import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.change.EntityChange;
import io.trimfan.core.change.StoredEntity;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.core.row.PackedGroup;
import io.trimfan.core.row.RowFormat;
import io.trimfan.node.Credentials;
import io.trimfan.store.backend.StoreScan;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupDirectoryTest {
    @Test
    void backupHasTheLayoutOfAGroupThatIsFirstWrittenDuringTheScan(@TempDir Path directory) throws IOException {
        PackedGroup group = createGroup("tags", 1);
        EntityChange entity =
                EntityChange.ofImport(CANDIDATE, 7, StoredEntity.ofRow(RowFormat.encode(1, List.of(group))));
        StoreScan liveScan = new StoreScan() {
            private int pageCount;

            @Override
            public List<GroupLayout> readLayouts() {
                return pageCount == 0 ? List.of() : List.of(group.layout());
            }

            @Override
            public List<EntityChange> readEntities() {
                return pageCount++ == 0 ? List.of(entity) : List.of();
            }

            @Override
            public boolean hasStoreChanged() {
                return true;
            }

            @Override
            public void close() {}
        };

        var _ = new BackupDirectory(directory.resolve("backup")).writeBackup(liveScan, _ -> {});

        String uri = "sqlite:" + directory.resolve("target");
        assertThat(StoreTransfer.restoreBackup(directory.resolve("backup"), Catalog.EMPTY, uri, Credentials.NONE))
                .isEqualTo(new EntityCounts(0, 1, 0));
    }
}
