package io.trimfan.model.vector;

import com.google.common.collect.ImmutableSet;
import com.google.common.primitives.ImmutableDoubleArray;
import io.trimfan.core.NativeMemory;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.column.ColumnBatch;
import io.trimfan.core.column.PayloadBuilder;
import io.trimfan.core.column.PresenceCount;
import io.trimfan.core.column.RandomValues;
import io.trimfan.core.column.TiledBatch;
import io.trimfan.core.column.WordLayout;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.feature.ValueType;
import io.trimfan.model.LinearModel;
import io.trimfan.model.Network;
import io.trimfan.model.OutputLink;
import io.trimfan.model.TreeEnsemble;
import io.trimfan.model.network.vector.WarmUpProgram;
import io.trimfan.model.tree.InputEncoding;
import io.trimfan.model.tree.Precision;
import io.trimfan.model.tree.TreeInput;
import io.trimfan.model.tree.TreeNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Small models and batches that run every loop of every kernel zero, one and several times. C2 omits a path that it has
 * not seen, so a warm-up on a real model would leave the kernels to deoptimize on the next model or batch size.
 */
final class KernelWarmUpData {
    static final int MAX_ROW_COUNT = Species.MAX_BIT_SIZE + 1;

    private final boolean usesWords;
    private final Signature signature;

    /** With {@code usesWords}, the batches are word batches, and have only the features that those support. */
    KernelWarmUpData(boolean usesWords) {
        this.usesWords = usesWords;
        signature = Signature.of(createFeatures().stream()
                .filter(feature -> !usesWords || WordLayout.supportsFeature(feature))
                .toList());
    }

    LinearModel createLinearModel() {
        List<LinearModel.Term> terms = signature.getFeatures().stream()
                .map(feature -> ImmutableDoubleArray.copyOf(Collections.nCopies(feature.getElementCount(), 0.5)))
                .map(weights -> new LinearModel.Term(weights, 1))
                .toList();
        return new LinearModel(signature, 0, terms, OutputLink.IDENTITY);
    }

    Network createNetwork() {
        return new Network(WarmUpProgram.createProgram(signature), List.of("score"));
    }

    /** Returns a single leaf, a tree that tests every input, and small trees that call the per-tree kernels more often. */
    TreeEnsemble createEnsemble(Precision precision) {
        List<TreeInput> inputs = IntStream.range(0, signature.getFeatures().size())
                .filter(featureIndex ->
                        !signature.getFeatures().get(featureIndex).list())
                .mapToObj(featureIndex -> new TreeInput(featureIndex, 0, InputEncoding.Numeric.IDENTITY))
                .toList();
        List<TreeNode> trees = new ArrayList<>(List.of(createTree(0, 0), createTree(inputs.size() / 2, inputs.size())));
        for (int inputIndex = 0; inputIndex + 3 <= inputs.size(); inputIndex += 7) {
            trees.add(createTree(inputIndex, inputIndex + 3));
        }
        for (int inputIndex = 0; usesWords && inputIndex < inputs.size(); inputIndex++) {
            trees.add(new TreeNode.NumericSplit(
                    inputIndex, Double.POSITIVE_INFINITY, true, createTree(0, 0), createTree(0, 0)));
        }
        return new TreeEnsemble(signature, precision, inputs, 0, trees, OutputLink.IDENTITY);
    }

    /** Adds trees with one and two categorical splits of many ranges. */
    TreeEnsemble createCategoricalEnsemble() {
        TreeEnsemble numeric = createEnsemble(Precision.FLOAT32);
        List<TreeNode> trees = new ArrayList<>(numeric.trees());
        TreeNode tree = createTree(0, 0);
        for (int depth = 0; depth < 2; depth++) {
            tree = new TreeNode.CategoricalSplit(
                    numeric.inputs().size() - 1, ImmutableSet.of(1, 3, 5, 7), 0, false, tree, createTree(0, 0));
            trees.add(tree);
        }
        return new TreeEnsemble(signature, Precision.FLOAT32, numeric.inputs(), 0, trees, OutputLink.IDENTITY);
    }

    TiledBatch[] createBatches() {
        return Stream.of(
                        createZeroBatch(),
                        createBatch(1, 0),
                        createBatch(2, 1),
                        createBatch(8, 0.5),
                        createBatch(70, 0.05))
                .map(batch -> usesWords ? new WidenedBatch(batch) : batch)
                .toArray(TiledBatch[]::new);
    }

    /** Returns a large batch of nulls and zeros. Generating random values for it would take longer than the warm-up. */
    private ColumnBatch createZeroBatch() {
        long valueSize = 0;
        for (Feature feature : signature.getFeatures()) {
            long valueCount = feature.scope().isPerCandidate() ? MAX_ROW_COUNT : 1;
            valueSize += feature.nullable() ? 0 : valueCount * feature.getValueSize();
        }
        long size =
                Math.ceilDiv(PresenceCount.of(signature.getFeatures()).countBits(MAX_ROW_COUNT), Byte.SIZE) + valueSize;
        ColumnBatch batch = new ColumnBatch(signature, signature);
        batch.wrap(NativeMemory.allocateAligned(size), MAX_ROW_COUNT);
        return batch;
    }

    private ColumnBatch createBatch(int rowCount, double nullFraction) {
        return PayloadBuilder.buildBatch(
                signature, new RandomValues(rowCount, nullFraction).generateRows(signature, rowCount));
    }

    private static TreeNode createTree(int firstInput, int endInput) {
        int middle = (firstInput + endInput) / 2;
        return firstInput == endInput
                ? new TreeNode.Leaf(middle)
                : new TreeNode.NumericSplit(
                        middle,
                        (middle % 2) - 0.5,
                        middle % 3 == 0,
                        createTree(firstInput, middle),
                        createTree(middle + 1, endInput));
    }

    private static List<Feature> createFeatures() {
        List<Feature> features = new ArrayList<>();
        for (Scope scope : List.of(Scope.USER, Scope.CANDIDATE)) {
            for (boolean nullable : List.of(false, true)) {
                for (ValueType type : ValueType.NUMERIC_TYPES) {
                    features.add(
                            new Feature("f" + features.size(), scope, type, 0, false, nullable, Feature.DEFAULT_GROUP));
                }
            }
            // A vector is a run of several columns in one kernel call.
            for (ValueType type : ValueType.NUMERIC_TYPES) {
                features.add(Feature.of("f" + features.size(), scope, type).withDimension(3));
            }
            features.add(Feature.of("f" + features.size(), scope, ValueType.FLOAT32)
                    .withDimension(3)
                    .asNullable());
            features.add(Feature.of("f" + features.size(), scope, ValueType.INT64)
                    .asList()
                    .asNullable());
        }
        return features;
    }
}
