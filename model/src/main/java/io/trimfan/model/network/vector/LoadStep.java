package io.trimfan.model.network.vector;

import io.trimfan.core.NativeMemory;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.column.ColumnTile;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.ValueType;
import io.trimfan.model.network.Input;
import io.trimfan.model.network.Instruction.Load;
import io.trimfan.model.network.ScalarType;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToIntBiFunction;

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

    LoadStep(
            List<Load> loads,
            Signature signature,
            MemoryLayout layout,
            ToIntBiFunction<Integer, ScalarType> slotAssigner) {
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
        firstColumn = layout.reserveColumns(inputs.length);
    }

    @Override
    public void run(Workspace workspace) {
        ColumnTile tile = workspace.getTile();
        if (workspace.firstRow == 0 && !feature.list()) {
            for (int index = 0; index < inputs.length; index++) {
                workspace.columnAddresses[firstColumn + index] =
                        tile.getElementAddress(featureIndex, elementIndexes[index]);
            }
        }
        if (!feature.scope().isPerCandidate()) {
            convertRows(workspace, tile.getValueCount(featureIndex), 0);
        } else if (keepsBits && tile.getValueCount(featureIndex) == tile.getRowCount()) {
            copyRows(workspace);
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
