package io.trimfan.resident.table;

import static io.trimfan.core.NativeMemory.ALL;
import static io.trimfan.core.NativeMemory.INT;

import com.google.common.primitives.Ints;
import io.trimfan.core.catalog.Signature;
import io.trimfan.resident.ConvertedRows;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;

/** Reads a table's rows for another table. Not thread-safe. */
final class RowExporter {
    private static final int MAX_BLOCK_BYTES = 128 << 10;
    /** Bounds the time of a call when most slots are empty. */
    private static final int MAX_BLOCK_ORDINAL_COUNT = 1 << 14;

    /** The rows of one tag. */
    private static final class Block {
        final Signature features;
        final RowBuffer rows = new RowBuffer();
        int[] ordinals = {};
        int rowCount;

        Block(Signature features) {
            this.features = features;
        }
    }

    private final SlotStore slots;
    private final RowTags tags;
    private final Map<Integer, Block> blockByTag = new TreeMap<>();

    RowExporter(SlotStore slots, RowTags tags) {
        this.slots = slots;
        this.tags = tags;
    }

    /** See {@link RowTable#exportRows}. */
    int exportRows(int fromOrdinal, int toOrdinal, IntUnaryOperator selector, Consumer<ConvertedRows> sink) {
        int slotCount = slots.getDirectory().getOrdinalCount();
        if (fromOrdinal >= slotCount) {
            return toOrdinal;
        }
        int endOrdinal = Math.min(toOrdinal, slotCount);
        int ordinal = selector.applyAsInt(fromOrdinal);
        for (int size = 0, count = 0;
                ordinal < endOrdinal && size < MAX_BLOCK_BYTES && count < MAX_BLOCK_ORDINAL_COUNT;
                ordinal = selector.applyAsInt(ordinal + 1), count++) {
            int tag = ALL.get(INT, slots.getHeader(ordinal) + RowLayout.TAG_OFFSET);
            if (tag != RowLayout.EMPTY_TAG) {
                Block block = blockByTag.get(tag);
                if (block == null) {
                    block = new Block(tags.getFeatures(tag));
                    blockByTag.put(tag, block);
                }
                slots.readRow(ordinal, block.rows);
                size += block.rows.getRowSize(block.rowCount);
                block.ordinals = Ints.ensureCapacity(block.ordinals, block.rowCount + 1, block.rowCount);
                block.ordinals[block.rowCount++] = ordinal;
            }
        }
        for (Block block : blockByTag.values()) {
            ConvertedRows rows = new ConvertedRows(
                    block.features, block.rowCount, block.ordinals, block.rows.getBytes(), 0, block.rows.getSize());
            block.rows.clear();
            block.rowCount = 0;
            if (rows.rowCount() > 0) {
                sink.accept(rows);
            }
        }
        return Math.min(ordinal, toOrdinal);
    }

    void dropBuffers() {
        blockByTag.clear();
    }
}
