package io.trimfan.model.network.vector;

import static io.trimfan.model.testing.ScoreAssertions.computeReferenceScores;
import static io.trimfan.model.testing.ScoreAssertions.computeVectorScores;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import io.trimfan.core.column.RandomValues;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.feature.ValueType;
import io.trimfan.core.value.FeatureValue;
import io.trimfan.model.Network;
import io.trimfan.model.network.Input;
import io.trimfan.model.network.Instruction;
import io.trimfan.model.network.Matrix;
import io.trimfan.model.network.Operands;
import io.trimfan.model.network.Operation;
import io.trimfan.model.network.ProgramBuilder;
import io.trimfan.model.network.ScalarType;
import io.trimfan.model.vector.BatchScorer;
import io.trimfan.model.vector.CompiledModel;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Compares the compiled kernels with the interpreter, bit for bit. The build runs it at each vector width. */
class CompiledProgramTest {
    private static final List<Integer> ROW_COUNTS = List.of(1, 3, 16, 17, 31, 32, 33, 64, 65, 100);
    private static final float[] SPECIAL_FLOATS = {
        0,
        -0f,
        1,
        -1,
        0.5f,
        2.5f,
        -86.5f,
        -86.51f,
        88.7f,
        88.75f,
        88.9f,
        0.70710677f,
        1e19f,
        Float.MIN_VALUE,
        Float.MIN_NORMAL,
        Float.MAX_VALUE,
        Float.POSITIVE_INFINITY,
        Float.NEGATIVE_INFINITY,
        Float.NaN
    };
    private static final long[] SPECIAL_INTEGERS = {
        0, 1, -1, 2, -3, 7, 1L << 31, (1L << 53) + 1, Long.MIN_VALUE, Long.MAX_VALUE
    };
    private static final Feature BITS =
            Feature.of("bits", Scope.CANDIDATE, ValueType.INT64).withDimension(3);

    private final ProgramBuilder builder = new ProgramBuilder();

    @BeforeAll
    static void compileKernels() {
        ProgramBuilder builder = new ProgramBuilder();
        // Without it, the tests would run the Vector API's Java fallback instead of machine code.
        assertThat(CompiledModel.compile(createNetwork(builder, Operands.ONE)).warmUp())
                .isTrue();
    }

    @ParameterizedTest
    @EnumSource
    void operationEqualsInterpreterOnSpecialAndRandomValues(Operation operation) {
        Random random = new Random(1);
        float[] floats = Arrays.copyOf(SPECIAL_FLOATS, 400);
        for (int index = SPECIAL_FLOATS.length; index < floats.length; index++) {
            floats[index] = index % 2 == 0 ? Float.intBitsToFloat(random.nextInt()) : random.nextFloat(-90, 90);
        }
        // Features are finite, so each float operand comes from a table.
        int[] table = IntStream.range(0, floats.length)
                .map(index -> Operands.ofFloat(floats[index]))
                .toArray();
        int[] operands = IntStream.range(0, 3)
                .map(index -> {
                    int integer = addInput(builder, new Input(BITS, index, ScalarType.INTEGER, 0, null));
                    return operation.getOperandType(index) == ScalarType.INTEGER
                            ? integer
                            : builder.lookUpRow(builder.createMatrix(table, 1), integer)[0];
                })
                .toArray();
        int result = builder.applyOperation(operation, operands[0], operands[1], operands[2]);
        List<Map<String, FeatureValue>> rows = IntStream.range(0, 1500)
                .mapToObj(row -> Map.of(
                        "bits",
                        FeatureValue.ofLongs(
                                BITS,
                                IntStream.range(0, 3)
                                        .mapToLong(index -> operation.getOperandType(index) == ScalarType.INTEGER
                                                ? SPECIAL_INTEGERS[random.nextInt(SPECIAL_INTEGERS.length)]
                                                : random.nextInt(row % 2 == 0 ? SPECIAL_FLOATS.length : floats.length))
                                        .toArray())))
                .toList();
        Network network = createNetwork(
                builder, operation.getResultType() == ScalarType.FLOAT ? result : toFloat(builder, result));
        assertThat(computeVectorScores(network, rows)).isEqualTo(computeReferenceScores(network, rows));
    }

