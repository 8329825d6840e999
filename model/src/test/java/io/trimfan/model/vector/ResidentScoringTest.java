package io.trimfan.model.vector;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import com.google.common.primitives.ImmutableIntArray;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.column.RandomValues;
import io.trimfan.core.column.TiledBatch;
import io.trimfan.core.column.WordLayout;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.testing.FeatureArbitraries;
import io.trimfan.core.testing.FeatureProviders;
import io.trimfan.core.testing.RandomRequest;
import io.trimfan.core.value.FeatureValue;
import io.trimfan.model.Model;
import io.trimfan.model.Network;
import io.trimfan.model.ReferenceScorer;
import io.trimfan.model.TreeEnsemble;
import io.trimfan.model.network.Input;
import io.trimfan.model.network.Operands;
import io.trimfan.model.network.Operation;
import io.trimfan.model.network.ProgramBuilder;
import io.trimfan.model.network.ScalarType;
import io.trimfan.resident.ResidentFormat;
import io.trimfan.resident.table.ResidentDecoder;
import io.trimfan.resident.table.RowTable;
import io.trimfan.resident.table.TableMemory;
import io.trimfan.resident.warmup.ResidentWarmUp;
import io.trimfan.resident.warmup.SampleRow;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.IntStream;
import net.jqwik.api.Assume;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.lifecycle.BeforeContainer;

/** Scores from a leaf's tables, where narrow elements share words, and different scorers leave their nulls in one block. */
class ResidentScoringTest implements FeatureProviders {
    @BeforeContainer
    static void compileKernels() {
        assertThat(ResidentWarmUp.compileDecoder()).isTrue();
        assertThat(WarmUp.values()).allMatch(WarmUp::runOnce);
    }

    @Property(tries = 120, seed = "1")
    void scoresEqualReference(
            @ForAll("catalogs") Catalog catalog,
            @ForAll("rowCounts") int rowCount,
            @ForAll("mixes") RandomRequest.Mix mix,
            @ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        boolean usesWords = random.nextInt(4) > 0;
        double fraction = 16.0 / catalog.getFeatures().size();
        Signature signature = Signature.of(catalog.getFeatures().stream()
                .filter(feature -> !feature.isString() && (!usesWords || WordLayout.supportsFeature(feature)))
                .filter(_ -> random.nextDouble() < fraction)
                .toList());
        Assume.that(signature.readsScope(Scope.CANDIDATE));
        List<Map<String, FeatureValue>> values =
                new RandomValues(seed, mix.nullFraction()).generateRows(catalog.getUnionSignature(), rowCount + 1);
        List<SampleRow> rows = IntStream.range(0, values.size())
                .mapToObj(row -> new SampleRow(row, row, 1, values.get(row)))
                .toList();
        TableMemory memory = new TableMemory(1 << 30);
        try (RowTable first = createTable(FeatureArbitraries.selectSignature(catalog, 0.5, seed + 1), rows, memory);
                RowTable second = createTable(catalog.getUnionSignature(), rows, memory)) {
            MemorySegment payload = SampleRow.buildPayload(
                    signature,
                    rows.stream()
                            .map(row -> random.nextInt(10) == 0 ? row.withOrdinal(ResidentFormat.INLINE) : row)
                            .toList());
            // The first candidate feature stays stored, and the caller supplies about half of the others.
            SplittableRandom supplyRandom = new SplittableRandom(~seed);
            ImmutableIntArray suppliedIndexes =
                    ImmutableIntArray.copyOf(ResidentFormat.selectCandidateFeatures(signature).getFeatures().stream()
                            .skip(1)
                            .filter(_ -> supplyRandom.nextBoolean())
                            .mapToInt(feature -> signature.indexOf(feature.name())));
            MemorySegment suppliedPayload = SampleRow.buildPayload(signature, suppliedIndexes, rows);
            RandomModels models = new RandomModels(signature, values, seed);
            if (usesWords) {
                models.useOnlyFloat32NumericSplits();
            }
            ResidentDecoder decoder = new ResidentDecoder(memory);
            for (Model model : List.of(
                    models.generateLinearModel(),
                    models.generateEnsemble(false),
                    createNetwork(signature),
                    models.generateLinearModel())) {
                float[] expected = new float[rows.size()];
                for (int row = 0; row < expected.length; row++) {
                    expected[row] = ReferenceScorer.scoreRow(model, values.get(row));
                }
                Function<TiledBatch, float[]> scorer = createScorer(model);
                for (MemorySegment frame : List.of(payload, payload, suppliedPayload, payload)) {
                    ResidentDecoder.Scored scored =
                            decoder.decodePayload(signature, List.of(first, second), frame, rows.size(), scorer);
                    assertArrayEquals(expected, requireNonNull(scored).scores());
                }
            }
        }
    }

    /** Returns the sum of the sines of all elements, so that no value hides another by its magnitude. */
    private static Network createNetwork(Signature signature) {
        ProgramBuilder builder = new ProgramBuilder();
        int sum = Operands.ZERO;
        for (Feature feature : signature.getFeatures()) {
            Input.ListShape shape = feature.list() ? new Input.ListShape(1, 0, false, true) : null;
            int candidateIndex = feature.scope().isPerCandidate() ? 0 : ProgramBuilder.ALL_CANDIDATES;
            for (int index = 0; index < feature.getElementCount(); index++) {
                Input input = new Input(feature, index, ScalarType.FLOAT, Operands.ONE, shape);
                int value = builder.addInput(candidateIndex, index, () -> input);
                // A float64 may round to an infinity.
                int bounded = builder.applyOperation(
                        Operation.MIN,
                        builder.applyOperation(Operation.ABS, value, Operands.ZERO),
                        Operands.ofFloat(Float.MAX_VALUE));
                sum = builder.applyOperation(
                        Operation.ADD, sum, builder.applyOperation(Operation.SIN, bounded, Operands.ZERO));
            }
        }
        return new Network(builder.buildProgram(new int[] {sum}), List.of("score"));
    }

    private static Function<TiledBatch, float[]> createScorer(Model model) {
        BatchScorer scorer = (model instanceof TreeEnsemble ensemble
                        ? CompiledModel.compile(ensemble, TreeAlgorithm.SCAN)
                        : CompiledModel.compile(model))
                .createScorer();
        return batch -> {
            float[] scores = new float[batch.getRowCount()];
            scorer.scoreBatch(batch, scores);
            return scores;
        };
    }

    private static RowTable createTable(Signature signature, List<SampleRow> rows, TableMemory memory) {
        RowTable table = new RowTable(ResidentFormat.selectCandidateFeatures(signature), memory);
        table.reserveOrdinals(rows.size());
        table.writeRows(SampleRow.buildBlock(table.getFeatures(), rows));
        return table;
    }
}
