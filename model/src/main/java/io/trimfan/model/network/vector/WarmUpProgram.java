package io.trimfan.model.network.vector;

import io.trimfan.core.catalog.Signature;
import io.trimfan.core.feature.Feature;
import io.trimfan.model.network.Input;
import io.trimfan.model.network.Matrix;
import io.trimfan.model.network.Operands;
import io.trimfan.model.network.Operation;
import io.trimfan.model.network.Program;
import io.trimfan.model.network.ProgramBuilder;
import io.trimfan.model.network.ScalarType;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.stream.IntStream;

/** Creates a program that takes every branch of every kernel, so that a later model does not deoptimize one. */
public final class WarmUpProgram {
    private static final int REPETITION_COUNT = 3;
    private static final int COLUMN_COUNT = DenseKernels.ROW_PANEL_WIDTH + 1;

    private final ProgramBuilder builder = new ProgramBuilder();
    private final IntStream.Builder results = IntStream.builder();

    private WarmUpProgram() {}

    /** The program has one output, and reads all of {@code signature}, which needs numeric features of both stages. */
    public static Program createProgram(Signature signature) {
        WarmUpProgram program = new WarmUpProgram();
        for (boolean perCandidate : List.of(false, true)) {
            program.addInstructions(signature.getFeatures().stream()
                    .filter(feature -> feature.scope().isPerCandidate() == perCandidate)
                    .mapToInt(feature -> program.addInput(feature, perCandidate))
                    .toArray());
        }
        int[][] terms = {program.results.build().toArray()};
        return program.builder.buildProgram(program.builder.reduceTerms(Operation.ADD, terms));
    }

    private int addInput(Feature feature, boolean perCandidate) {
        Input.ListShape shape = feature.list() ? new Input.ListShape(1, 0, false, false) : null;
        return builder.addInput(
                perCandidate ? 0 : ProgramBuilder.ALL_CANDIDATES,
                0,
                () -> new Input(feature, 0, ScalarType.FLOAT, 0, shape));
    }

    private void addInstructions(int[] floats) {
        int isNegative = builder.applyOperation(Operation.LESS, floats[0], Operands.ZERO);
        int integer = builder.applyOperation(Operation.TO_INTEGER, isNegative, Operands.ZERO);
        // The sine and the cosine have no kernel, and StrictMath allocates for them.
        for (Operation operation : EnumSet.complementOf(EnumSet.of(Operation.SIN, Operation.COS))) {
            int a = operation.getOperandType(0) == ScalarType.FLOAT ? floats[0] : integer;
            int b = operation.getOperandType(1) == ScalarType.FLOAT ? floats[1] : builder.addInteger(2);
            int c = operation.getOperandType(2) == ScalarType.FLOAT ? floats[2] : integer;
            int[] run = IntStream.range(0, REPETITION_COUNT)
                    .map(_ -> builder.applyOperation(operation, a, b, c))
                    .toArray();
            for (int result : run) {
                results.add(
                        operation.getResultType() == ScalarType.FLOAT
                                ? result
                                : builder.applyOperation(Operation.TO_FLOAT, result, Operands.ZERO));
            }
        }
        // C2 unrolls the loop over factors only as far as the counts that it has seen.
        for (int factorCount : List.of(1, 2, 3, floats.length, 255)) {
            int[] factors = IntStream.range(0, factorCount)
                    .map(index -> floats[index % floats.length])
                    .toArray();
            Matrix weights = builder.createMatrix(createOnes(factorCount), COLUMN_COUNT);
            for (int product = 0; product < (factorCount == 1 ? REPETITION_COUNT : 1); product++) {
                Arrays.stream(builder.multiplyMatrix(new int[COLUMN_COUNT], factors, weights))
                        .forEach(results);
            }
        }
        Arrays.stream(builder.lookUpRow(builder.createMatrix(createOnes(2), COLUMN_COUNT), integer))
                .forEach(results);
    }

    private static int[] createOnes(int rowCount) {
        int[] operands = new int[rowCount * COLUMN_COUNT];
        Arrays.fill(operands, Operands.ONE);
        return operands;
    }
}
