package io.trimfan.model.network.vector;

import io.trimfan.core.Prefetch;
import io.trimfan.model.network.Instruction;
import io.trimfan.model.network.Operands;
import io.trimfan.model.network.Program;
import io.trimfan.model.network.ScalarType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Assigns the offsets in a {@link Workspace}'s memory.
 *
 * <p>The variables of the request stage come first, in the order of their computation. So a vector kernel may write
 * beyond its last result: it overwrites only variables that are still to be computed.
 */
final class MemoryLayout {
    /** A value that a new workspace gets once. */
    record InitialValue(int offset, int size, long value) {}

    private final List<InitialValue> initialValues = new ArrayList<>();
    private final Map<Integer, Integer> offsetByConstant = new HashMap<>();
    private final int[] offsetByVariable;
    private int requestVariablesSize;
    private int size;
    private int columnCount;

    MemoryLayout(Program program) {
        offsetByVariable = new int[program.variableCount()];
        int variableCount = program.requestStage().stream()
                .mapToInt(instruction -> instruction.getResults().length)
                .sum();
        size = variableCount * Long.BYTES + RequestCompiler.MAX_VECTOR_SIZE;
    }

    int getSize() {
        return size;
    }

    int getColumnCount() {
        return columnCount;
    }

    List<InitialValue> getInitialValues() {
        return initialValues;
    }

    /** Returns the offset of memory that starts at a cache line. */
    int reserveAligned(int byteCount) {
        size = Math.ceilDiv(size, Prefetch.CACHE_LINE_SIZE) * Prefetch.CACHE_LINE_SIZE;
        return reserveBytes(byteCount);
    }

    /** Returns the first of {@code count} indexes in {@link Workspace#columnAddresses}. */
    int reserveColumns(int count) {
        columnCount += count;
        return columnCount - count;
    }

    /** Returns the offset of aligned memory that holds {@code literals}. */
    int addLiterals(int[] literals) {
        int offset = reserveAligned(literals.length * Float.BYTES);
        for (int index = 0; index < literals.length; index++) {
            initialValues.add(new InitialValue(offset + index * Float.BYTES, Float.BYTES, literals[index]));
        }
        return offset;
    }

    void addConstant(Instruction.Constant constant) {
        offsetByConstant.put(constant.result(), addValue(Long.BYTES, constant.value()));
    }

    int assignRequestVariable(int variable, ScalarType type) {
        int offset = requestVariablesSize;
        requestVariablesSize += Workspace.getElementSize(type);
        offsetByVariable[Operands.getVariableIndex(variable)] = offset;
        return offset;
    }

    /** Returns the offset of the one value of a literal, or of a variable of the request stage. */
    int getSharedOffset(int operand) {
        if (Operands.isLiteral(operand)) {
            return offsetByConstant.computeIfAbsent(operand, _ -> addValue(Float.BYTES, operand));
        }
        return offsetByConstant.getOrDefault(operand, offsetByVariable[Operands.getVariableIndex(operand)]);
    }

    private int addValue(int byteCount, long value) {
        int offset = reserveBytes(byteCount);
        initialValues.add(new InitialValue(offset, byteCount, value));
        return offset;
    }

    private int reserveBytes(int byteCount) {
        size = Math.addExact(size, byteCount);
        return size - byteCount;
    }
}
