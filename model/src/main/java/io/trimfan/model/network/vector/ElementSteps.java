package io.trimfan.model.network.vector;

import static io.trimfan.model.network.vector.Workspace.getElementSize;
import static io.trimfan.model.network.vector.Workspace.readElement;
import static io.trimfan.model.network.vector.Workspace.writeElement;

import io.trimfan.model.network.Instruction.Lookup;
import io.trimfan.model.network.Operation;
import io.trimfan.model.network.ScalarType;
import org.jspecify.annotations.Nullable;

/** The steps that compute each row of a slot from the same row of other slots. Memory is given by its offset. */
final class ElementSteps {
    private ElementSteps() {}

    /** Whether {@code operation} has a vector kernel from floats to floats. */
    static boolean hasVectorKernel(Operation operation) {
        return findVectorStep(operation, new int[0]) != null;
    }

    /** {@code code} has the format of {@link ElementKernels}. A vector kernel computes whole slots, whatever the row count. */
    static Step createApplyStep(Operation operation, int[] code) {
        if (operation == Operation.INTEGER_EQUAL && ElementKernels.COMPARES_INTEGERS) {
            return workspace -> ElementKernels.compareIntegers(workspace.getBase(), code);
        }
        Step step = findVectorStep(operation, code);
        return step != null ? step : createScalarStep(operation, code);
    }

    /** Returns a step that reads and writes only the rows of the block. */
    static Step createScalarStep(Operation operation, int[] code) {
        return workspace -> {
            workspace.undefinedRows |=
                    RowKernels.applyOperation(operation, workspace.getBase(), code, workspace.rowCount);
        };
    }

    static Step createLookupStep(Lookup lookup, int indexSlot, int[] resultSlots) {
        int[] table = lookup.table().getOperands();
        int stride = lookup.table().getColumnCount();
        int[] columns = lookup.columns();
        return workspace -> RowKernels.lookUpRows(
                workspace.getBase(), indexSlot, table, stride, columns, resultSlots, workspace.rowCount);
    }

    /** Returns a step that copies one value to every row of a slot. */
    static Step createBroadcastStep(int source, ScalarType type, int slot) {
        int elementSize = getElementSize(type);
        return workspace -> {
            long base = workspace.getBase();
            long value = readElement(base + source, 0, elementSize);
            for (int row = 0; row < Workspace.BLOCK_ROW_COUNT; row++) {
                writeElement(base + slot, row, elementSize, value);
            }
        };
    }

    /** Returns a step that copies the floats at each {@code sources[i]} to consecutive floats at {@code targets[i]}. */
    static Step createGatherStep(int[][] sources, int[] targets) {
        return workspace -> {
            long base = workspace.getBase();
            for (int index = 0; index < targets.length; index++) {
                RowKernels.gatherFloats(base, sources[index], base + targets[index]);
            }
        };
    }

    private static @Nullable Step findVectorStep(Operation operation, int[] code) {
        return switch (operation) {
            case ADD, SUBTRACT, MULTIPLY, DIVIDE, MAX, MIN, ABS, SQRT ->
                workspace -> ElementKernels.applyArithmetic(operation, workspace.getBase(), code);
            case MULTIPLY_ADD, RELU, LESS, EQUAL, SELECT ->
                workspace -> ElementKernels.applyConditional(operation, workspace.getBase(), code);
            case EXP -> workspace -> ElementKernels.applyExp(workspace.getBase(), code);
            case LOG -> workspace -> ElementKernels.applyLog(workspace.getBase(), code);
            default -> null;
        };
    }
}
