package io.trimfan.model.network;

import java.util.Arrays;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/** A row-major matrix of float operands that no candidate affects. Instructions share it, and it compares by identity. */
public final class Matrix {
    private final int[] operands;
    private final int columnCount;
    private final boolean literal;
    private final long[] columnFingerprints;

    /** {@code operands} is not copied, and must not change. */
    Matrix(int[] operands, int columnCount, IntToLongFunction fingerprintByOperand) {
        this.operands = operands;
        this.columnCount = columnCount;
        literal = Arrays.stream(operands).allMatch(Operands::isLiteral);
        columnFingerprints = new long[columnCount];
        for (int start = 0; start < operands.length; start += columnCount) {
            for (int column = 0; column < columnCount; column++) {
                columnFingerprints[column] = Variables.combineFingerprints(
                        columnFingerprints[column], fingerprintByOperand.applyAsLong(operands[start + column]));
            }
        }
    }

    public int getOperand(int row, int column) {
        return operands[row * columnCount + column];
    }

    /** Returns the operands without a copy, so they must not be modified. */
    public int[] getOperands() {
        return operands;
    }

    public int getRowCount() {
        return operands.length / columnCount;
    }

    public int getColumnCount() {
        return columnCount;
    }

    /** Whether every operand is a literal. */
    public boolean isLiteral() {
        return literal;
    }

    boolean isZeroRow(int row) {
        return IntStream.range(0, columnCount).allMatch(column -> Operands.isZero(getOperand(row, column)));
    }

    long getColumnFingerprint(int column) {
        return columnFingerprints[column];
    }
}
