package io.trimfan.model.network.vector;

import static io.trimfan.core.NativeMemory.ALL;
import static io.trimfan.core.NativeMemory.INT;
import static io.trimfan.core.NativeMemory.LONG;
import static io.trimfan.core.NativeMemory.SHORT;
import static io.trimfan.core.NativeMemory.boundAddress;
import static io.trimfan.model.network.vector.ElementKernels.INSTRUCTION_LENGTH;
import static io.trimfan.model.network.vector.Workspace.getElementSize;
import static io.trimfan.model.network.vector.Workspace.readElement;
import static io.trimfan.model.network.vector.Workspace.writeElement;

import io.trimfan.model.network.Operands;
import io.trimfan.model.network.Operation;

/** The scalar loops. C2 does not compile vector gathers and masks of int64 lanes on every processor. */
final class RowKernels {
    private RowKernels() {}

    /** Executes {@code code}, in the format of {@link ElementKernels}, and returns the rows that have no result. */
    static long applyOperation(Operation operation, long base, int[] code, int rowCount) {
        long undefinedRows = 0;
        for (int index = 0; index < code.length; index += INSTRUCTION_LENGTH) {
            long result = base + code[index];
            long a = base + code[index + 1];
            long b = base + code[index + 2];
            // A single row's sums, masks of ID lists and embeddings have many of these instructions.
            switch (operation) {
                case INTEGER_EQUAL -> compareEqual(result, a, b, rowCount);
                case ADD -> addFloats(result, a, b, rowCount);
                case MULTIPLY_ADD -> addProducts(result, a, b, base + code[index + 3], rowCount);
                case INTEGER_ADD -> addIntegers(result, a, b, rowCount);
                case INTEGER_MAX -> findMaxima(result, a, b, rowCount);
                case TO_INTEGER -> undefinedRows |= truncateFloats(result, a, rowCount);
                case CHECK_INDEX -> undefinedRows |= checkIndexes(result, a, b, rowCount);
                default -> undefinedRows |= applyToEachRow(operation, result, a, b, base + code[index + 3], rowCount);
            }
        }
        return undefinedRows;
    }

    /** Copies {@code columns} of the table's row that each row of {@code indexSlot} selects. */
    static void lookUpRows(
            long base, int indexSlot, int[] table, int stride, int[] columns, int[] resultSlots, int rowCount) {
        // Four rows at a time share the loads of columns and resultSlots. The last ones may repeat a row.
        int lastRow = rowCount - 1;
        for (int row0 = 0; row0 < rowCount; row0 += 4) {
            int row1 = Math.min(row0 + 1, lastRow);
            int row2 = Math.min(row0 + 2, lastRow);
            int row3 = Math.min(row0 + 3, lastRow);
            int start0 = (int) readInteger(base + indexSlot, row0) * stride;
            int start1 = (int) readInteger(base + indexSlot, row1) * stride;
            int start2 = (int) readInteger(base + indexSlot, row2) * stride;
            int start3 = (int) readInteger(base + indexSlot, row3) * stride;
            for (int j = 0; j < columns.length; j++) {
                long slot = base + resultSlots[j];
                int column = columns[j];
                writeFloatBits(slot, row0, table[start0 + column]);
                writeFloatBits(slot, row1, table[start1 + column]);
                writeFloatBits(slot, row2, table[start2 + column]);
                writeFloatBits(slot, row3, table[start3 + column]);
            }
        }
    }

    /** Copies the floats at the offsets {@code sources} from {@code base} to consecutive floats at {@code target}. */
    static void gatherFloats(long base, int[] sources, long target) {
        long first = boundAddress(target);
        for (int index = 0; index < sources.length; index++) {
            ALL.set(INT, first + (long) index * Float.BYTES, ALL.get(INT, boundAddress(base + sources[index])));
        }
    }

