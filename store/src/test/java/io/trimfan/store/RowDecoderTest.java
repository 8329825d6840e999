package io.trimfan.store;

import static io.trimfan.store.backend.StoreFutures.awaitResult;
import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.core.change.EntityKey;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.row.RowFormat;
import io.trimfan.store.backend.LayoutCache;
import io.trimfan.store.backend.StoreBackend;
import io.trimfan.store.backend.StoreBackend.EncodedRows;
import io.trimfan.store.sqlite.SqliteBackend;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RowDecoderTest {
    @Test
    void truncatedRowAndUnknownLayoutFailOnlyTheirOwnRows(@TempDir Path directory) {
        byte[][] rows = {
            {1, 2},
            RowFormat.encode(6, List.of(FeatureStoreContract.createGroup("tags"))),
            RowFormat.encode(7, List.of()),
            null
        };
        try (StoreBackend backend = SqliteBackend.open(directory.resolve("features.db"))) {
            List<RowRead> reads = awaitResult(new RowDecoder(
                            new LayoutCache(backend),
                            index -> new EntityKey(Scope.USER, index),
                            EncodedRows.ofCurrent(rows, new byte[rows.length][], 0))
                    .decodeRows());

            assertThat(reads.get(0).failure()).hasMessageContaining("user id=0: stored row of 2 bytes");
            assertThat(reads.get(1).failure()).hasMessageContaining("lacks group layout");
            assertThat(reads.get(2).row().getRevision()).isEqualTo(7);
            assertThat(reads.get(3)).isEqualTo(RowRead.ofCurrent(null));
        }
    }
}
