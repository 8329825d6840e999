package io.trimfan.model.network.vector;

import io.trimfan.core.NativeMemory;
import io.trimfan.core.column.ColumnTile;
import io.trimfan.core.feature.ValueType;
import io.trimfan.model.network.Input;
import java.util.List;

/** Reads elements of one feature from the tile: into slots, or into the interpreter for a user or context feature. */
final class LoadStep implements Step {
    private final int featureIndex;
    private final Input[] inputs;
    private final int[] elementIndexes;
    private final int[] targets;
    private final boolean perCandidate;
    private final boolean copiesFloats;

    /** {@code targets} has the slot or the variable of each input. */
    LoadStep(int featureIndex, List<Input> inputs, int[] targets) {
        this.featureIndex = featureIndex;
        this.inputs = inputs.toArray(Input[]::new);
        elementIndexes = inputs.stream().mapToInt(Input::elementIndex).toArray();
        this.targets = targets;
        perCandidate = inputs.getFirst().feature().scope().isPerCandidate();
        copiesFloats = inputs.getFirst().feature().type() == ValueType.FLOAT32;
    }

    @Override
    public void run(Workspace workspace) {
        ColumnTile tile = workspace.getTile();
        if (!perCandidate) {
            loadRequestValues(workspace, tile);
        } else if (copiesFloats && tile.getValueCount(featureIndex) == tile.getRowCount()) {
            copyFloats(workspace, tile);
        } else {
            convertRows(workspace, tile);
        }
    }

    private void loadRequestValues(Workspace workspace, ColumnTile tile) {
        boolean isNull = tile.getValueCount(featureIndex) == 0;
        for (int index = 0; index < inputs.length; index++) {
            Input input = inputs[index];
            workspace.interpreter.setValue(
                    targets[index], isNull ? input.nullValue() : readValue(tile, input, getAddress(tile, input), 0));
        }
    }

    private void copyFloats(Workspace workspace, ColumnTile tile) {
        long slots = workspace.slots.address();
        long rowOffset = (long) workspace.firstRow * Float.BYTES;
        for (int index = 0; index < targets.length; index++) {
            ElementKernels.copySlot(
                    tile.getElementAddress(featureIndex, elementIndexes[index]) + rowOffset, slots + targets[index]);
        }
    }

    private void convertRows(Workspace workspace, ColumnTile tile) {
        int wordIndex = workspace.firstRow / Long.SIZE;
        long word = tile.getPresenceWord(featureIndex, wordIndex);
        long presence = word >>> workspace.firstRow;
        int firstValue = Long.bitCount(word) - Long.bitCount(presence);
        for (int earlierWord = 0; earlierWord < wordIndex; earlierWord++) {
            firstValue += Long.bitCount(tile.getPresenceWord(featureIndex, earlierWord));
        }
        for (int index = 0; index < inputs.length; index++) {
            Input input = inputs[index];
            long address = getAddress(tile, input);
            long slot = workspace.slots.address() + targets[index];
            int elementSize = Workspace.getElementSize(input.type());
            int valueIndex = firstValue;
            for (int row = 0; row < workspace.rowCount; row++) {
                boolean isPresent = ((presence >>> row) & 1) != 0;
                long value = isPresent ? readValue(tile, input, address, valueIndex++) : input.nullValue();
                Workspace.writeElement(slot, row, elementSize, value);
            }
        }
    }

    private long getAddress(ColumnTile tile, Input input) {
        return input.listShape() == null ? tile.getElementAddress(featureIndex, input.elementIndex()) : 0;
    }

    /** Equals {@link Input#readValue} for a value that is not null. */
    private long readValue(ColumnTile tile, Input input, long address, int valueIndex) {
        Input.ListShape shape = input.listShape();
        if (shape == null) {
            int byteWidth = input.feature().type().getByteWidth();
            return input.convertElement(NativeMemory.getElement(address + (long) valueIndex * byteWidth, byteWidth));
        }
        int listIndex = shape.findListIndex(input.elementIndex(), tile.getListLength(featureIndex, valueIndex));
        return listIndex < 0
                ? shape.padValue()
                : input.convertElement(
                        Workspace.readElement(tile.getListAddress(featureIndex, valueIndex), listIndex, Long.BYTES));
    }
}