    @Test
    void randomProgramEqualsInterpreterAtEveryRowCount() {
        int finiteCount = 0;
        int scoreCount = 0;
        for (int seed = 0; seed < 30; seed++) {
            Network network = createRandomNetwork(new Random(seed));
            BatchScorer scorer = CompiledModel.compile(network).createScorer();
            CompiledProgram.Scorer rowScorer =
                    new CompiledProgram(network.getProgram(), network.getSignature(), Integer.MAX_VALUE).createScorer();
            for (int rowCount : seed == 0 ? List.of(1100) : ROW_COUNTS) {
                List<Map<String, FeatureValue>> rows =
                        new RandomValues(seed + rowCount, 0.3).generateRows(network.getSignature(), rowCount);
                float[] expected = computeReferenceScores(network, rows);
                assertThat(computeVectorScores(network, scorer, rows))
                        .as("seed=%d, rowCount=%d", seed, rowCount)
                        .isEqualTo(expected);
                assertThat(computeVectorScores(network, rowScorer::scoreBatch, rows))
                        .as("one row at a time, seed=%d, rowCount=%d", seed, rowCount)
                        .isEqualTo(expected);
                scoreCount += expected.length;
                finiteCount += (int) IntStream.range(0, expected.length)
                        .filter(index -> Float.isFinite(expected[index]))
                        .count();
            }
        }
        assertThat(finiteCount).isGreaterThan(scoreCount / 2);
    }

    @ParameterizedTest
    @EnumSource(
            value = Scope.class,
            names = {"USER", "CANDIDATE"})
    void productsWithTheSameWeightsEqualInterpreter(Scope scope) {
        Random random = new Random(1);
        int width = DenseKernels.ROW_PANEL_WIDTH + 3;
        Feature feature = Feature.of("items", scope, ValueType.FLOAT32).withDimension(3 * width);
        Matrix weights = builder.createMatrix(
                random.doubles((long) width * width, -0.1, 0.1)
                        .mapToInt(weight -> Operands.ofFloat((float) weight))
                        .toArray(),
                width);
        int[][] items = new int[3][];
        Arrays.setAll(
                items,
                item -> IntStream.range(item * width, (item + 1) * width)
                        .map(index -> addInput(builder, new Input(feature, index, ScalarType.FLOAT, 0, null)))
                        .toArray());
        // Three independent products, and then two that each read the preceding one.
        Arrays.setAll(items, item -> builder.multiplyMatrix(new int[width], items[item], weights));
        for (int step = 0; step < 2; step++) {
            items[2] = builder.multiplyMatrix(new int[width], items[2], weights);
        }
        Network network = createNetwork(builder, Ints.concat(items));
        List<Map<String, FeatureValue>> rows = List.of(Map.of(
                "items",
                FeatureValue.ofDoubles(
                        feature, random.doubles(3L * width, -1, 1).toArray())));

        BatchScorer scorer =
                new CompiledProgram(network.getProgram(), network.getSignature(), 1).createScorer()::scoreBatch;

        assertThat(computeVectorScores(network, scorer, rows)).isEqualTo(computeReferenceScores(network, rows));
    }

    @Test
    void countsOfBooleansAreFloatsOnlyWhileExact() {
        int input = addInput(builder, new Input(BITS, 0, ScalarType.INTEGER, 0, null));
        int one = builder.convertBoolean(builder.applyOperation(Operation.INTEGER_EQUAL, input, builder.addInteger(7)));
        int largest = builder.applyOperation(Operation.INTEGER_ADD, one, builder.addInteger((1 << 24) - 1));
        // 2^24 + 1 is not a float32.
        int beyond = builder.applyOperation(Operation.INTEGER_ADD, largest, one);
        int difference = builder.applyOperation(Operation.INTEGER_SUBTRACT, beyond, largest);
        int minimum = builder.applyOperation(
                Operation.INTEGER_MIN,
                builder.applyOperation(Operation.INTEGER_SUBTRACT, builder.addInteger(0), one),
                one);
        Network network = createNetwork(builder, toFloat(builder, difference), toFloat(builder, minimum));

        assertThat(computeReferenceScores(network, List.of(Map.of("bits", FeatureValue.ofLongs(BITS, 7, 0, 0)))))
                .isEqualTo(new float[] {1, -1});
        assertThat(computeReferenceScores(network, List.of(Map.of("bits", FeatureValue.ofLongs(BITS, 8, 0, 0)))))
                .isEqualTo(new float[] {0, 0});
        assertThat(createNetwork(builder, toFloat(builder, largest))
                        .getProgram()
                        .candidateStage())
                .filteredOn(Instruction.Apply.class::isInstance)
                .map(instruction -> ((Instruction.Apply) instruction).operation())
                .containsExactly(Operation.INTEGER_EQUAL, Operation.ADD);
    }

