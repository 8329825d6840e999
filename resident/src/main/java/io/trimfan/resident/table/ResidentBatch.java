package io.trimfan.resident.table;

import static io.trimfan.core.TrimfanException.invalidArgument;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.column.ColumnBatch;
import io.trimfan.core.column.ColumnTile;
import io.trimfan.core.column.PresenceCount;
import io.trimfan.core.column.WordBatch;
import io.trimfan.core.column.WordLayout;
import io.trimfan.core.feature.Feature;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;

/**
 * A resident frame as a scorer reads it. The candidate columns of each tile or block are built from the tables' rows when the
 * scorer asks, in the same scratch memory. Reusable for one signature and list of tables; not thread-safe.
 */
final class ResidentBatch implements WordBatch {
    /** The columns of this many rows stay in the CPU's L1 or L2 cache until they are scored. */
    private static final int PREFERRED_TILE_ROW_COUNT = 256;

    /** Tiles of wide rows have fewer rows than a scorer asks for, so that they fit in this, but at least 64. */
    private static final long MAX_TILE_SIZE = 8 << 20;

    private final ColumnTile tile;
    private final ColumnBatch sharedColumns;
    private final TableReader[] readers;
    private final RowPart[] parts;
    private final TileScratch scratch;
    private final int maxRowCapacity;

    // For the required bytes.
    private final PresenceCount sharedPresence;
    private final PresenceCount presence;
    private final long fixedBytesPerRow;

    private final WordLayout wordLayout;

    /** The indexes of the pair and supplied features that have word columns. */
    private final int[] pairFeatures;

    /** The offset of a block of word columns in the scratch memory, after a tile of as many rows. */
    private final long wordOffset;

    // What the parts' memory was last assigned for.
    private long scratchAddress;
    private int rowCapacity;
    private long tileSize;

    /** {@code stored} has the features that come from the tables. The payload has columns of the others. */
    ResidentBatch(Signature signature, Signature stored, List<RowTable> tables, TileScratch scratch) {
        this.scratch = scratch;
        tile = new ColumnTile(signature);
        Signature sharedSignature = Signature.of(signature.getFeatures().stream()
                .filter(feature -> stored.indexOf(feature.name()) < 0)
                .toList());
        sharedColumns = new ColumnBatch(sharedSignature, sharedSignature, tile);
        List<Feature> candidateFeatures = stored.getFeatures();
        readers = createReaders(stored, tables);
        parts = Arrays.stream(readers)
                .flatMap(reader -> Arrays.stream(reader.getParts()))
                .toArray(RowPart[]::new);
        sharedPresence = PresenceCount.of(sharedSignature.getFeatures());
        presence = PresenceCount.of(signature.getFeatures());
        fixedBytesPerRow = candidateFeatures.stream()
                .filter(RowLayout::isFixed)
                .mapToLong(Feature::getValueSize)
                .sum();

        int capacity = ColumnTile.MAX_ROW_COUNT;
        while (capacity > WordLayout.ROW_COUNT && assignMemory(0, capacity) > MAX_TILE_SIZE) {
            capacity /= 2;
        }
        maxRowCapacity = capacity;
        wordOffset = assignMemory(0, WordLayout.ROW_COUNT);
        wordLayout = new WordLayout(signature);
        pairFeatures = sharedSignature.getFeatures().stream()
                .filter(WordLayout::needsColumns)
                .mapToInt(feature -> signature.indexOf(feature.name()))
                .toArray();
        Arrays.stream(parts).forEach(part -> part.assignColumns(wordLayout));
        Arrays.stream(pairFeatures).forEach(wordLayout::addColumns);
    }

    /** Points this batch at a payload's values, and validates them. */
    void wrap(ResidentFrame frame, MemorySegment sharedPayload) {
        sharedColumns.wrap(sharedPayload, frame.getRowCount());
        for (TableReader reader : readers) {
            reader.getFinder().convertInlineRows(frame);
        }
        if (readers.length == 0 && frame.getInlineSize() > 0) {
            throw invalidArgument(
                    "resident payload has %d bytes of inline rows, but signature %s has no candidate features",
                    frame.getInlineSize(), getSignature());
        }
    }

