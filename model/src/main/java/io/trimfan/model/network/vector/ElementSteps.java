package io.trimfan.model.network.vector;

import static io.trimfan.model.network.vector.ElementKernels.INSTRUCTION_LENGTH;
import static io.trimfan.model.network.vector.Workspace.getElementSize;
import static io.trimfan.model.network.vector.Workspace.readElement;
import static io.trimfan.model.network.vector.Workspace.writeElement;

import io.trimfan.model.network.Matrix;
import io.trimfan.model.network.Operation;
import io.trimfan.model.network.ScalarType;

/** The steps that compute each row of a slot from the same row of other slots. Slots are given by their offsets. */
final class ElementSteps {
    private ElementSteps() {}

    /** {@code code} has the format of {@link ElementKernels}. */
    static Step createApplyStep(Operation operation, int[] code) {
        return switch (operation) {
            case ADD, SUBTRACT, MULTIPLY, DIVIDE, MAX, MIN, ABS, SQRT ->
                workspace -> ElementKernels.applyArithmetic(operation, workspace.slots.address(), code);
            case MULTIPLY_ADD, RELU, LESS, EQUAL, SELECT ->
                workspace -> ElementKernels.applyConditional(operation, workspace.slots.address(), code);
            case EXP -> workspace -> ElementKernels.applyExp(workspace.slots.address(), code);
            case LOG -> workspace -> ElementKernels.applyLog(workspace.slots.address(), code);
            default -> workspace -> applyToEachRow(workspace, operation, code);
        };
    }

    static Step createLookupStep(int indexSlot, Matrix table, int[] columns, int[] resultSlots) {
        return workspace -> {
            long slots = workspace.slots.address();
            for (int row = 0; row < workspace.rowCount; row++) {
                int tableRow = (int) readElement(slots + indexSlot, row, Long.BYTES);
                for (int j = 0; j < columns.length; j++) {
                    writeElement(slots + resultSlots[j], row, Float.BYTES, table.getOperand(tableRow, columns[j]));
                }
            }
        };
    }

    /** Returns a step that copies an operand of the request stage to every row of a slot. */
    static Step createBroadcastStep(int operand, ScalarType type, int slot) {
        int elementSize = getElementSize(type);
        return workspace -> {
            long value = workspace.interpreter.getValue(operand);
            long address = workspace.slots.address() + slot;
            for (int row = 0; row < Workspace.BLOCK_ROW_COUNT; row++) {
                writeElement(address, row, elementSize, value);
            }
        };
    }

    private static void applyToEachRow(Workspace workspace, Operation operation, int[] code) {
        long slots = workspace.slots.address();
        int resultSize = getElementSize(operation.getResultType());
        int sizeA = getElementSize(operation.getOperandType(0));
        int sizeB = getElementSize(operation.getOperandType(1));
        int sizeC = getElementSize(operation.getOperandType(2));
        for (int index = 0; index < code.length; index += INSTRUCTION_LENGTH) {
            for (int row = 0; row < workspace.rowCount; row++) {
                long a = readElement(slots + code[index + 1], row, sizeA);
                long b = readElement(slots + code[index + 2], row, sizeB);
                long result = 0;
                if (operation.isDefined(a, b)) {
                    result = operation.computeResult(a, b, readElement(slots + code[index + 3], row, sizeC));
                } else {
                    workspace.undefinedRows |= 1L << row;
                }
                writeElement(slots + code[index], row, resultSize, result);
            }
        }
    }
}
