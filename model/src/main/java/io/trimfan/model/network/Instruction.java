package io.trimfan.model.network;

import java.util.Arrays;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** One step of a program. It assigns variables that no other instruction assigns. Its arrays must not be modified. */
@SuppressWarnings("ArrayRecordComponent") // Never compared, and the scorers read the arrays in their inner loops.
public sealed interface Instruction {
    /** Returns the variables that this assigns, as {@link Operands}. */
    int[] getResults();

    default void forEachOperand(IntConsumer consumer) {}

    /** Returns this instruction without the results that {@code isLive} rejects. It must accept at least one. */
    default Instruction selectResults(IntPredicate isLive) {
        return this;
    }

    /** An instruction with one result. */
    sealed interface Scalar extends Instruction {
        int result();

        @Override
        default int[] getResults() {
            return new int[] {result()};
        }
    }

    /** An integer that does not fit in an operand. */
    record Constant(int result, long value) implements Scalar {}

    /** Reads a feature. */
    record Load(int result, Input input) implements Scalar {}

    /** An operand that {@code operation} does not read is {@link Operands#ZERO}. */
    record Apply(int result, Operation operation, int a, int b, int c) implements Scalar {
        @Override
        public void forEachOperand(IntConsumer consumer) {
            consumer.accept(a);
            consumer.accept(b);
            consumer.accept(c);
        }
    }

    /**
     * Result {@code j} starts at {@code initial[j]}, which no candidate affects. For each {@code k} in order, a fused
     * multiply-add adds {@code factors[k] * weights[rows[k], columns[j]]}.
     */
    record Dense(int[] results, int[] initial, int[] factors, Matrix weights, int[] rows, int[] columns)
            implements Instruction {
        @Override
        public int[] getResults() {
            return results;
        }

        @Override
        public void forEachOperand(IntConsumer consumer) {
            Arrays.stream(initial).forEach(consumer);
            Arrays.stream(factors).forEach(consumer);
            if (!weights.isLiteral()) {
                for (int row : rows) {
                    for (int column : columns) {
                        consumer.accept(weights.getOperand(row, column));
                    }
                }
            }
        }

        @Override
        public Dense selectResults(IntPredicate isLive) {
            return new Dense(
                    selectElements(results, results, isLive),
                    selectElements(initial, results, isLive),
                    factors,
                    weights,
                    rows,
                    selectElements(columns, results, isLive));
        }
    }

    /** Result {@code j} is {@code table[index, columns[j]]}. The table is literal, and the index is already checked. */
    record Lookup(int[] results, int index, Matrix table, int[] columns) implements Instruction {
        @Override
        public int[] getResults() {
            return results;
        }

        @Override
        public void forEachOperand(IntConsumer consumer) {
            consumer.accept(index);
        }

        @Override
        public Lookup selectResults(IntPredicate isLive) {
            return new Lookup(
                    selectElements(results, results, isLive), index, table, selectElements(columns, results, isLive));
        }
    }

    private static int[] selectElements(int[] elements, int[] results, IntPredicate isLive) {
        return IntStream.range(0, results.length)
                .filter(index -> isLive.test(results[index]))
                .map(index -> elements[index])
                .toArray();
    }
}
