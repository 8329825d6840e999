package io.trimfan.model.vector;

import static com.google.common.collect.ImmutableMap.toImmutableMap;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSet;
import com.google.common.math.Quantiles;
import com.google.common.primitives.ImmutableDoubleArray;
import com.google.common.primitives.ImmutableIntArray;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.value.FeatureValue;
import io.trimfan.model.LinearModel;
import io.trimfan.model.OutputLink;
import io.trimfan.model.TreeEnsemble;
import io.trimfan.model.tree.InputEncoding;
import io.trimfan.model.tree.Precision;
import io.trimfan.model.tree.TreeInput;
import io.trimfan.model.tree.TreeNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** Seeded models of a signature, whose thresholds are equal or adjacent to values of the sample rows. */
final class RandomModels {
    private static final InputEncoding CATEGORY_CODES =
            new InputEncoding.CategoryCodes(ImmutableMap.of(0L, 3, 1L, 0, -1L, 70, 127L, 1));

    private final Signature signature;
    private final List<Map<String, FeatureValue>> sampleRows;
    private final SplittableRandom random;
    private final List<TreeInput> inputs = new ArrayList<>();
    private Precision precision;
    private boolean hasCategoricalRowSplits = true;

    RandomModels(Signature signature, List<Map<String, FeatureValue>> sampleRows, long seed) {
        this.signature = signature;
        this.sampleRows = sampleRows;
        random = new SplittableRandom(seed);
        precision = selectOne(List.of(Precision.values()));
        List<InputEncoding> rareEncodings =
                List.of(InputEncoding.Numeric.FLUSH_TO_ZERO, InputEncoding.Numeric.ZERO_AS_MISSING, CATEGORY_CODES);
        for (Feature feature : signature.getFeatures()) {
            for (int copy = 0; feature.isString() && copy < 2; copy++) {
                inputs.add(new TreeInput(signature.indexOf(feature.name()), 0, generateStringCodes(feature)));
            }
            for (int element = 0; !feature.isVariableLength() && element < feature.getElementCount(); element++) {
                InputEncoding encoding =
                        random.nextInt(4) == 0 ? selectOne(rareEncodings) : InputEncoding.Numeric.IDENTITY;
                inputs.add(new TreeInput(signature.indexOf(feature.name()), element, encoding));
            }
        }
    }

    /** Leaves out about a quarter of the sample's strings, which are then unseen categories. */
    private InputEncoding generateStringCodes(Feature feature) {
        return new InputEncoding.StringCodes(sampleRows.stream()
                .map(row -> row.get(feature.name()))
                .filter(value -> !value.isNull())
                .map(FeatureValue::getString)
                .distinct()
                .filter(_ -> random.nextInt(4) > 0)
                .collect(toImmutableMap(category -> category, _ -> random.nextInt(128))));
    }

    /** Restricts ensembles to those that {@link WordTreeScorer} supports. */
    void useOnlyFloat32NumericSplits() {
        precision = Precision.FLOAT32;
        hasCategoricalRowSplits = false;
        inputs.removeIf(input -> (isPerCandidate(input) || input.encoding().equals(CATEGORY_CODES))
                && input.encoding() != InputEncoding.Numeric.IDENTITY
                && input.encoding() != InputEncoding.Numeric.FLUSH_TO_ZERO);
    }

    LinearModel generateLinearModel() {
        List<LinearModel.Term> terms =
                signature.getFeatures().stream().map(this::generateTerm).toList();
        return new LinearModel(signature, (float) generateScore(), terms, generateLink());
    }

    TreeEnsemble generateEnsemble(boolean linearLeaves) {
        List<TreeNode> trees = Stream.generate(
                        () -> generateNode(selectOne(List.of(1, 2, 8, 17, 32, 150)), linearLeaves))
                .limit(random.nextInt(12))
                .toList();
        return new TreeEnsemble(signature, precision, inputs, generateScore(), trees, generateLink());
    }

    TreeEnsemble generateDeepEnsemble(int... leafCounts) {
        List<TreeNode> trees =
                Arrays.stream(leafCounts).mapToObj(this::generateDeepNode).toList();
        return new TreeEnsemble(signature, precision, inputs, generateScore(), trees, OutputLink.IDENTITY);
    }

    // Weights are scaled to the type's range, so that no term hides an error in the others.
    private LinearModel.Term generateTerm(Feature feature) {
        boolean unitRange = feature.list() || feature.type().isFloatingPoint();
        double range = unitRange ? 1 : Math.scalb(0.5, feature.type().getByteWidth() * Byte.SIZE);
        int weightCount = feature.list() ? selectOne(List.of(1, 2, 7, 64, 1000)) : feature.getElementCount();
        return new LinearModel.Term(
                ImmutableDoubleArray.copyOf(random.doubles(weightCount, -1, 1).map(weight -> (float) (weight / range))),
                (float) (generateScore() * range));
    }

