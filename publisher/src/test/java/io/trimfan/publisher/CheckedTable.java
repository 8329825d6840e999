package io.trimfan.publisher;

import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.core.catalog.Signature;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.core.row.GroupReader;
import io.trimfan.core.value.FeatureValue;
import io.trimfan.publisher.SimulatedNetwork.Node;
import io.trimfan.resident.ResidentFormat;
import io.trimfan.resident.RowBlock;
import io.trimfan.resident.RowCopies;
import io.trimfan.stream.RowListener;
import io.trimfan.stream.RowStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A leaf's table, which checks every value that it gets against the store's history. */
final class CheckedTable implements RowListener {
    record Entry(long id, long revision, Map<String, FeatureValue> values) {}

    final Node node;
    final Map<Integer, Entry> entryByOrdinal = new HashMap<>();
    RowStream.RowSubscription subscription;
    int ordinalCount;
    long rowCount;
    long copyCount;
    long batchCount;
    long byteCount;

    private final SimulatedStore store;
    private Signature features;

    CheckedTable(Node node, SimulatedStore store, Signature features) {
        this.node = node;
        this.store = store;
        this.features = features;
    }

    void narrowFeatures(Signature narrowerFeatures) {
        features = narrowerFeatures;
        subscription.narrowFeatures(narrowerFeatures);
    }

    boolean hasRow(CheckedIndex.Entry named) {
        Entry entry = entryByOrdinal.get(named.ordinal());
        return entry != null && entry.id == named.id() && entry.revision == named.revision();
    }

    @Override
    public void onOrdinalCount(int count) {
        assertThat(count).isGreaterThan(ordinalCount);
        ordinalCount = count;
    }

    @Override
    public void onRows(RowBlock block) {
        assertThat(features.containsAll(block.features())).isTrue();
        assertThat(block.values().length).isGreaterThanOrEqualTo(block.valueSize() + RowBlock.PADDING_SIZE);
        List<GroupLayout> layouts = ResidentFormat.createLayouts(block.features());
        int offset = 0;
        for (int index = 0; index < block.rowCount(); index++) {
            Map<String, FeatureValue> values = new HashMap<>();
            for (GroupLayout layout : layouts) {
                values.putAll(GroupReader.of(layout, block.values(), offset).toValues());
                offset += layout.measureGroup(block.values(), offset, block.valueSize() - offset);
            }
            putEntry(block.ordinals()[index], new Entry(block.ids()[index], block.revisions()[index], values));
        }
        assertThat(offset).isEqualTo(block.valueSize());
        rowCount += block.rowCount();
    }

    @Override
    public void onCopies(RowCopies copies) {
        for (int index = 0; index < copies.rowCount(); index++) {
            Entry source = entryByOrdinal.get(copies.sourceOrdinals()[index]);
            assertThat(source.id).isEqualTo(copies.ids()[index]);
            assertThat(source.revision).isEqualTo(copies.sourceRevisions()[index]);
            putEntry(copies.ordinals()[index], new Entry(source.id, copies.revisions()[index], source.values));
        }
        copyCount += copies.rowCount();
    }

    @Override
    public void onBatchEnd() {
        batchCount++;
    }

    @Override
    public void onBytes(int count) {
        byteCount += count;
    }

    private void putEntry(int ordinal, Entry entry) {
        assertThat(ordinal).isLessThan(ordinalCount);
        SimulatedStore.Version version = store.versionByRevision.get(entry.revision);
        assertThat(version.id()).isEqualTo(entry.id);
        assertThat(selectSubscribed(entry.values))
                .isEqualTo(selectSubscribed(version.row().toValues()));
        entryByOrdinal.put(ordinal, entry);
    }

    private Map<String, FeatureValue> selectSubscribed(Map<String, FeatureValue> values) {
        Map<String, FeatureValue> selected = new HashMap<>(values);
        selected.keySet().removeIf(name -> features.indexOf(name) < 0);
        return selected;
    }
}
