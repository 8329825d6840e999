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
import java.util.stream.Stream;

/**
 * Assigns the offsets in a {@link Workspace}'s memory.
 *
 * <p>The variables that hold one row come first, in the order of their computation. So a vector kernel may write
 * beyond its last result: it overwrites only variables that are still to be computed.
 */
final class MemoryLayout {
    /** A value that a new workspace gets once. */
    record InitialValue(int offset, int size, long value) {}

    private final List<InitialValue> initialValues = new ArrayList<>();
    private final Map<Integer, Integer> offsetByConstant = new HashMap<>();
    private final int[] offsetByVariable;
    private int rowVariablesSize;
    private int size;
    private int columnCount;

    /** {@code hasRowStage} is whether the candidate stage is also compiled for a single row. */
    MemoryLayout(Program program, boolean hasRowStage) {
        offsetByVariable = new int[program.variableCount()];
        int variableCount = Stream.concat(
                        program.requestStage().stream(),
                        hasRowStage ? program.candidateStage().stream() : Stream.empty())
                .mapToInt(instruction -> instruction.getResults().length)
                .sum();
        size = variableCount * Long.BYTES + SingleRowCompiler.MAX_VECTOR_SIZE;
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

    int assignRowVariable(int variable, ScalarType type) {
        int offset = rowVariablesSize;
        rowVariablesSize += Workspace.getElementSize(type);
        offsetByVariable[Operands.getVariableIndex(variable)] = offset;
        return offset;
    }

    /** Returns the offset of the one value of a literal, or of a variable that {@link SingleRowCompiler} has assigned. */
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