    private TreeNode generateNode(int leafCount, boolean linearLeaves) {
        if (leafCount == 1 || inputs.isEmpty()) {
            return linearLeaves && random.nextBoolean() ? generateLinearLeaf() : new TreeNode.Leaf(generateScore());
        }
        int leftLeafCount = random.nextInt(1, leafCount);
        TreeNode left = generateNode(leftLeafCount, linearLeaves);
        TreeNode right = generateNode(leafCount - leftLeafCount, linearLeaves);
        return generateSplit(left, right);
    }

    /** Gives each child at least a quarter of the leaves, so that no path is short. */
    private TreeNode generateDeepNode(int leafCount) {
        if (leafCount < 16) {
            return generateNode(leafCount, false);
        }
        int leftLeafCount = random.nextInt(leafCount / 4, leafCount - leafCount / 4);
        TreeNode left = generateDeepNode(leftLeafCount);
        TreeNode right = generateDeepNode(leafCount - leftLeafCount);
        if (random.nextInt(8) == 0) {
            return generateSplit(left, right);
        }
        // A threshold near the median sends rows to both children.
        int inputIndex = random.nextInt(inputs.size());
        double threshold = Quantiles.median()
                .compute(Stream.generate(() -> sampleValue(inputIndex)).limit(7).toList());
        return new TreeNode.NumericSplit(inputIndex, threshold, random.nextBoolean(), left, right);
    }

    private TreeNode generateSplit(TreeNode left, TreeNode right) {
        int inputIndex = random.nextInt(inputs.size());
        if (random.nextInt(8) > 0 || (!hasCategoricalRowSplits && isPerCandidate(inputs.get(inputIndex)))) {
            return new TreeNode.NumericSplit(
                    inputIndex, generateThreshold(inputIndex), random.nextBoolean(), left, right);
        }
        ImmutableSet<Integer> categories = ImmutableSet.<Integer>builder()
                .addAll(random.ints(random.nextInt(100), 0, 128).iterator())
                .add((int) Math.abs(sampleValue(inputIndex)))
                .build();
        double minValue = random.nextBoolean() ? 0 : Math.nextUp(-1.0);
        return new TreeNode.CategoricalSplit(inputIndex, categories, minValue, random.nextBoolean(), left, right);
    }

    private boolean isPerCandidate(TreeInput input) {
        return signature.getFeatures().get(input.featureIndex()).scope().isPerCandidate();
    }

    private TreeNode generateLinearLeaf() {
        int[] inputIndexes = inputs.isEmpty()
                ? new int[0]
                : random.ints(random.nextInt(3), 0, inputs.size()).toArray();
        return new TreeNode.LinearLeaf(
                generateScore(),
                ImmutableIntArray.copyOf(inputIndexes),
                ImmutableDoubleArray.copyOf(random.doubles(inputIndexes.length, -1, 1)),
                generateScore());
    }

    private double generateThreshold(int inputIndex) {
        if (random.nextInt(8) == 0) {
            return selectOne(List.of(0.0, -0.0, 0.5, Double.NEGATIVE_INFINITY, Double.POSITIVE_INFINITY));
        }
        double value = precision.roundDouble(sampleValue(inputIndex));
        double direction = selectOne(List.of(value, Double.NEGATIVE_INFINITY, Double.POSITIVE_INFINITY));
        return precision == Precision.FLOAT32
                ? Math.nextAfter((float) value, direction)
                : Math.nextAfter(value, direction);
    }

    private double sampleValue(int inputIndex) {
        TreeInput input = inputs.get(inputIndex);
        String name = signature.getFeatures().get(input.featureIndex()).name();
        FeatureValue value =
                sampleRows.isEmpty() ? FeatureValue.NULL : selectOne(sampleRows).get(name);
        if (input.encoding() instanceof InputEncoding.StringCodes codes && !value.isNull()) {
            return codes.codeByCategory().getOrDefault(value.getString(), 0);
        }
        return value.isNull() ? random.nextGaussian() : value.getDouble(input.elementIndex());
    }

    private double generateScore() {
        return random.nextInt(6) == 0 ? selectOne(List.of(0.0, -0.0)) : precision.roundDouble(random.nextGaussian());
    }

    private OutputLink generateLink() {
        return random.nextInt(5) == 0
                ? OutputLink.of(selectOne(List.of(OutputLink.Function.values())))
                : OutputLink.IDENTITY;
    }

    private <T> T selectOne(List<T> options) {
        return options.get(random.nextInt(options.size()));
    }
}
