package io.trimfan.model.vector;

import static com.google.common.collect.ImmutableSet.toImmutableSet;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import com.google.common.primitives.ImmutableDoubleArray;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.column.ColumnBatch;
import io.trimfan.core.column.PayloadBuilder;
import io.trimfan.core.column.RandomValues;
import io.trimfan.core.column.TiledBatch;
import io.trimfan.core.column.WordLayout;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.feature.ValueType;
import io.trimfan.core.snapshot.Projection;
import io.trimfan.core.snapshot.Projector;
import io.trimfan.core.testing.FeatureArbitraries;
import io.trimfan.core.testing.FeatureProviders;
import io.trimfan.core.testing.RandomRequest;
import io.trimfan.core.value.FeatureValue;
import io.trimfan.model.LinearModel;
import io.trimfan.model.Model;
import io.trimfan.model.OutputLink;
import io.trimfan.model.ReferenceScorer;
import io.trimfan.model.TreeEnsemble;
import io.trimfan.model.tree.InputEncoding;
import io.trimfan.model.tree.Precision;
import io.trimfan.model.tree.TreeInput;
import io.trimfan.model.tree.TreeNode;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Assume;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.ShrinkingMode;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.lifecycle.BeforeContainer;

class CompiledModelTest implements FeatureProviders {
    private static final Feature HALF = Feature.of("half", Scope.CANDIDATE, ValueType.FLOAT16);
    private static final Signature HALF_SIGNATURE = Signature.of(List.of(HALF));
    private static final LinearModel IDENTITY_MODEL = new LinearModel(
            HALF_SIGNATURE, -0.0f, List.of(new LinearModel.Term(ImmutableDoubleArray.of(1), 0)), OutputLink.IDENTITY);

    /** A batch with the values that it was encoded from. */
    private record Input(List<Map<String, FeatureValue>> rows, ColumnBatch batch) {
        static Input of(Signature signature, List<Map<String, FeatureValue>> rows) {
            return new Input(rows, PayloadBuilder.buildBatch(signature, rows));
        }

        /** Returns the batch, and its form for the word scorers if it has one. */
        List<TiledBatch> listForms() {
            return WordLayout.supportsSignature(batch.getSignature())
                    ? List.of(batch, new WidenedBatch(batch))
                    : List.of(batch);
        }
    }

    // The build also runs this class with 256-bit and 128-bit vectors.
    @BeforeContainer
    static void compileKernels() {
        for (WarmUp warmUp : WarmUp.values()) {
            assertThat(warmUp.runOnce())
                    .as("C2 compiles the kernels of %s without allocation", warmUp)
                    .isTrue();
        }
    }

    @Property(tries = 100, seed = "5")
    void kernelsStayCompiledForOtherModelsAndBatches(
            @ForAll("numericCatalogs") Catalog catalog,
            @ForAll("rowCounts") int rowCount,
            @ForAll("mixes") RandomRequest.Mix mix,
            @ForAll long seed) {
        Signature signature = FeatureArbitraries.selectSignature(
                catalog, 8.0 / catalog.getFeatures().size(), seed);
        Input input = Input.of(
                signature,
                new RandomValues(seed, mix.nullFraction()).generateRows(signature, rowCount * (seed % 2 == 0 ? 1 : 9)));
        RandomModels models = new RandomModels(signature, input.rows(), seed);
        TreeEnsemble ensemble = models.generateEnsemble(false);

        assertThat(measureAllocation(CompiledModel.compile(models.generateLinearModel()), input.batch()))
                .isZero();
        for (TreeAlgorithm algorithm : TreeAlgorithm.values()) {
            assertThat(measureAllocation(CompiledModel.compile(ensemble, algorithm), input.batch()))
                    .as("bytes allocated by %s", algorithm)
                    .isZero();
        }
    }

