package io.trimfan.store.backend;

import io.trimfan.core.change.EntityChange;
import io.trimfan.core.row.GroupLayout;
import java.util.List;

/** Every entity of a store, with each shard as of one instant. One thread uses it, and every method blocks. */
public interface StoreScan extends AutoCloseable {
    /** Returns the layouts that the rows use, and possibly others. A scan without a snapshot may find more after its rows. */
    List<GroupLayout> readLayouts();

    /** Returns about a megabyte of the next entities, as imports. Returns none at the end. */
    List<EntityChange> readEntities();

    /** After the last entity, returns whether a row has been written, deleted or expired since the scan was opened. */
    boolean hasStoreChanged();

    @Override
    void close();
}
