package io.trimfan.root.fetch;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.catalog.FeatureGroup;
import io.trimfan.core.change.EntityKey;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.core.row.PackedGroup;
import io.trimfan.core.row.Row;
import io.trimfan.store.RowRead;
import io.trimfan.store.backend.FetchPart;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;

/**
 * Makes a value readable that a row holds for a feature which its layout omits. A store has only the layouts that writers sent
 * it, so an update of one of several omitted features cannot give the row the exact one. Thread-safe.
 */
public final class OmissionResolver implements RowSource {
    private static final int MAX_CACHED_LAYOUT_COUNT = 1_024;

    private record Form(GroupLayout layout, BitSet omittedIndexes) {}

    private final RowSource source;
    private final Supplier<Catalog> catalog;

    /** By stored layout. A group's definition never changes. */
    private final Cache<GroupLayout, Form> storedForms =
            CacheBuilder.newBuilder().maximumSize(MAX_CACHED_LAYOUT_COUNT).build();

    private final Cache<Form, GroupLayout> exactLayouts =
            CacheBuilder.newBuilder().maximumSize(MAX_CACHED_LAYOUT_COUNT).build();

    public OmissionResolver(RowSource source, Supplier<Catalog> catalog) {
        this.source = source;
        this.catalog = catalog;
    }

    @Override
    public List<FetchPart<List<RowRead>>> startFetch(List<EntityKey> keys) {
        return source.startFetch(keys).stream()
                .map(part -> new FetchPart<>(part.indexes(), part.result().thenApply(this::resolveReads)))
                .toList();
    }

    @Override
    public int getShardCount() {
        return source.getShardCount();
    }

    private List<RowRead> resolveReads(List<RowRead> reads) {
        List<RowRead> resolved = new ArrayList<>(reads);
        // Most rows have one shape, without omissions.
        Row fullRow = null;
        for (int index = 0; index < reads.size(); index++) {
            RowRead read = reads.get(index);
            Row row = read.row();
            if (row == null || (fullRow != null && row.hasSameShape(fullRow))) {
                continue;
            }
            if (row.getLayouts().stream()
                    .allMatch(layout -> findForm(layout).omittedIndexes().isEmpty())) {
                fullRow = row;
            } else {
                Row exactRow = Row.of(
                        row.getRevision(),
                        row.copyGroups().stream().map(this::resolveGroup).toList());
                resolved.set(index, new RowRead(exactRow, read.ageNanos(), read.superseded(), read.ttlMillis(), null));
            }
        }
        return resolved;
    }

    private PackedGroup resolveGroup(PackedGroup group) {
        Form stored = findForm(group.layout());
        BitSet absentIndexes = new BitSet();
        stored.omittedIndexes().stream()
                .filter(index -> !group.layout().isPresent(index, group.bytes(), 0))
                .forEach(absentIndexes::set);
        if (absentIndexes.equals(stored.omittedIndexes())) {
            return group;
        }
        GroupLayout exact = exactLayouts
                .asMap()
                .computeIfAbsent(
                        new Form(stored.layout(), absentIndexes),
                        form -> form.layout().omitFeatures(form.omittedIndexes()));
        return PackedGroup.of(exact, group.toValues());
    }

    /** Returns the catalog's layout, and what {@code layout} omits of it. A group that the catalog lacks stays as it is. */
    private Form findForm(GroupLayout layout) {
        Form form = storedForms.getIfPresent(layout);
        if (form != null) {
            return form;
        }
        FeatureGroup defined = catalog.get()
                .findGroup(layout.getGroup().scope(), layout.getGroup().name());
        BitSet omittedIndexes = defined == null ? null : defined.findOmittedIndexes(layout.getGroup());
        form = defined == null || omittedIndexes == null || omittedIndexes.isEmpty()
                ? new Form(layout, new BitSet())
                : new Form(GroupLayout.of(defined), omittedIndexes);
        if (defined != null) {
            storedForms.put(layout, form);
        }
        return form;
    }
}