    @Property(tries = 100, seed = "9")
    void wordScorersEqualReferenceWithoutAllocation(
            @ForAll("numericCatalogs") Catalog catalog,
            @ForAll("rowCounts") int extraRowCount,
            @ForAll("mixes") RandomRequest.Mix mix,
            @ForAll long seed) {
        List<Feature> features = catalog.getFeatures().stream()
                .filter(WordLayout::supportsFeature)
                .toList();
        Assume.that(!features.isEmpty());
        Signature signature = FeatureArbitraries.selectSignature(Catalog.of(features), 12.0 / features.size(), seed);
        RandomValues values = new RandomValues(seed, mix.nullFraction());
        List<Input> inputs = IntStream.of(80 + extraRowCount, 128, extraRowCount)
                .mapToObj(rowCount -> Input.of(signature, values.generateRows(signature, rowCount)))
                .toList();
        RandomModels models = new RandomModels(signature, inputs.getFirst().rows(), seed);
        models.useOnlyFloat32NumericSplits();

        for (Model model : List.of(models.generateLinearModel(), models.generateEnsemble(false))) {
            WidenedBatch batch = new WidenedBatch(inputs.getFirst().batch());
            CompiledModel compiled = model instanceof TreeEnsemble ensemble
                    ? CompiledModel.compile(ensemble, TreeAlgorithm.SCAN)
                    : CompiledModel.compile(model);
            assertEqualsReference(model, compiled, inputs);
            assertThat(measureAllocation(compiled, batch)).isZero();
            assertThat(batch.getTile().getRowCount())
                    .as("rows in the last block of words")
                    .isPositive();
        }
    }

    @Property(tries = 150, seed = "1")
    void trimmedAndUntrimmedScoresEqualReference(
            @ForAll("numericCatalogs") Catalog catalog,
            @ForAll("rowCounts") int rowCount,
            @ForAll("mixes") RandomRequest.Mix mix,
            @ForAll long seed) {
        RandomRequest request = new RandomRequest(catalog, rowCount, mix, seed);
        Signature trimmed = FeatureArbitraries.selectSignature(catalog, 0.5, seed);
        Projector projector = new Projector();

        List<Input> inputs = Stream.of(trimmed, Signature.of(catalog.getFeatures()))
                .map(payloadSignature -> {
                    Projection projection = projector.project(request.getSnapshot(), payloadSignature);
                    MemorySegment payload = Arena.ofAuto().allocate(projection.getPayloadSize());
                    projection.writePayload(payload);
                    ColumnBatch batch = new ColumnBatch(payloadSignature, trimmed);
                    batch.wrap(payload, projection.getRowCount());
                    return new Input(request.getScorableInputs(payloadSignature), batch);
                })
                .toList();

        assertRandomModelsEqualReference(trimmed, inputs, seed);
    }

    @Property(tries = 25, seed = "2")
    void scoresOfSeveralTilesEqualReference(
            @ForAll("numericCatalogs") Catalog catalog,
            @ForAll("rowCounts") int extraRowCount,
            @ForAll("mixes") RandomRequest.Mix mix,
            @ForAll long seed) {
        Signature signature = FeatureArbitraries.selectSignature(
                catalog, 8.0 / catalog.getFeatures().size(), seed);
        RandomValues values = new RandomValues(seed, mix.nullFraction());

        List<Input> inputs = IntStream.of(1024 - extraRowCount, 2048 + extraRowCount, 1, 512 + extraRowCount)
                .mapToObj(rowCount -> Input.of(signature, values.generateRows(signature, rowCount)))
                .toList();

        assertRandomModelsEqualReference(signature, inputs, seed);
    }

    @Property(tries = 500, seed = "3")
    void scoresOfBoundaryValuesEqualReference(@ForAll("numericCatalogs") Catalog catalog, @ForAll long seed) {
        Feature feature = catalog.getFeatures()
                .get(Math.floorMod(seed, catalog.getFeatures().size()));
        Signature signature = Signature.of(List.of(feature));
        BoundaryValues values = new BoundaryValues(seed);
        List<Map<String, FeatureValue>> rows = Stream.generate(
                        () -> Map.of(feature.name(), values.generateValue(feature)))
                .limit(150)
                .toList();

        List<Input> inputs = feature.scope().isPerCandidate()
                ? List.of(Input.of(signature, rows), Input.of(signature, rows.subList(0, 1)))
                : rows.stream()
                        .limit(20)
                        .map(row -> Input.of(signature, Collections.nCopies(2, row)))
                        .toList();

        assertRandomModelsEqualReference(signature, inputs, seed);
    }

