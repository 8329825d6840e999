package io.trimfan.model.network;

import static io.trimfan.core.TrimfanException.invalidArgument;
import static io.trimfan.model.network.Operands.ZERO;
import static io.trimfan.model.network.Variables.CONSTANT;
import static io.trimfan.model.network.Variables.REQUEST;
import static io.trimfan.model.network.Variables.combineFingerprints;

import com.google.common.primitives.ImmutableIntArray;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.model.network.Instruction.Apply;
import io.trimfan.model.network.Instruction.Constant;
import io.trimfan.model.network.Instruction.Dense;
import io.trimfan.model.network.Instruction.Load;
import io.trimfan.model.network.Instruction.Lookup;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Records the scalar computations of a request with a few candidates, and builds the program of candidate 0. It folds
 * constants, and refuses an operation on values of two candidates. All values are {@link Operands}.
 *
 * <p>Every sum and other reduction takes the terms that no candidate affects first, so that part of it belongs to the
 * request stage. This order is part of the arithmetic of published versions, and must not change.
 */
public final class ProgramBuilder {
    /** The candidate index of an input that all candidates share. */
    public static final int ALL_CANDIDATES = REQUEST;

    static final long MAX_REQUEST_OPERATION_COUNT = 500_000_000;
    static final long MAX_CANDIDATE_OPERATION_COUNT = 20_000_000;

    /** Bounds the scratch memory of a scorer. */
    static final int MAX_CANDIDATE_VALUE_COUNT = 250_000;

    private final Variables variables = new Variables();
    private final Map<Long, Integer> variableByInteger = new HashMap<>();
    private final Map<Integer, Supplier<Input>> inputByVariable = new LinkedHashMap<>();
    private final List<Instruction> instructions = new ArrayList<>();
    private final SmallIntegers smallIntegers = new SmallIntegers(this);
    private long requestOperationCount;
    private long candidateOperationCount;
    private long candidateValueCount;

    public int addInteger(long value) {
        return variableByInteger.computeIfAbsent(value, _ -> {
            int result = variables.addVariable(CONSTANT, value);
            addInstruction(new Constant(result, value), CONSTANT);
            return result;
        });
    }

    /**
     * Returns the variable of one element of a feature.
     *
     * @param inputId identifies the input, whichever candidate it belongs to
     * @param input called by {@link #buildProgram}, and only if the input reaches an output
     */
    public int addInput(int candidateIndex, long inputId, Supplier<Input> input) {
        int result = variables.addVariable(candidateIndex, combineFingerprints(-1, inputId));
        countWork(candidateIndex, 1, 1);
        inputByVariable.put(result, input);
        return result;
    }

    public boolean isConstant(int operand) {
        return variables.getDependency(operand) == CONSTANT;
    }

    /** Returns the integer or the float's bits that a constant holds. */
    public long getConstant(int operand) {
        return variables.getFingerprint(operand);
    }

    /** Returns the candidate whose features {@code operand} reads, or {@link #ALL_CANDIDATES} if there is none. */
    public int getCandidateIndex(int operand) {
        return Math.max(variables.getDependency(operand), ALL_CANDIDATES);
    }

    public boolean isShared(int operand) {
        return getCandidateIndex(operand) == ALL_CANDIDATES;
    }

    /** Returns a hash that is equal, across builders, for the same expression of any candidate's inputs. */
    public long getFingerprint(int operand) {
        return variables.getFingerprint(operand);
    }

    public int applyOperation(Operation operation, int a, int b) {
        return applyOperation(operation, a, b, ZERO);
    }

    public int applyOperation(Operation operation, int a, int b, int c) {
        if ((operation == Operation.SELECT || operation == Operation.INTEGER_SELECT) && isConstant(a)) {
            return Operands.isZero(a) ? c : b;
        }
        int dependency = variables.mergeDependencies(a, b, c);
        if (dependency == CONSTANT) {
            return foldConstant(operation, getConstant(a), getConstant(b), getConstant(c));
        }
        if (operation == Operation.MULTIPLY && (Operands.isZero(a) || Operands.isZero(b))) {
            return ZERO;
        }
        OptionalInt fromFloats = smallIntegers.tryApply(operation, a, b);
        if (fromFloats.isPresent()) {
            return fromFloats.getAsInt();
        }
        int result = variables.addVariable(
                dependency, variables.computeFingerprint(operation.name().hashCode(), a, b, c));
        addInstruction(new Apply(result, operation, a, b, c), dependency);
        return result;
    }

    /** Returns the integer of a float that is always 0 or 1. */
    public int convertBoolean(int operand) {
        return smallIntegers.convertFloat(operand, 1);
    }

    /** Reduces each of {@code termLists}, which have equal lengths of at least 1. */
    public int[] reduceTerms(Operation operation, int[][] termLists) {
        int[][] orders = Arrays.stream(termLists)
                .map(terms -> sortSharedFirst(terms.length, index -> isShared(terms[index])))
                .toArray(int[][]::new);
        int[] results = new int[termLists.length];
        // Interleaved, so that consecutive instructions do not wait for each other.
        for (int step = 0; results.length > 0 && step < termLists[0].length; step++) {
            for (int list = 0; list < results.length; list++) {
                int term = termLists[list][orders[list][step]];
                results[list] = step == 0 ? term : applyOperation(operation, results[list], term);
            }
        }
        return results;
    }

    /** Returns {@code initial} plus the dot product of {@code left} and {@code right}. */
    public int addProducts(int initial, int[] left, int[] right) {
        int sum = initial;
        for (int k : sortSharedFirst(left.length, index -> isShared(left[index]) && isShared(right[index]))) {
            sum = applyOperation(Operation.MULTIPLY_ADD, left[k], right[k], sum);
        }
        return sum;
    }

