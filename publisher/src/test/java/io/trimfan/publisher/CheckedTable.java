package io.trimfan.publisher;

import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.core.Bytes;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.core.row.GroupReader;
import io.trimfan.core.value.FeatureValue;
import io.trimfan.publisher.SimulatedNetwork.Node;
import io.trimfan.resident.ConvertedRows;
import io.trimfan.resident.ResidentFormat;
import io.trimfan.resident.RowBlock;
import io.trimfan.resident.RowCopies;
import io.trimfan.stream.RelayListener;
import io.trimfan.stream.RowStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.DoubleToLongFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/** A leaf's table, which checks every value that it gets against the store's history. */
final class CheckedTable implements RelayListener {
    record Entry(long id, long revision, Map<String, FeatureValue> values) {}

    final Node node;
    final Map<Integer, Entry> entryByOrdinal = new HashMap<>();
    RowStream.RowSubscription subscription;
    int ordinalCount;
    long rowCount;
    boolean isLeafServing = true;
    long relayedRowCount;
    long copyCount;
    long batchCount;
    long byteCount;
    DoubleToLongFunction loadDelay = _ -> 0;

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

    void truncateOrdinals(int count) {
        if (count < ordinalCount) {
            ordinalCount = count;
            entryByOrdinal.keySet().removeIf(ordinal -> ordinal >= count);
            subscription.truncateOrdinals(count);
        }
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

    /** A converted row is only its revision here, because the tables' own tests cover the values. */
    @Override
    public void onConvertedRows(ConvertedRows rows) {
        assertThat(rows.features()).isEqualTo(features);
        for (int index = 0; index < rows.rowCount(); index++) {
            long revision = Bytes.getLong(rows.bytes(), rows.offset() + index * Long.BYTES);
            SimulatedStore.Version version = store.versionByRevision.get(revision);
            putEntry(
                    rows.ordinals()[index],
                    new Entry(version.id(), revision, version.row().toValues()));
        }
        relayedRowCount += rows.rowCount();
    }

    @Override
    public boolean isLeafServing() {
        return isLeafServing;
    }

    @Override
    public long computeLoadDelayNanos(double loadedFraction) {
        return loadDelay.applyAsLong(loadedFraction);
    }

    @Override
    public boolean isIntact() {
        return true;
    }

    @Override
    public int exportRows(int fromOrdinal, int toOrdinal, IntUnaryOperator selector, Consumer<ConvertedRows> sink) {
        int[] selected = IntStream.iterate(
                        selector.applyAsInt(fromOrdinal),
                        ordinal -> ordinal < toOrdinal,
                        ordinal -> selector.applyAsInt(ordinal + 1))
                .limit(10)
                .toArray();
        int endOrdinal = selected.length < 10 ? toOrdinal : selected[9] + 1;
        int[] ordinals =
                IntStream.of(selected).filter(entryByOrdinal::containsKey).toArray();
        byte[] bytes = new byte[ordinals.length * Long.BYTES];
        for (int index = 0; index < ordinals.length; index++) {
            Bytes.setLong(bytes, index * Long.BYTES, entryByOrdinal.get(ordinals[index]).revision);
        }
        if (ordinals.length > 0) {
            sink.accept(new ConvertedRows(features, ordinals.length, ordinals, bytes, 0, bytes.length));
        }
        return endOrdinal;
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