    @Property(tries = 8, seed = "6", shrinking = ShrinkingMode.OFF)
    void scoresOfDeepUnbalancedTreesEqualReference(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        Signature signature = Signature.of(IntStream.range(0, 24)
                .mapToObj(index -> Feature.of("f" + index, index == 0 ? Scope.USER : Scope.CANDIDATE, ValueType.FLOAT32)
                        .asNullable())
                .toList());
        RandomValues values = new RandomValues(seed, random.nextBoolean() ? 0 : 0.2);
        List<Input> inputs = IntStream.of(RowSets.MAX_ROW_COUNT, 1, random.nextInt(2, 1024), random.nextInt(1025, 2100))
                .mapToObj(rowCount -> Input.of(signature, values.generateRows(signature, rowCount)))
                .toList();
        TreeEnsemble ensemble = new RandomModels(signature, inputs.getFirst().rows(), seed)
                .generateDeepEnsemble(random.nextInt(1025, 4000), 3, 20_000, RowSets.MAX_ROW_COUNT);

        assertEqualsReference(ensemble, CompiledModel.compile(ensemble), inputs);
        for (TreeAlgorithm algorithm : TreeAlgorithm.values()) {
            assertEqualsReference(ensemble, CompiledModel.compile(ensemble, algorithm), inputs);
        }
    }

    @Property(tries = 60, seed = "7")
    void scoresOfStringCategoriesEqualReference(
            @ForAll("stringCatalogs") Catalog catalog,
            @ForAll("rowCounts") int extraRowCount,
            @ForAll("mixes") RandomRequest.Mix mix,
            @ForAll long seed) {
        Signature signature = FeatureArbitraries.selectSignature(
                catalog, 6.0 / catalog.getFeatures().size(), seed);
        RandomValues values = new RandomValues(seed, mix.nullFraction());
        List<Input> inputs = IntStream.of(1024 + extraRowCount, 1, extraRowCount)
                .mapToObj(rowCount -> Input.of(signature, values.generateRows(signature, rowCount)))
                .toList();

        assertRandomEnsemblesEqualReference(signature, inputs, seed);
    }

    @Provide("stringCatalogs")
    Arbitrary<Catalog> provideStringCatalogs() {
        return FeatureArbitraries.generateCatalogs(List.of(ValueType.STRING, ValueType.FLOAT32));
    }

    @Property(tries = 30, seed = "8")
    void scoresOfNearlyEqualStringsEqualReference(@ForAll long seed) {
        Feature feature =
                Feature.of("category", Scope.CANDIDATE, ValueType.STRING).asNullable();
        Signature signature = Signature.of(List.of(feature));
        BoundaryValues values = new BoundaryValues(seed);
        List<Map<String, FeatureValue>> rows = Stream.generate(
                        () -> Map.of(feature.name(), values.generateValue(feature)))
                .limit(150)
                .toList();

        // The first input supplies the categories, so the second has strings longer than any of them.
        assertRandomEnsemblesEqualReference(
                signature, List.of(Input.of(signature, rows.subList(0, 12)), Input.of(signature, rows)), seed);
    }

    @Property(seed = "4")
    void bucketIndexEqualsFloorMod(@ForAll long id, @ForAll @IntRange(min = 1, max = 5000) int bucketCount) {
        float[] weights = new float[bucketCount];
        weights[Math.floorMod(id, bucketCount)] = 1;

        assertThat(new BucketWeights(weights).getWeight(id)).isEqualTo(1);
    }

    @Example
    void convertsEveryFiniteFloat16() {
        List<Map<String, FeatureValue>> rows = IntStream.rangeClosed(Short.MIN_VALUE, Short.MAX_VALUE)
                .filter(bits -> Float.isFinite(Float.float16ToFloat((short) bits)))
                .mapToObj(bits -> Map.of(HALF.name(), FeatureValue.ofEncoded(HALF, 1, _ -> bits)))
                .toList();

        assertEqualsReference(
                IDENTITY_MODEL, CompiledModel.compile(IDENTITY_MODEL), List.of(Input.of(HALF_SIGNATURE, rows)));
    }

