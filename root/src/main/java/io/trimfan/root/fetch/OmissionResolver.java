package io.trimfan.root.fetch;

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
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Makes the values readable that a row in an {@linkplain FeatureGroup#omitFeatures omitting layout} holds for features which are
 * no longer retired. A store has one such layout for all retired features, whichever of them a row lacks. Thread-safe.
 */
public final class OmissionResolver implements RowSource {
    /** Bounds the layouts for rows that lack features which are not retired. Further rows keep their stored layout. */
    private static final int MAX_INCOMPLETE_LAYOUT_COUNT = 64;

    private record Form(GroupLayout layout, BitSet omittedIndexes) {}

    private final RowSource source;
    private final Supplier<Catalog> catalog;

    /** By stored layout. A group's definition never changes. */
    private final Map<GroupLayout, Form> storedForms = new ConcurrentHashMap<>();

    private final Map<Form, GroupLayout> resolvedLayouts = new ConcurrentHashMap<>();

    /** The retired features of which a fetched row has a value that is not readable. */
    private final Set<String> hiddenNames = ConcurrentHashMap.newKeySet();

    public OmissionResolver(RowSource source, Supplier<Catalog> catalog) {
        this.source = source;
        this.catalog = catalog;
    }

    /** Returns true once after a retirement is undone that has hidden values. The caller must then fetch all rows again. */
    public boolean pollInvalidation() {
        return !hiddenNames.isEmpty() && hiddenNames.retainAll(catalog.get().getRetiredNames());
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
                resolved.set(
                        index,
                        new RowRead(resolveRow(row), read.ageNanos(), read.superseded(), read.ttlMillis(), null));
            }
        }
        return resolved;
    }

    private Row resolveRow(Row row) {
        List<GroupLayout> layouts = IntStream.range(0, row.getLayouts().size())
                .mapToObj(index -> selectLayout(row, index))
                .toList();
        if (layouts.equals(row.getLayouts())) {
            return row;
        }
        List<PackedGroup> groups = new ArrayList<>();
        for (PackedGroup group : row.copyGroups()) {
            GroupLayout layout = layouts.get(groups.size());
            groups.add(layout.equals(group.layout()) ? group : PackedGroup.of(layout, group.toValues()));
        }
        return Row.of(row.getRevision(), groups);
    }

    private GroupLayout selectLayout(Row row, int groupIndex) {
        GroupLayout layout = row.getLayout(groupIndex);
        Form stored = findForm(layout);
        Set<String> retiredNames = catalog.get().getRetiredNames();
        BitSet indexes = (BitSet) stored.omittedIndexes().clone();
        boolean complete = true;
        for (int index = indexes.nextSetBit(0); index >= 0; index = indexes.nextSetBit(index + 1)) {
            String name = layout.getFeatures().get(index).name();
            boolean hasValue = layout.isPresent(index, row.getBytes(), row.getGroupOffset(groupIndex));
            if (!retiredNames.contains(name)) {
                indexes.set(index, !hasValue);
                complete &= hasValue;
            } else if (hasValue) {
                hiddenNames.add(name);
            }
        }
        Form form = new Form(stored.layout(), indexes);
        if (indexes.equals(stored.omittedIndexes())) {
            return layout;
        }
        return complete || resolvedLayouts.size() < MAX_INCOMPLETE_LAYOUT_COUNT
                ? resolvedLayouts.computeIfAbsent(form, _ -> stored.layout().omitFeatures(indexes))
                : resolvedLayouts.getOrDefault(form, layout);
    }

    /** Returns the catalog's layout, and what {@code layout} omits of it. A group that the catalog lacks stays as it is. */
    private Form findForm(GroupLayout layout) {
        Form form = storedForms.get(layout);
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