    /** Returns whether all tables have a usable row at each ordinal, with equal keys, which it copies to {@code frame}. */
    boolean findRows(ResidentFrame frame) {
        if (readers.length == 0) {
            Arrays.fill(frame.keys.ids, 0, getRowCount(), 0);
            Arrays.fill(frame.keys.revisions, 0, getRowCount(), 0);
            return frame.getInlineRowCount() == getRowCount();
        }
        if (!readers[0].findRows(frame, frame.keys)) {
            return false;
        }
        for (int index = 1; index < readers.length; index++) {
            if (!readers[index].findRows(frame, frame.otherKeys)
                    || !frame.otherKeys.matchesKeys(frame.keys, getRowCount())) {
                return false;
            }
        }
        return true;
    }

    /** Returns the size of the plain payload of the same rows. */
    long measureRequiredBytes() {
        int rowCount = getRowCount();
        long size = sharedColumns.getRequiredBytes()
                - Math.ceilDiv(sharedPresence.countBits(rowCount), Byte.SIZE)
                + Math.ceilDiv(presence.countBits(rowCount), Byte.SIZE)
                + rowCount * fixedBytesPerRow;
        for (TableReader reader : readers) {
            // Only a scorer that skips rows leaves this to do.
            for (int row = 0; !reader.hasMeasuredRows(rowCount); row += WordLayout.ROW_COUNT) {
                buildTile(row, Math.min(WordLayout.ROW_COUNT, rowCount - row), WordLayout.ROW_COUNT);
            }
            size += reader.getTailBytes();
        }
        return size;
    }

    /** Returns the size of the memory that follows the largest payload so far. */
    long getRetainedSize() {
        long size = 0;
        for (TableReader reader : readers) {
            size += reader.getFinder().getRetainedSize();
        }
        return size;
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
        buildTile(firstRow, sharedColumns.loadTile(firstRow, capacity).getRowCount(), capacity);
        return tile;
    }

    private void buildTile(int firstRow, int rowCount, int capacity) {
        if (capacity != rowCapacity) {
            assignMemory(scratchAddress, capacity);
        }
        prepareMemory(tileSize, capacity);
        for (RowPart part : parts) {
            part.startTile();
        }
        for (int row = 0; row < rowCount; row += WordLayout.ROW_COUNT) {
            for (TableReader reader : readers) {
                reader.loadBlock(firstRow + row, row, Math.min(WordLayout.ROW_COUNT, rowCount - row));
            }
        }
        for (RowPart part : parts) {
            part.finishTile(rowCount);
        }
    }

    @Override
    public WordLayout getWordLayout() {
        return wordLayout;
    }

    @Override
    public long prepareBlock() {
        prepareMemory(wordOffset + wordLayout.getBlockSize(), WordLayout.ROW_COUNT);
        return scratchAddress + wordOffset;
    }

    @Override
    public void loadWords(int firstRow, boolean ordered) {
        long words = prepareBlock();
        int rowCount = sharedColumns.loadTile(firstRow, WordLayout.ROW_COUNT).getRowCount();
        for (TableReader reader : readers) {
            reader.loadWords(firstRow, rowCount, words, ordered);
        }
        for (int featureIndex : pairFeatures) {
            wordLayout.copyColumns(tile, featureIndex, words, ordered);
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

    /** Features that no table has get an empty one, so that only frames of inline rows match. */
    private TableReader[] createReaders(Signature stored, List<RowTable> tables) {
        List<TableReader> created = new ArrayList<>();
        List<Feature> remaining = new ArrayList<>(stored.getFeatures());
        for (RowTable table : tables) {
            Predicate<Feature> isInTable =
                    feature -> feature.equals(table.getFeatures().findFeature(feature.name()));
            List<Feature> supplied = remaining.stream().filter(isInTable).toList();
            if (remaining.removeIf(isInTable)) {
                created.add(new TableReader(table, supplied, stored, tile, scratch.transposer));
            }
        }
        if (!remaining.isEmpty()) {
            RowTable empty = new RowTable(Signature.of(remaining), new TableMemory(0));
            created.add(new TableReader(empty, remaining, stored, tile, scratch.transposer));
        }
        return created.toArray(TableReader[]::new);
    }

    private void prepareMemory(long size, int capacity) {
        long address = scratch.reserveMemory(size);
        if (address != scratchAddress || capacity != rowCapacity) {
            assignMemory(address, capacity);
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
        tileSize = end - address + ColumnTile.PADDING_SIZE;
        return tileSize;
    }
}