    @Example
    void scoresDeepestTreeAndTreeWithOneLeafPerRow() {
        TreeNode chain = new TreeNode.Leaf(0);
        for (int depth = 0; depth < TreeNode.MAX_DEPTH; depth++) {
            chain = new TreeNode.NumericSplit(0, depth, false, chain, new TreeNode.Leaf(depth + 1));
        }
        TreeEnsemble ensemble = createEnsemble(List.of(chain, createSearchTree(0, 2048)));
        List<Map<String, FeatureValue>> rows = IntStream.range(0, 2048)
                .mapToObj(row -> Map.of(HALF.name(), FeatureValue.ofLongs(HALF, row)))
                .toList();

        for (TreeAlgorithm algorithm : TreeAlgorithm.values()) {
            assertEqualsReference(
                    ensemble, CompiledModel.compile(ensemble, algorithm), List.of(Input.of(HALF_SIGNATURE, rows)));
        }
    }

    @Example
    void scansTreeWhoseSplitsMoveAllRowsOfASet() {
        // After 10 levels every row has its own set, so the pool is full for the last 2 levels.
        TreeEnsemble ensemble = createEnsemble(List.of(createSearchTree(-2048, 2048)));
        List<Map<String, FeatureValue>> rows = IntStream.range(0, RowSets.MAX_ROW_COUNT)
                .mapToObj(row -> Map.of(HALF.name(), FeatureValue.ofLongs(HALF, 4L * row + row % 4 - 2048)))
                .toList();

        assertEqualsReference(
                ensemble, CompiledModel.compile(ensemble, TreeAlgorithm.SCAN), List.of(Input.of(HALF_SIGNATURE, rows)));
    }

    @Example
    void scansMoreSmallTreesThanOneGroupHolds() {
        TreeEnsemble ensemble = createEnsemble(IntStream.range(0, 2 * ScanTrees.LIST_COUNT)
                .mapToObj(index -> createSearchTree(index, index + 2))
                .toList());
        List<Map<String, FeatureValue>> rows = IntStream.range(0, 300)
                .mapToObj(row -> Map.of(HALF.name(), FeatureValue.ofLongs(HALF, row)))
                .toList();

        assertEqualsReference(
                ensemble, CompiledModel.compile(ensemble, TreeAlgorithm.SCAN), List.of(Input.of(HALF_SIGNATURE, rows)));
    }

    @Example
    void scansHighestInputIndexWithinNodeLimit() {
        Feature vector = Catalog.parse("""
                {"features": [{"name": "v", "scope": "candidate", "type": "int32", "dimension": 2}]}""".getBytes(UTF_8)).getFeatures().getFirst();
        Signature signature = Signature.of(List.of(vector));
        int lastInputIndex = TreeEnsemble.MAX_NODE_COUNT / 2 - 1;
        List<TreeInput> inputs = new ArrayList<>(
                Collections.nCopies(lastInputIndex, new TreeInput(0, 0, InputEncoding.Numeric.IDENTITY)));
        inputs.add(new TreeInput(0, 1, InputEncoding.Numeric.IDENTITY));
        TreeNode tree = new TreeNode.NumericSplit(lastInputIndex, 0, false, new TreeNode.Leaf(1), new TreeNode.Leaf(2));
        TreeEnsemble ensemble =
                new TreeEnsemble(signature, Precision.FLOAT64, inputs, 0, List.of(tree), OutputLink.IDENTITY);
        ColumnBatch batch = PayloadBuilder.buildBatch(
                signature,
                List.of(
                        Map.of("v", FeatureValue.ofLongs(vector, 5, -5)),
                        Map.of("v", FeatureValue.ofLongs(vector, -5, 5))));
        float[] scores = new float[2];

        CompiledModel.compile(ensemble, TreeAlgorithm.SCAN).createScorer().scoreBatch(batch, scores);

        assertThat(scores).containsExactly(1, 2);
    }

    @Example
    void largeModelChangesAlgorithmWithBatchSize() {
        TreeEnsemble ensemble = createEnsemble(Collections.nCopies(200, createSearchTree(-128, 128)));
        RandomValues values = new RandomValues(1, 0);
        List<Input> inputs = IntStream.of(1, 600, 2, 40)
                .mapToObj(rowCount -> Input.of(HALF_SIGNATURE, values.generateRows(HALF_SIGNATURE, rowCount)))
                .toList();

        assertThat(TreeCosts.selectAlgorithms(ensemble))
                .startsWith(TreeAlgorithm.TRAVERSAL)
                .endsWith(TreeAlgorithm.INDEX);
        assertEqualsReference(ensemble, CompiledModel.compile(ensemble), inputs);
    }

