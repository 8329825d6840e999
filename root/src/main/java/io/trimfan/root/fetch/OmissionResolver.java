package io.trimfan.root.fetch;

import io.trimfan.core.catalog.Signature;
import io.trimfan.core.change.EntityKey;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.core.row.Row;
import io.trimfan.store.RowRead;
import io.trimfan.store.backend.FetchPart;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * Gives each fetched row its {@linkplain Row#getRetainedIndexes retained indexes}. They depend only on the features' definitions,
 * which never change, so retiring a feature or undoing that affects no cached row. Thread-safe.
 */
public final class OmissionResolver implements RowSource {
    /**
     * @param omittedIndexes the known features that only the layout defines as nullable
     * @param unknownIndexes the nullable features that the root does not know. A row records them after its retained indexes.
     */
    private record Form(BitSet omittedIndexes, BitSet unknownIndexes) {}

    private final RowSource source;
    private final Supplier<Signature> knownFeatures;

    /** The forms without unknown features. */
    private final Map<GroupLayout, Form> finalForms = new ConcurrentHashMap<>();

    /** {@code knownFeatures} has those of the catalog and of the leaves' signatures. */
    public OmissionResolver(RowSource source, Supplier<Signature> knownFeatures) {
        this.source = source;
        this.knownFeatures = knownFeatures;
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

    /** Whether a feature that was unknown at the row's fetch has turned out to be one that its layout omits. */
    @Override
    public boolean hasHiddenValues(Row row) {
        for (Map.Entry<GroupLayout, BitSet> entry : row.getRetainedIndexes().entrySet()) {
            int featureCount = entry.getKey().getFeatures().size();
            if (entry.getValue().length() > featureCount
                    && entry.getValue()
                            .get(featureCount, 2 * featureCount)
                            .intersects(findForm(entry.getKey()).omittedIndexes())) {
                return true;
            }
        }
        return false;
    }

    private List<RowRead> resolveReads(List<RowRead> reads) {
        List<RowRead> resolved = new ArrayList<>(reads);
        Map<GroupLayout, Form> forms = new HashMap<>();
        // Most rows have one shape, without omissions.
        Row fullRow = null;
        for (int index = 0; index < reads.size(); index++) {
            RowRead read = reads.get(index);
            Row row = read.row();
            if (row == null || (fullRow != null && row.hasSameShape(fullRow))) {
                continue;
            }
            List<Form> rowForms = row.getLayouts().stream()
                    .map(layout -> forms.computeIfAbsent(layout, this::findForm))
                    .toList();
            if (rowForms.stream()
                    .allMatch(form -> form.omittedIndexes().isEmpty()
                            && form.unknownIndexes().isEmpty())) {
                fullRow = row;
                continue;
            }
            resolved.set(
                    index,
                    new RowRead(resolveRow(row, rowForms), read.ageNanos(), read.superseded(), read.ttlMillis(), null));
        }
        return resolved;
    }

    private static Row resolveRow(Row row, List<Form> forms) {
        Map<GroupLayout, BitSet> retainedIndexes = new HashMap<>();
        for (int groupIndex = 0; groupIndex < forms.size(); groupIndex++) {
            GroupLayout layout = row.getLayout(groupIndex);
            int offset = row.getGroupOffset(groupIndex);
            BitSet indexes = new BitSet();
            forms.get(groupIndex).omittedIndexes().stream()
                    .filter(index -> layout.isPresent(index, row.getBytes(), offset))
                    .forEach(indexes::set);
            forms.get(groupIndex).unknownIndexes().stream()
                    .forEach(index -> indexes.set(layout.getFeatures().size() + index));
            if (!indexes.isEmpty()) {
                retainedIndexes.put(layout, indexes);
            }
        }
        return row.withRetainedIndexes(Map.copyOf(retainedIndexes));
    }

    private Form findForm(GroupLayout layout) {
        Form form = finalForms.get(layout);
        if (form != null) {
            return form;
        }
        Signature known = knownFeatures.get();
        BitSet omittedIndexes = new BitSet();
        BitSet unknownIndexes = new BitSet();
        for (int index = 0; index < layout.getFeatures().size(); index++) {
            Feature stored = layout.getFeatures().get(index);
            Feature defined = known.findFeature(stored.name());
            if (defined == null) {
                unknownIndexes.set(index, stored.nullable());
            } else if (!defined.nullable() && defined.asNullable().equals(stored)) {
                omittedIndexes.set(index);
            }
        }
        form = new Form(omittedIndexes, unknownIndexes);
        if (unknownIndexes.isEmpty()) {
            finalForms.put(layout, form);
        }
        return form;
    }
}
