package io.trimfan.reuse.leaf;

import static io.trimfan.core.TrimfanException.invalidArgument;
import static io.trimfan.reuse.leaf.TranspositionKernels.BLOCK_ROW_COUNT;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.trimfan.core.NativeMemory;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.column.ColumnBatch;
import io.trimfan.core.column.ColumnTile;
import io.trimfan.core.column.WordBatch;
import io.trimfan.core.column.WordLayout;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;

/**
 * A reuse frame as a scorer reads it. Each tile's candidate columns are built from converted rows when the scorer asks, in
 * the same scratch memory. See journal/fused-scoring.md. Reusable for one signature; not thread-safe.
 */
final class CachedRowBatch implements WordBatch {
    /** The columns of this many rows stay in the CPU's L1 or L2 cache until they are scored. */
    private static final int PREFERRED_TILE_ROW_COUNT = 256;

    /** Tiles of wide rows have fewer rows than a scorer asks for, so that they fit in this, but at least 64. */
    private static final long MAX_SCRATCH_SIZE = 8 << 20;

    private final ColumnTile tile;
    private final ColumnBatch sharedColumns;
    private final RowLayout layout;
    private final RowPart[] parts;
    private final GroupPart[] groupParts;

    /** The fixed values and presence bits, which every row requires. */
    private final long minRowBitCount;

    private final TileScratch scratch;
    private final int maxRowCapacity;
    private final long scratchSize;
    private final WordLayout wordLayout;

    /** The indexes of the pair features that have word columns. */
    private final int[] pairFeatures;

    /** The offset of a block of word columns in the scratch memory, after a tile of as many rows. */
    private final long blockOffset;

    // What the parts' memory was last assigned for.
    private long scratchAddress;
    private int rowCapacity;

    private long[] rows = new long[0];

    CachedRowBatch(Signature signature, TileScratch scratch) {
        this.scratch = scratch;
        tile = new ColumnTile(signature);
        layout = RowLayout.of(tile, scratch.transposer);
        if (layout.groups().isEmpty()) {
            throw invalidArgument("signature %s has no candidate features that a leaf can cache", signature);
        }
        parts = layout.listParts();
        groupParts = layout.listGroupParts();
        minRowBitCount = layout.fixedPart().getOffsets().keySet().stream()
                                .mapToLong(Feature::getValueSize)
                                .sum()
                        * Byte.SIZE
                + Arrays.stream(groupParts)
                        .flatMap(part -> part.getFeatures().stream())
                        .filter(Feature::nullable)
                        .count();
        Signature sharedSignature = Signature.of(signature.getFeaturesExcept(Scope.CANDIDATE));
        sharedColumns = new ColumnBatch(sharedSignature, sharedSignature, tile);

        int capacity = ColumnTile.MAX_ROW_COUNT;
        while (capacity > Long.SIZE && assignMemory(0, capacity) > MAX_SCRATCH_SIZE) {
            capacity /= 2;
        }
        maxRowCapacity = capacity;
        wordLayout = new WordLayout(signature, layout.fixedPart().getWordColumnCount());
        pairFeatures = sharedSignature.getFeatures().stream()
                .filter(WordLayout::needsColumns)
                .mapToInt(feature -> signature.indexOf(feature.name()))
                .toArray();
        Arrays.stream(parts).forEach(part -> part.assignColumns(wordLayout));
        Arrays.stream(pairFeatures).forEach(wordLayout::addColumns);
        blockOffset = assignMemory(0, WordLayout.ROW_COUNT);
        scratchSize = Math.max(assignMemory(0, capacity), blockOffset + wordLayout.getBlockSize());
    }

    RowLayout getLayout() {
        return layout;
    }

    /** Returns the size of the wrapped rows' values, as docs/guarantees.md defines required bytes. */
    long measureRowBytes() {
        long byteCount = getRowCount() * minRowBitCount / Byte.SIZE;
        for (int row = 0; groupParts.length > 0 && row < getRowCount(); row++) {
            long address =
                    RowPrefetcher.getAddress(rows[row]) + layout.fixedPart().getSize();
            for (GroupPart part : groupParts) {
                int header = NativeMemory.ALL.get(NativeMemory.INT, address);
                byteCount += part.getRequiredBytes(header);
                address += part.getSize(header);
            }
        }
        return byteCount;
    }

    /**
     * Points this batch at converted rows, as {@link RowPrefetcher#describeRow} gives them, and at the payload of the other scopes.
     *
     * @throws io.trimfan.core.TrimfanException if {@code sharedPayload} is malformed
     */
    void wrap(MemorySegment sharedPayload, long[] rowDescriptors, int rowCount) {
        sharedColumns.wrap(sharedPayload, rowCount);
        rows = rowDescriptors;
    }

    @Override
    public Signature getSignature() {
        return tile.getSignature();
    }

    @Override
    public int getRowCount() {
        return sharedColumns.getRowCount();
    }

    @Override
    public int getPreferredTileRowCount() {
        return PREFERRED_TILE_ROW_COUNT;
    }

    @Override
    public ColumnTile loadTile(int firstRow, int maxRowCount) {
        int capacity = Math.min(maxRowCount, maxRowCapacity);
        prepareMemory(capacity);
        int rowCount = sharedColumns.loadTile(firstRow, capacity).getRowCount();
        for (RowPart part : parts) {
            part.startTile();
        }
        for (int row = 0; row < rowCount; row += BLOCK_ROW_COUNT) {
            loadBlock(firstRow + row, row, Math.min(BLOCK_ROW_COUNT, rowCount - row));
        }
        for (RowPart part : parts) {
            part.finishTile(rowCount);
        }
        return tile;
    }

    @Override
    public WordLayout getWordLayout() {
        return wordLayout;
    }

    @Override
    public long prepareBlock() {
        prepareMemory(WordLayout.ROW_COUNT);
        return scratchAddress + blockOffset;
    }

    @Override
    public void loadWords(int firstRow, boolean ordered) {
        long block = prepareBlock();
        int rowCount = sharedColumns.loadTile(firstRow, WordLayout.ROW_COUNT).getRowCount();
        scratch.prefetcher.prefetchRows(rows, firstRow, rowCount, scratch.cursors);
        for (RowPart part : parts) {
            part.loadWords(scratch.cursors, rowCount, block, ordered);
        }
        for (int featureIndex : pairFeatures) {
            wordLayout.copyColumns(tile, featureIndex, block, ordered);
        }
    }

    @Override
    public ColumnTile getTile() {
        return tile;
    }

    @Override
    public void setProgressListener(Runnable listener) {
        sharedColumns.setProgressListener(listener);
    }

    @Override
    public void reportProgress() {
        sharedColumns.reportProgress();
    }

    private void prepareMemory(int capacity) {
        long address = scratch.reserveMemory(scratchSize);
        if (address != scratchAddress || capacity != rowCapacity) {
            assignMemory(address, capacity);
        }
    }

    /** All parts read a block while its rows are in the L1 cache, and their pages in the TLB. */
    private void loadBlock(int batchRow, int tileRow, int rowCount) {
        scratch.prefetcher.prefetchRows(rows, batchRow, rowCount, scratch.cursors);
        for (RowPart part : parts) {
            part.loadBlock(scratch.cursors, tileRow, rowCount);
        }
    }

    /** Returns the size of the assigned memory. */
    @CanIgnoreReturnValue
    private long assignMemory(long address, int capacity) {
        scratchAddress = address;
        rowCapacity = capacity;
        long end = address;
        for (RowPart part : parts) {
            end = part.assignMemory(end, capacity);
        }
        return end - address + ColumnTile.PADDING_SIZE;
    }
}