    @Example
    void manySmallTreesUseLeafMasks() {
        TreeEnsemble ensemble = createEnsemble(IntStream.range(0, 500)
                .mapToObj(index -> createSearchTree(index - 250, index - 242))
                .toList());
        List<Map<String, FeatureValue>> rows = IntStream.range(-300, 300)
                .mapToObj(row -> Map.of(HALF.name(), FeatureValue.ofLongs(HALF, row)))
                .toList();

        // The cost of masks is inversely proportional to the vectors' width.
        assertThat(TreeCosts.selectAlgorithms(ensemble))
                .endsWith(Species.INT_LANE_COUNT >= 8 ? TreeAlgorithm.MASK : TreeAlgorithm.SCAN);
        assertEqualsReference(ensemble, CompiledModel.compile(ensemble), List.of(Input.of(HALF_SIGNATURE, rows)));
    }

    @Property(tries = 10, seed = "10", shrinking = ShrinkingMode.OFF)
    void masksOfManyCategoriesEqualReference(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        int categoryCount = random.nextInt(2, 2048);
        List<TreeNode> trees = Stream.generate(() -> createCategoryTree(random.nextInt(7), categoryCount, random))
                .limit(10)
                .toList();
        TreeEnsemble ensemble = createEnsemble(trees);
        List<Map<String, FeatureValue>> rows = IntStream.rangeClosed(-1, categoryCount)
                .mapToObj(row -> Map.of(HALF.name(), FeatureValue.ofLongs(HALF, row)))
                .toList();
        CompiledModel compiled = CompiledModel.compile(ensemble, TreeAlgorithm.MASK);
        Input input = Input.of(HALF_SIGNATURE, rows);

        assertEqualsReference(ensemble, compiled, List.of(input));
        assertThat(measureAllocation(compiled, input.batch())).isZero();
    }

    @Example
    void scoresHeapSegment() {
        List<Map<String, FeatureValue>> rows = new RandomValues(1, 0).generateRows(HALF_SIGNATURE, 128);
        ColumnBatch batch = new ColumnBatch(HALF_SIGNATURE, HALF_SIGNATURE);
        batch.wrap(MemorySegment.ofArray(PayloadBuilder.buildPayload(HALF_SIGNATURE, rows)), rows.size());

        assertRandomModelsEqualReference(HALF_SIGNATURE, List.of(new Input(rows, batch)), 1);
    }

    @Example
    void refusesBatchOfAnotherSignatureAndShortScoreArray() {
        BatchScorer scorer = CompiledModel.compile(IDENTITY_MODEL).createScorer();
        Signature other = Signature.of(List.of(Feature.of("other", Scope.CANDIDATE, ValueType.FLOAT16)));
        RandomValues values = new RandomValues(1, 0);
        ColumnBatch otherBatch = PayloadBuilder.buildBatch(other, values.generateRows(other, 2));
        ColumnBatch batch = PayloadBuilder.buildBatch(HALF_SIGNATURE, values.generateRows(HALF_SIGNATURE, 2));

        assertThatIllegalArgumentException()
                .isThrownBy(() -> scorer.scoreBatch(otherBatch, new float[2]))
                .withMessageContaining(other.toString());
        assertThatIllegalArgumentException()
                .isThrownBy(() -> scorer.scoreBatch(batch, new float[1]))
                .withMessageContaining("length=1");
    }

    /** Returns the fewest bytes that a call allocates. The first call may grow scratch memory and link classes. */
    private static long measureAllocation(CompiledModel compiled, TiledBatch batch) {
        BatchScorer scorer = compiled.createScorer();
        float[] scores = new float[batch.getRowCount()];
        long minBytes = Long.MAX_VALUE;
        for (int call = 0; call < 3; call++) {
            long startBytes = WarmUp.getAllocatedBytes();
            scorer.scoreBatch(batch, scores);
            minBytes = Math.min(minBytes, WarmUp.getAllocatedBytes() - startBytes);
        }
        return minBytes;
    }