    private static Network createRandomNetwork(Random random) {
        ProgramBuilder builder = new ProgramBuilder();
        List<Integer> values = addRandomInputs(builder, random);
        for (int layer = 0; layer < 12; layer++) {
            int[] sources = selectValues(values, 1 + random.nextInt(40), random);
            int columnCount = 1 + random.nextInt(random.nextBoolean() ? 8 : 70);
            int[] weights = IntStream.range(0, sources.length * columnCount)
                    .map(_ -> Operands.ofFloat(random.nextFloat(-0.3f, 0.3f)))
                    .toArray();
            List<Integer> sharedValues =
                    values.stream().filter(builder::isShared).toList();
            int[] results = switch (random.nextInt(5)) {
                case 0 ->
                    builder.multiplyMatrix(
                            selectValues(sharedValues, columnCount, random),
                            sources,
                            builder.createMatrix(weights, columnCount));
                case 1 ->
                    builder.multiplyMatrix(
                            new int[columnCount],
                            sources,
                            builder.createMatrix(selectValues(sharedValues, weights.length, random), columnCount));
                case 2 -> builder.reduceTerms(Operation.ADD, new int[][] {sources});
                case 3 -> {
                    int isNegative = builder.applyOperation(Operation.LESS, sources[0], Operands.ZERO);
                    // With one row in the table, index 1 is out of range.
                    yield builder.lookUpRow(
                            builder.createMatrix(weights, columnCount),
                            builder.applyOperation(Operation.TO_INTEGER, isNegative, Operands.ZERO));
                }
                default ->
                    Arrays.stream(sources)
                            .map(source ->
                                    builder.applyOperation(Operation.MULTIPLY_ADD, source, weights[0], sources[0]))
                            .toArray();
            };
            Arrays.stream(results).forEach(values::add);
        }
        return createNetwork(builder, selectValues(values, 20, random));
    }

    private static List<Integer> addRandomInputs(ProgramBuilder builder, Random random) {
        List<Integer> values = new ArrayList<>();
        for (Scope scope : Scope.values()) {
            for (ValueType type : ValueType.NUMERIC_TYPES) {
                boolean isList = type == ValueType.INT64 && random.nextBoolean();
                Feature feature = new Feature(
                        "f" + values.size(),
                        scope,
                        type,
                        isList ? 0 : random.nextInt(4),
                        isList,
                        random.nextBoolean(),
                        Feature.DEFAULT_GROUP);
                Input.ListShape shape =
                        isList ? new Input.ListShape(4, 5, random.nextBoolean(), random.nextBoolean()) : null;
                boolean isInteger = isList || (!type.isFloatingPoint() && random.nextBoolean());
                for (int index = 0; index < (isList ? shape.length() : feature.getElementCount()); index++) {
                    int input = addInput(
                            builder,
                            new Input(
                                    feature,
                                    index,
                                    isInteger ? ScalarType.INTEGER : ScalarType.FLOAT,
                                    isInteger ? 3 : Operation.toBits(3),
                                    shape));
                    // The sine bounds every input, so that most scores are finite.
                    values.add(builder.applyOperation(
                            Operation.SIN, isInteger ? toFloat(builder, input) : input, Operands.ZERO));
                }
            }
        }
        return values;
    }

    private static int[] selectValues(List<Integer> values, int count, Random random) {
        return random.ints(count, 0, values.size()).map(values::get).toArray();
    }

    private static int addInput(ProgramBuilder builder, Input input) {
        return builder.addInput(
                input.feature().scope().isPerCandidate() ? 0 : ProgramBuilder.ALL_CANDIDATES, 0, () -> input);
    }

    private static int toFloat(ProgramBuilder builder, int integer) {
        return builder.applyOperation(Operation.TO_FLOAT, integer, Operands.ZERO);
    }

    private static Network createNetwork(ProgramBuilder builder, int... outputs) {
        return new Network(
                builder.buildProgram(outputs),
                IntStream.range(0, outputs.length).mapToObj(Integer::toString).toList());
    }
}