    /** Spreads float32 or float16 {@code values} over the rows in {@code presence}. It may read one more value. */
    static void expandFloats(long values, int byteWidth, long presence, int nullBits, long slot, int rowCount) {
        long address = values;
        for (int row = 0; row < rowCount; row++) {
            int presentMask = -((int) (presence >>> row) & 1);
            int bits = byteWidth == Float.BYTES
                    ? ALL.get(INT, boundAddress(address))
                    : Float.floatToRawIntBits(Float.float16ToFloat(ALL.get(SHORT, boundAddress(address))));
            writeFloatBits(slot, row, (bits & presentMask) | (nullBits & ~presentMask));
            address += byteWidth & presentMask;
        }
    }

    private static long applyToEachRow(Operation operation, long result, long a, long b, long c, int rowCount) {
        int resultSize = getElementSize(operation.getResultType());
        int sizeA = getElementSize(operation.getOperandType(0));
        int sizeB = getElementSize(operation.getOperandType(1));
        int sizeC = getElementSize(operation.getOperandType(2));
        long undefinedRows = 0;
        for (int row = 0; row < rowCount; row++) {
            long valueA = readElement(a, row, sizeA);
            long valueB = readElement(b, row, sizeB);
            long value = 0;
            if (operation.isDefined(valueA, valueB)) {
                value = operation.computeResult(valueA, valueB, readElement(c, row, sizeC));
            } else {
                undefinedRows |= 1L << row;
            }
            writeElement(result, row, resultSize, value);
        }
        return undefinedRows;
    }

    private static void compareEqual(long result, long a, long b, int rowCount) {
        for (int row = 0; row < rowCount; row++) {
            long difference = readInteger(a, row) ^ readInteger(b, row);
            writeFloatBits(result, row, Operands.ONE & ~(int) ((difference | -difference) >> (Long.SIZE - 1)));
        }
    }

    private static void addFloats(long result, long a, long b, int rowCount) {
        for (int row = 0; row < rowCount; row++) {
            writeFloatBits(result, row, Float.floatToRawIntBits(readFloat(a, row) + readFloat(b, row)));
        }
    }

    private static void addProducts(long result, long a, long b, long c, int rowCount) {
        for (int row = 0; row < rowCount; row++) {
            writeFloatBits(
                    result,
                    row,
                    Float.floatToRawIntBits(Math.fma(readFloat(a, row), readFloat(b, row), readFloat(c, row))));
        }
    }

    private static void addIntegers(long result, long a, long b, int rowCount) {
        for (int row = 0; row < rowCount; row++) {
            writeInteger(result, row, readInteger(a, row) + readInteger(b, row));
        }
    }

    private static void findMaxima(long result, long a, long b, int rowCount) {
        for (int row = 0; row < rowCount; row++) {
            writeInteger(result, row, Math.max(readInteger(a, row), readInteger(b, row)));
        }
    }

    private static long truncateFloats(long result, long a, int rowCount) {
        long undefinedRows = 0;
        for (int row = 0; row < rowCount; row++) {
            float value = readFloat(a, row);
            if (Operation.fitsInteger(value)) {
                writeInteger(result, row, (long) value);
            } else {
                writeInteger(result, row, 0);
                undefinedRows |= 1L << row;
            }
        }
        return undefinedRows;
    }

    private static long checkIndexes(long result, long indexes, long sizes, int rowCount) {
        long undefinedRows = 0;
        for (int row = 0; row < rowCount; row++) {
            long index = readInteger(indexes, row);
            long size = readInteger(sizes, row);
            index += size & (index >> (Long.SIZE - 1));
            if (size <= 0 || index < 0 || index >= size) {
                index = 0;
                undefinedRows |= 1L << row;
            }
            writeInteger(result, row, index);
        }
        return undefinedRows;
    }

    private static float readFloat(long slot, int row) {
        return Operation.toFloat(readElement(slot, row, Float.BYTES));
    }

    private static long readInteger(long slot, int row) {
        return ALL.get(LONG, boundAddress(slot + (long) row * Long.BYTES));
    }

    private static void writeInteger(long slot, int row, long value) {
        ALL.set(LONG, boundAddress(slot + (long) row * Long.BYTES), value);
    }

    private static void writeFloatBits(long slot, int row, int bits) {
        ALL.set(INT, boundAddress(slot + (long) row * Float.BYTES), bits);
    }
}
