package io.trimfan.model.network.vector;

import io.trimfan.core.NativeMemory;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.column.ColumnTile;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.ValueType;
import io.trimfan.model.network.Input;
import io.trimfan.model.network.Instruction.Load;
import io.trimfan.model.network.ScalarType;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToIntBiFunction;
import java.util.stream.IntStream;

/** Reads elements of one feature from the tile. Each equals {@link Input#readValue}. */
final class LoadStep implements Step {
    private final Feature feature;
    private final int featureIndex;
    private final Input[] inputs;
    private final int[] elementIndexes;
    private final int[] slots;
    private final int firstColumn;

    /** Whether a slot holds the elements as the tile does. */
    private final boolean keepsBits;

    /** Whether a slot has room for only one row. */
    private final boolean isSingleRow;

    /** Whether the feature has one value per batch, whose elements are in the order of the slots. */
    private final boolean isContiguous;

    LoadStep(
            List<Load> loads,
            Signature signature,
            MemoryLayout layout,
            ToIntBiFunction<Integer, ScalarType> slotAssigner,
            boolean isSingleRow) {
        this.isSingleRow = isSingleRow;
        feature = loads.getFirst().input().feature();
        featureIndex = signature.indexOf(feature.name());
        inputs = loads.stream().map(Load::input).toArray(Input[]::new);
        elementIndexes =
                loads.stream().mapToInt(load -> load.input().elementIndex()).toArray();
        slots = loads.stream()
                .mapToInt(load ->
                        slotAssigner.applyAsInt(load.result(), load.input().type()))
                .toArray();
        keepsBits = !feature.list()
                && Arrays.stream(inputs)
                        .allMatch(input -> feature.type()
                                == (input.type() == ScalarType.FLOAT ? ValueType.FLOAT32 : ValueType.INT64));
        isContiguous = keepsBits
                && !feature.scope().isPerCandidate()
                && IntStream.range(0, slots.length)
                        .allMatch(index -> elementIndexes[index] == elementIndexes[0] + index);
        firstColumn = layout.reserveColumns(inputs.length);
    }

    @Override
    public void run(Workspace workspace) {
        ColumnTile tile = workspace.getTile();
        if (isContiguous && tile.getValueCount(featureIndex) == 1 && tryCopyValue(workspace)) {
            return;
        }
        if (workspace.firstRow == 0 && !feature.list()) {
            for (int index = 0; index < inputs.length; index++) {
                workspace.columnAddresses[firstColumn + index] =
                        tile.getElementAddress(featureIndex, elementIndexes[index]);
            }
        }
        boolean isPerCandidate = feature.scope().isPerCandidate();
        boolean copiesBits = keepsBits && tile.getValueCount(featureIndex) == (isPerCandidate ? tile.getRowCount() : 1);
        if (copiesBits && isSingleRow) {
            copyRow(workspace);
        } else if (copiesBits) {
            copyRows(workspace);
        } else if (!isPerCandidate) {
            convertRows(workspace, tile.getValueCount(featureIndex), 0);
        } else {
            int wordIndex = workspace.firstRow / Long.SIZE;
            long word = tile.getPresenceWord(featureIndex, wordIndex);
            long presence = word >>> workspace.firstRow;
            int firstValue = Long.bitCount(word) - Long.bitCount(presence);
            for (int earlierWord = 0; earlierWord < wordIndex; earlierWord++) {
                firstValue += Long.bitCount(tile.getPresenceWord(featureIndex, earlierWord));
            }
            convertRows(workspace, presence, firstValue);
        }
    }

    /** Returns false unless the tile has the elements next to each other. */
    private boolean tryCopyValue(Workspace workspace) {
        int byteWidth = feature.type().getByteWidth();
        long byteCount = (long) slots.length * byteWidth;
        long first = workspace.getTile().getElementAddress(featureIndex, elementIndexes[0]);
        long last = workspace.getTile().getElementAddress(featureIndex, elementIndexes[slots.length - 1]);
        if (last + byteWidth - first != byteCount) {
            return false;
        }
        MemorySegment.copy(NativeMemory.ALL, first, NativeMemory.ALL, workspace.getBase() + slots[0], byteCount);
        return true;
    }

    private void copyRow(Workspace workspace) {
        int byteWidth = feature.type().getByteWidth();
        long base = workspace.getBase();
        for (int index = 0; index < slots.length; index++) {
            long value = Workspace.readElement(
                    workspace.columnAddresses[firstColumn + index], workspace.firstRow, byteWidth);
            Workspace.writeElement(base + slots[index], 0, byteWidth, value);
        }
    }

    private void copyRows(Workspace workspace) {
        int byteWidth = feature.type().getByteWidth();
        for (int offset = 0; offset < workspace.rowCount * byteWidth; offset += Workspace.FLOAT_SLOT_SIZE) {
            ElementKernels.copyColumns(
                    workspace.columnAddresses,
                    firstColumn,
                    (long) workspace.firstRow * byteWidth + offset,
                    workspace.getBase() + offset,
                    slots);
        }
    }

    private void convertRows(Workspace workspace, long presence, int firstValue) {
        int byteWidth = feature.type().getByteWidth();
        boolean isNarrowFloat = feature.type().isFloatingPoint() && byteWidth <= Float.BYTES;
        for (int index = 0; index < inputs.length; index++) {
            Input input = inputs[index];
            long column = workspace.columnAddresses[firstColumn + index];
            long slot = workspace.getBase() + slots[index];
            if (isNarrowFloat && presence != 0) {
                long values = column + (long) firstValue * byteWidth;
                RowKernels.expandFloats(values, byteWidth, presence, (int) input.nullValue(), slot, workspace.rowCount);
                continue;
            }
            int elementSize = Workspace.getElementSize(input.type());
            int valueIndex = firstValue;
            for (int row = 0; row < workspace.rowCount; row++) {
                boolean isPresent = ((presence >>> row) & 1) != 0;
                long value =
                        isPresent ? readValue(workspace.getTile(), input, column, valueIndex++) : input.nullValue();
                Workspace.writeElement(slot, row, elementSize, value);
            }
        }
    }

    private long readValue(ColumnTile tile, Input input, long column, int valueIndex) {
        Input.ListShape shape = input.listShape();
        if (shape == null) {
            int byteWidth = feature.type().getByteWidth();
            return input.convertElement(NativeMemory.getElement(column + (long) valueIndex * byteWidth, byteWidth));
        }
        int listIndex = shape.findListIndex(input.elementIndex(), tile.getListLength(featureIndex, valueIndex));
        return listIndex < 0
                ? shape.padValue()
                : input.convertElement(
                        Workspace.readElement(tile.getListAddress(featureIndex, valueIndex), listIndex, Long.BYTES));
    }
}