    /** {@code operands} must be shared and not empty, and must not change. */
    public Matrix createMatrix(int[] operands, int columnCount) {
        return new Matrix(operands, columnCount, variables::getFingerprint);
    }

    /** Returns {@code initial + factors * weights}, without reading a factor whose weights are all the literal 0. */
    public int[] multiplyMatrix(int[] initial, int[] factors, Matrix weights) {
        int[] sums = initial;
        for (boolean shared : new boolean[] {true, false}) {
            int[] rows = IntStream.range(0, factors.length)
                    .filter(row -> isShared(factors[row]) == shared && !weights.isZeroRow(row))
                    .toArray();
            if (rows.length > 0) {
                sums = addDense(
                        sums, Arrays.stream(rows).map(row -> factors[row]).toArray(), weights, rows);
            }
        }
        return sums;
    }

    /** Returns one row of a literal {@code table}. */
    public int[] lookUpRow(Matrix table, int index) {
        int row = applyOperation(Operation.CHECK_INDEX, index, addInteger(table.getRowCount()));
        int dependency = Math.max(variables.getDependency(row), REQUEST);
        int[] results = addColumnVariables(table, dependency, variables.computeFingerprint(-2, row));
        addInstruction(new Lookup(results, row, table, listColumns(table)), dependency);
        return results;
    }

    /** Returns the program of {@code outputs}, which belong to candidate 0, without what they do not depend on. */
    public Program buildProgram(int[] outputs) {
        BitSet liveVariables = new BitSet();
        IntPredicate isLive = variable -> liveVariables.get(Operands.getVariableIndex(variable));
        IntConsumer markLive = operand -> {
            if (!Operands.isLiteral(operand)) {
                liveVariables.set(Operands.getVariableIndex(operand));
            }
        };
        Arrays.stream(outputs).forEach(markLive);
        List<Instruction> reversedInstructions = new ArrayList<>();
        for (Instruction instruction : instructions.reversed()) {
            if (Arrays.stream(instruction.getResults()).anyMatch(isLive)) {
                reversedInstructions.add(instruction.selectResults(isLive));
                reversedInstructions.getLast().forEachOperand(markLive);
            }
        }
        List<Instruction> liveInstructions = new ArrayList<>();
        inputByVariable.forEach((variable, input) -> {
            if (isLive.test(variable)) {
                liveInstructions.add(new Load(variable, input.get()));
            }
        });
        liveInstructions.addAll(reversedInstructions.reversed());
        List<Instruction> requestStage = new ArrayList<>();
        List<Instruction> candidateStage = new ArrayList<>();
        for (Instruction instruction : liveInstructions) {
            (isShared(instruction.getResults()[0]) ? requestStage : candidateStage).add(instruction);
        }
        return new Program(requestStage, candidateStage, ImmutableIntArray.copyOf(outputs), variables.getCount());
    }

    private int foldConstant(Operation operation, long a, long b, long c) {
        if (!operation.isDefined(a, b)) {
            throw invalidArgument("operation %s has no result for its constant operands %d and %d", operation, a, b);
        }
        countWork(CONSTANT, 1, 0);
        long value = operation.computeResult(a, b, c);
        return operation.getResultType() == ScalarType.INTEGER
                ? addInteger(value)
                : Operands.ofFloat(Operation.toFloat(value));
    }

    private int[] addDense(int[] initial, int[] factors, Matrix weights, int[] rows) {
        int dependency = Math.max(variables.mergeDependencies(factors), REQUEST);
        long fingerprint = variables.computeFingerprint(Arrays.hashCode(rows), factors);
        int[] results = new int[initial.length];
        for (int column = 0; column < results.length; column++) {
            results[column] = variables.addVariable(
                    dependency,
                    variables.computeFingerprint(
                            combineFingerprints(fingerprint, weights.getColumnFingerprint(column)), initial[column]));
        }
        addInstruction(new Dense(results, initial, factors, weights, rows, listColumns(weights)), dependency);
        return results;
    }

    private int[] addColumnVariables(Matrix matrix, int dependency, long fingerprint) {
        return IntStream.range(0, matrix.getColumnCount())
                .map(column -> variables.addVariable(
                        dependency, combineFingerprints(fingerprint, matrix.getColumnFingerprint(column))))
                .toArray();
    }

    private void addInstruction(Instruction instruction, int dependency) {
        // The other candidates are traced only for their fingerprints.
        if (dependency <= 0) {
            countWork(dependency, Program.countOperations(instruction), instruction.getResults().length);
            instructions.add(instruction);
        }
    }

    private void countWork(int dependency, long operationCount, int valueCount) {
        if (dependency == 0) {
            candidateOperationCount += operationCount;
            candidateValueCount += valueCount;
            checkLimit(candidateOperationCount, MAX_CANDIDATE_OPERATION_COUNT, "operations per candidate");
            checkLimit(candidateValueCount, MAX_CANDIDATE_VALUE_COUNT, "values per candidate");
        } else if (dependency < 0) {
            requestOperationCount += operationCount;
            checkLimit(requestOperationCount, MAX_REQUEST_OPERATION_COUNT, "operations that read no candidate");
        }
    }

    private static void checkLimit(long count, long limit, String description) {
        if (count > limit) {
            throw new TrimfanException(Code.TOO_LARGE, "the graph exceeds the limit of %d %s", limit, description);
        }
    }

    private static int[] listColumns(Matrix matrix) {
        return IntStream.range(0, matrix.getColumnCount()).toArray();
    }

    private static int[] sortSharedFirst(int termCount, IntPredicate isTermShared) {
        return IntStream.concat(
                        IntStream.range(0, termCount).filter(isTermShared),
                        IntStream.range(0, termCount).filter(isTermShared.negate()))
                .toArray();
    }
}
