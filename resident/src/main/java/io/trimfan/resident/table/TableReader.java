package io.trimfan.resident.table;

import io.trimfan.core.catalog.Signature;
import io.trimfan.core.column.ColumnTile;
import io.trimfan.core.feature.Feature;
import io.trimfan.resident.ResidentFormat;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Turns the rows of one table into the columns that it supplies to one signature. Not thread-safe. */
final class TableReader {
    private final RowFinder finder;
    private final RowPart[] parts;
    private final BlockRows block = new BlockRows();
    private final boolean skipsTailFeatures;

    // The current frame's first rows that have been loaded, and their unread bytes.
    private int measuredRowCount;
    private long unreadBytes;

    TableReader(
            RowTable table,
            List<Feature> features,
            Signature inlineFeatures,
            ColumnTile tile,
            ElementTransposer transposer) {
        finder = new RowFinder(table, features, ResidentFormat.createLayouts(inlineFeatures));
        RowLayout layout = table.getLayout();
        Set<Feature> readFeatures = Set.copyOf(features);
        List<RowPart> partList = new ArrayList<>();
        if (features.stream().anyMatch(RowLayout::isFixed)) {
            partList.add(new FixedPart(layout, readFeatures, tile, transposer));
        }
        for (RowLayout.Section section : layout.getSparseSections()) {
            partList.add(
                    section.features().stream().anyMatch(readFeatures::contains)
                            ? new SparsePart(section, readFeatures, tile)
                            : SkippedPart.ofSparseSection(section));
        }
        for (Feature feature : layout.getVariableFeatures()) {
            partList.add(
                    readFeatures.contains(feature)
                            ? new VariablePart(feature, tile, transposer)
                            : SkippedPart.ofVariableFeature(feature));
        }
        parts = partList.toArray(RowPart[]::new);
        skipsTailFeatures = table.getFeatures().getFeatures().stream()
                .anyMatch(feature -> !RowLayout.isFixed(feature) && !readFeatures.contains(feature));
    }

    /** Implements {@link RowFinder#findRows}, and starts a frame. */
    boolean findRows(ResidentFrame frame, RowKeys keys) {
        measuredRowCount = 0;
        unreadBytes = 0;
        return finder.findRows(frame, keys);
    }

    RowFinder getFinder() {
        return finder;
    }

    RowPart[] getParts() {
        return parts;
    }

    /** All parts read a block while its rows are in the L1 cache, and their pages in the TLB. */
    void loadBlock(int batchRow, int tileRow, int rowCount) {
        prefetchBlock(batchRow, rowCount);
        for (RowPart part : parts) {
            part.loadBlock(block, tileRow);
        }
        finishBlock(batchRow);
    }

    void loadWords(int firstRow, int rowCount, long words, boolean ordered) {
        prefetchBlock(firstRow, rowCount);
        for (RowPart part : parts) {
            part.loadWords(block, words, ordered);
        }
        finishBlock(firstRow);
    }

    /** Whether {@link #getTailBytes} is known. It may require that all rows have been loaded. */
    boolean hasMeasuredRows(int rowCount) {
        return !skipsTailFeatures || measuredRowCount == rowCount;
    }

    /** Returns the required bytes of the tails' values that the signature reads. */
    long getTailBytes() {
        return finder.getTailRequiredBytes() - unreadBytes;
    }

    private void prefetchBlock(int firstRow, int rowCount) {
        finder.selectBlock(block, firstRow, rowCount);
        RowPrefetcher.loadRows(block.rows, rowCount, 0, finder.getSlotSize());
    }

    /** A scorer may load a block more than once. */
    private void finishBlock(int firstRow) {
        if (firstRow == measuredRowCount) {
            measuredRowCount += block.rowCount;
            unreadBytes += block.unreadBytes;
        }
    }
}
