package io.trimfan.publisher.serving;

import io.trimfan.core.catalog.Signature;
import io.trimfan.publisher.table.PublishedRowTable;
import io.trimfan.resident.RowShape;
import io.trimfan.stream.subscriber.BatchIndex;
import io.trimfan.stream.wire.EntryWriter;
import io.trimfan.stream.wire.FrameKind;
import io.trimfan.stream.wire.FrameSink;
import io.trimfan.stream.wire.Position;
import io.trimfan.stream.wire.RowCodec;
import io.trimfan.stream.wire.WireWriter;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/** The rows of one of a leaf's tables. A row whose trimmed values equal those of the entity's previous row travels as a copy. */
final class TableEncoder implements BlockEncoder {
    /** A comparison doubles the cost of a row. After this many rows without a copy, only a sample is compared until one is found. */
    private static final int MAX_FAILED_COMPARISON_COUNT = 128;

    private static final int COMPARISON_INTERVAL = 16;

    /** Shapes that have the same features share {@code rows}. */
    private record Plan(StoredRowTrimmer trimmer, RowCodec.RowEncoder rows) {}

    private final PublishedRowTable table;
    private final Signature signature;
    private final FrameSink sink;
    private final IdentityHashMap<RowShape, Plan> planByShape = new IdentityHashMap<>();
    private final Map<Signature, RowCodec.RowEncoder> rowsByFeatures = new LinkedHashMap<>();
    private final RowCodec.CopyEncoder copies = new RowCodec.CopyEncoder();
    private final EntryWriter skippedOrdinals = new EntryWriter();
    private final WireWriter frame = new WireWriter();
    private int knownBatch;
    private int passBatch;
    private int size;
    private long rowsSinceCopy;

    TableEncoder(PublishedRowTable table, Signature signature, FrameSink sink) {
        this.table = table;
        this.signature = signature;
        this.sink = sink;
    }

    @Override
    public BatchIndex getBatches() {
        return table.getContentBatches();
    }

    @Override
    public void startBlock(int newKnownBatch, int newPassBatch, long nowNanos) {
        knownBatch = newKnownBatch;
        passBatch = newPassBatch;
        size = 0;
    }

    @Override
    public void addOrdinal(int ordinal, boolean isForked) {
        RowShape shape = table.findShape(ordinal);
        int batch = getBatches().getBatch(ordinal);
        // A lagging publisher, or one of another epoch, would take the subscriber to have this ordinal's earlier row.
        if (batch > passBatch && (knownBatch == 0 || passBatch - knownBatch > Position.MAX_LIVE_BATCH_COUNT)) {
            skippedOrdinals.startEntry(ordinal, 0);
        }
        if (shape == null || batch > passBatch) {
            return;
        }
        Plan plan = planByShape.computeIfAbsent(shape, this::createPlan);
        size -= plan.rows.getSize() + copies.getSize();
        WireWriter values = plan.rows.getValues();
        int start = values.getSize();
        plan.trimmer.trimRow(table.getBytes(ordinal), table.getOffset(ordinal), values);
        long id = table.getId(ordinal);
        int source = table.getSourceOrdinal(ordinal);
        if (knownBatch > 0 && source != PublishedRowTable.NO_ORDINAL && tryFindCopy(source, id, plan, start)) {
            values.setSize(start);
            copies.addCopy(ordinal, batch, id, table.getRevision(ordinal), source, table.getRevision(source));
        } else {
            plan.rows.addKey(ordinal, batch, id, table.getRevision(ordinal));
        }
        size += plan.rows.getSize() + copies.getSize();
    }

    @Override
    public int getSize() {
        return size + skippedOrdinals.getFields().getSize();
    }

    @Override
    public void sendBlock() {
        rowsByFeatures.values().forEach(rows -> rows.sendBlock(table.getContentOrdinalCount(), frame, sink));
        copies.sendBlock(table.getContentOrdinalCount(), frame, sink);
        if (!skippedOrdinals.isEmpty()) {
            skippedOrdinals.moveEntries(frame, table.getOrdinalCount());
            sink.sendFrame(FrameKind.FORKED_ORDINALS, frame);
        }
    }

    private boolean tryFindCopy(int source, long id, Plan plan, int start) {
        if (++rowsSinceCopy > MAX_FAILED_COMPARISON_COUNT && rowsSinceCopy % COMPARISON_INTERVAL != 0) {
            return false;
        }
        boolean isCopy = hasEqualSource(source, id, plan, start);
        rowsSinceCopy = isCopy ? 0 : rowsSinceCopy;
        return isCopy;
    }

    /** Whether the subscriber has a row of the entity at {@code source}, with the values that were written from {@code start}. */
    private boolean hasEqualSource(int source, long id, Plan plan, int start) {
        RowShape shape = table.findShape(source);
        if (shape == null || table.getId(source) != id || getBatches().getBatch(source) > knownBatch) {
            return false;
        }
        Plan sourcePlan = planByShape.computeIfAbsent(shape, this::createPlan);
        if (!sourcePlan.rows.equals(plan.rows)) {
            return false;
        }
        WireWriter values = plan.rows.getValues();
        int end = values.getSize();
        sourcePlan.trimmer.trimRow(table.getBytes(source), table.getOffset(source), values);
        byte[] bytes = values.reserveBytes(0);
        boolean isEqual = Arrays.equals(bytes, start, end, bytes, end, values.getSize());
        values.setSize(end);
        return isEqual;
    }

    private Plan createPlan(RowShape shape) {
        StoredRowTrimmer trimmer = new StoredRowTrimmer(shape, signature);
        return new Plan(
                trimmer,
                rowsByFeatures.computeIfAbsent(
                        trimmer.getFeatures(),
                        features -> new RowCodec.RowEncoder(RowCodec.findMissingFeatures(signature, features))));
    }
}
