package io.trimfan.model.vector;

import io.trimfan.core.NativeMemory;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.column.ColumnTile;
import io.trimfan.core.column.TiledBatch;
import io.trimfan.core.column.WordBatch;
import io.trimfan.core.column.WordLayout;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Copies a batch's tiles to word columns, for the features that have a form there. Reusable; not thread-safe. */
final class WidenedBatch implements WordBatch {
    private final WordLayout layout;
    private final int[] featureIndexes;
    private final MemorySegment block;
    private TiledBatch source;
    private ColumnTile tile;

    WidenedBatch(TiledBatch source) {
        this(source, 0);
    }

    /** The block has {@code extraSize} bytes for the scorer, after those of the layout. */
    WidenedBatch(TiledBatch source, long extraSize) {
        this.source = source;
        Signature signature = source.getSignature();
        tile = new ColumnTile(signature);
        layout = new WordLayout(signature);
        featureIndexes = IntStream.range(0, signature.getFeatures().size())
                .filter(index -> WordLayout.needsColumns(signature.getFeatures().get(index)))
                .filter(index ->
                        WordLayout.supportsFeature(signature.getFeatures().get(index)))
                .toArray();
        Arrays.stream(featureIndexes).forEach(layout::addColumns);
        block = NativeMemory.allocateAligned(layout.getBlockSize() + extraSize);
    }

    /** {@code newSource} must have the same signature. */
    void setSource(TiledBatch newSource) {
        source = newSource;
    }

    @Override
    public Signature getSignature() {
        return source.getSignature();
    }

    @Override
    public int getRowCount() {
        return source.getRowCount();
    }

    @Override
    public int getPreferredTileRowCount() {
        return source.getPreferredTileRowCount();
    }

    @Override
    public ColumnTile loadTile(int firstRow, int maxRowCount) {
        return source.loadTile(firstRow, maxRowCount);
    }

    @Override
    public WordLayout getWordLayout() {
        return layout;
    }

    @Override
    public long prepareBlock() {
        return block.address();
    }

    @Override
    public void loadWords(int firstRow, boolean ordered) {
        tile = source.loadTile(firstRow, WordLayout.ROW_COUNT);
        for (int featureIndex : featureIndexes) {
            layout.copyColumns(tile, featureIndex, block.address(), ordered);
        }
    }

    @Override
    public ColumnTile getTile() {
        return tile;
    }

    @Override
    public void setProgressListener(Runnable listener) {
        source.setProgressListener(listener);
    }

    @Override
    public void reportProgress() {
        source.reportProgress();
    }
}
