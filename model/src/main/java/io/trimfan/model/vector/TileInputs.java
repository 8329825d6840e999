package io.trimfan.model.vector;

import static java.util.Objects.requireNonNull;

import io.trimfan.core.column.ColumnTile;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The values that tree nodes read in the current tile. */
final class TileInputs {
    /** By {@link InputColumn#stringIndex}. */
    private final TileStrings[] strings;

    private @Nullable ColumnTile columns;

    TileInputs(InputColumn[] inputs, int maxRowCount) {
        strings = Arrays.stream(inputs)
                .filter(input -> input.stringIndex() >= 0)
                .map(input -> new TileStrings(input.featureIndex(), requireNonNull(input.dictionary()), maxRowCount))
                .toArray(TileStrings[]::new);
    }

    void setColumns(ColumnTile newColumns) {
        columns = newColumns;
        for (TileStrings input : strings) {
            input.encodeStrings(newColumns);
        }
    }

    ColumnTile getColumns() {
        return requireNonNull(columns);
    }

    int getRowCount() {
        return getColumns().getRowCount();
    }

    /** Returns the number of longs in a bitset of the tile's rows. */
    int getWordCount() {
        return Bitsets.countWords(getRowCount());
    }

    /**
     * Writes the input's value in each row, NaN if missing, to {@code values} from {@code firstIndex}. Returns the number
     * of rows, which is 1 for a user or context feature.
     */
    int decodeColumn(InputColumn input, double[] values, int firstIndex) {
        ColumnTile tile = getColumns();
        int featureIndex = input.featureIndex();
        long address = tile.getElementAddress(featureIndex, input.elementIndex());
        if (!input.perCandidate()) {
            values[firstIndex] = tile.getValueCount(featureIndex) == 0 ? Double.NaN : readValue(input, address, 0);
            return 1;
        }
        Arrays.fill(values, firstIndex, firstIndex + tile.getRowCount(), Double.NaN);
        int valueIndex = 0;
        for (int word = 0; word < getWordCount(); word++) {
            for (long rows = tile.getPresenceWord(featureIndex, word); rows != 0; rows &= rows - 1) {
                int row = word * Long.SIZE + Long.numberOfTrailingZeros(rows);
                values[firstIndex + row] = readValue(input, address, valueIndex++);
            }
        }
        return tile.getRowCount();
    }

    /** Returns what tree nodes read for a non-null value. {@code address} is from {@link ColumnTile#getElementAddress}. */
    double readValue(InputColumn input, long address, int valueIndex) {
        return input.stringIndex() < 0
                ? input.readValue(address, valueIndex)
                : strings[input.stringIndex()].getCode(valueIndex);
    }
}
