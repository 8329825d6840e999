package io.trimfan.ingest.transfer;

import io.trimfan.core.change.EntityChange;
import io.trimfan.core.feature.Scope;
import io.trimfan.store.backend.StoreScan;
import java.util.List;
import java.util.function.Consumer;

/** The size of a store. A tombstone is a deleted or expired entity that the store still remembers. */
public record EntityCounts(long userRowCount, long candidateRowCount, long tombstoneCount) {
    /** Passes each remaining page of {@code scan} to {@code consumer}, and counts the entities. */
    static EntityCounts drainScan(StoreScan scan, Consumer<List<EntityChange>> consumer) {
        long userRowCount = 0;
        long candidateRowCount = 0;
        long tombstoneCount = 0;
        for (List<EntityChange> page = scan.readEntities(); !page.isEmpty(); page = scan.readEntities()) {
            consumer.accept(page);
            for (EntityChange entity : page) {
                if (!entity.content().hasRow()) {
                    tombstoneCount++;
                } else if (entity.scope() == Scope.USER) {
                    userRowCount++;
                } else {
                    candidateRowCount++;
                }
            }
        }
        return new EntityCounts(userRowCount, candidateRowCount, tombstoneCount);
    }

    @Override
    public String toString() {
        return "%d user rows, %d candidate rows and %d tombstones"
                .formatted(userRowCount, candidateRowCount, tombstoneCount);
    }
}