    private static TreeEnsemble createEnsemble(List<TreeNode> trees) {
        TreeInput input = new TreeInput(0, 0, InputEncoding.Numeric.IDENTITY);
        return new TreeEnsemble(HALF_SIGNATURE, Precision.FLOAT32, List.of(input), 0, trees, OutputLink.IDENTITY);
    }

    private static TreeNode createSearchTree(int from, int to) {
        int middle = (from + to) / 2;
        return to - from == 1
                ? new TreeNode.Leaf(from)
                : new TreeNode.NumericSplit(
                        0, middle - 1, false, createSearchTree(from, middle), createSearchTree(middle, to));
    }

    private static TreeNode createCategoryTree(int depth, int categoryCount, SplittableRandom random) {
        if (depth == 0) {
            return new TreeNode.Leaf(random.nextInt(1000));
        }
        return new TreeNode.CategoricalSplit(
                0,
                random.ints(1L << random.nextInt(11), 0, categoryCount).boxed().collect(toImmutableSet()),
                0,
                random.nextBoolean(),
                createCategoryTree(depth - 1, categoryCount, random),
                createCategoryTree(depth - 1, categoryCount, random));
    }

    private static void assertRandomModelsEqualReference(Signature signature, List<Input> inputs, long seed) {
        Model linear = new RandomModels(signature, inputs.getFirst().rows(), seed).generateLinearModel();
        assertEqualsReference(linear, CompiledModel.compile(linear), inputs);
        assertRandomEnsemblesEqualReference(signature, inputs, seed);
    }

    private static void assertRandomEnsemblesEqualReference(Signature signature, List<Input> inputs, long seed) {
        RandomModels models = new RandomModels(signature, inputs.getFirst().rows(), seed);
        TreeEnsemble ensemble = models.generateEnsemble(false);
        for (Model model : List.of(ensemble, models.generateEnsemble(true))) {
            assertEqualsReference(model, CompiledModel.compile(model), inputs);
        }
        for (TreeAlgorithm algorithm : TreeAlgorithm.values()) {
            assertEqualsReference(ensemble, CompiledModel.compile(ensemble, algorithm), inputs);
        }
        models.useOnlyFloat32NumericSplits();
        TreeEnsemble numeric = models.generateEnsemble(false);
        assertEqualsReference(numeric, CompiledModel.compile(numeric, TreeAlgorithm.SCAN), inputs);
    }

    /** Scores all inputs with one scorer, so that state left by a batch would corrupt the next. Compares bits. */
    private static void assertEqualsReference(Model model, CompiledModel compiled, List<Input> inputs) {
        BatchScorer scorer = compiled.createScorer();
        SplittableRandom interruptions =
                new SplittableRandom(model.getSignature().getFeatures().size());
        for (Input input : inputs) {
            // The extra element must stay unchanged.
            float[] expected = new float[input.rows().size() + 1];
            Arrays.fill(expected, Float.MIN_VALUE);
            for (int row = 0; row < input.rows().size(); row++) {
                expected[row] = ReferenceScorer.scoreRow(model, input.rows().get(row));
            }

            for (TiledBatch batch : input.listForms()) {
                float[] actual = new float[expected.length];
                Arrays.fill(actual, Float.MIN_VALUE);
                scorer.scoreBatch(batch, actual);
                assertArrayEquals(expected, actual);

                interruptBatch(scorer, batch, interruptions.nextInt(1 << interruptions.nextInt(8)));
                Arrays.fill(actual, Float.MIN_VALUE);
                scorer.scoreBatch(batch, actual);
                assertArrayEquals(expected, actual);
            }
        }
    }

    /** Throws from the progress listener after {@code reportCount} reports, as a leaf does in a slow shadow frame. */
    private static void interruptBatch(BatchScorer scorer, TiledBatch batch, int reportCount) {
        AtomicInteger count = new AtomicInteger();
        batch.setProgressListener(() -> {
            if (count.getAndIncrement() == reportCount) {
                throw new CancellationException();
            }
        });
        try {
            scorer.scoreBatch(batch, new float[batch.getRowCount()]);
        } catch (CancellationException _) {
            // The caller checks the next batch.
        }
        batch.setProgressListener(() -> {});
    }
}
