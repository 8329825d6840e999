package io.trimfan.root.api.call;

import static io.trimfan.core.TrimfanException.invalidArgument;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.trimfan.core.LruCache;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.catalog.Feature;
import io.trimfan.core.catalog.FeatureGroup;
import io.trimfan.core.catalog.Scope;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.core.row.GroupWriter;
import io.trimfan.core.value.FeatureValue;
import io.trimfan.store.EntityWrite;
import java.util.ArrayList;
import java.util.List;

/** Packs the rows of one WriteFeatures request. All of them are validated before any is written. Not thread-safe. */
public final class WriteBatch {
    /** A feature of the written groups, and where its value for the current row goes. */
    public record Field(Feature feature, GroupWriter writer, int featureIndex) {
        public void setValue(FeatureValue value) {
            writer.setValue(featureIndex, value);
        }
    }

    // Deriving the layout of a wide group costs more than packing a small batch.
    @GuardedBy("WriteBatch.class")
    private static final LruCache<FeatureGroup, GroupLayout> LAYOUTS = new LruCache<>(256, GroupLayout::of);

    private final Scope scope;
    private final List<GroupWriter> writers;
    private final List<EntityWrite> writes = new ArrayList<>();

    /** Empty {@code groupNames} select the implicit group of {@code scope}. */
    public WriteBatch(Catalog catalog, Scope scope, List<String> groupNames) {
        ApiLimits.checkCount("groups", groupNames.size(), ApiLimits.MAX_NAME_COUNT);
        this.scope = scope;
        writers = catalog.selectGroups(scope, groupNames).stream()
                .map(group -> new GroupWriter(getLayout(group)))
                .toList();
    }

    private static synchronized GroupLayout getLayout(FeatureGroup group) {
        return LAYOUTS.getValue(group);
    }

    public Field getField(String featureName) {
        for (GroupWriter writer : writers) {
            int index = writer.getLayout().indexOf(featureName);
            if (index >= 0) {
                return new Field(writer.getLayout().getGroup().features().get(index), writer, index);
            }
        }
        throw invalidArgument(
                "feature '%.300s' is not in the %s groups %s",
                featureName,
                scope,
                writers.stream()
                        .map(writer -> writer.getLayout().getGroup().name())
                        .toList());
    }

    /** Ends the current row. A nullable feature that was not set is null. */
    public void finishRow(long entityId) {
        writes.add(new EntityWrite(
                entityId, writers.stream().map(GroupWriter::finish).toList()));
    }

    /** Returns {@code error} with the index of the current row added. */
    public TrimfanException addRowIndex(TrimfanException error) {
        return new TrimfanException(
                error.getCode(), error, "row %d: %s; nothing was written", writes.size(), error.getMessage());
    }

    Scope getScope() {
        return scope;
    }

    List<EntityWrite> getWrites() {
        return writes;
    }
}
