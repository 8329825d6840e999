package io.trimfan.bench.generator;

import com.google.common.collect.Lists;
import io.trimfan.bench.workload.ModelShape;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.ValueType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * An ensemble of complete binary trees with XGBoost's arithmetic.
 *
 * @param outputCount 1 for the identity link. Otherwise tree i belongs to class {@code i % outputCount}, and the link is the softmax.
 */
public record TreeSpec(float baseScore, List<Tree> trees, int outputCount) implements ModelSpec {
    /** Goes left if the element is below {@code threshold}, or if it is null and {@code defaultLeft} is set. */
    public record Split(GeneratedFeature feature, int elementIndex, float threshold, boolean defaultLeft) {}

    /** Nodes in breadth-first order, {@code splits} before {@code leaves}: node i has the children 2i+1 and 2i+2. */
    public record Tree(List<Split> splits, List<Float> leaves) {}

    /** Gives every feature a split. With fewer splits than features, the model reads a random subset of them. */
    static TreeSpec generateModel(ModelShape shape, List<GeneratedFeature> features, RandomGenerator random) {
        int splitsPerTree = (1 << shape.treeDepth()) - 1;
        int outputCount = Math.max(1, shape.classCount());
        int splitCount = Math.multiplyExact(Math.multiplyExact(shape.treeCount(), outputCount), splitsPerTree);
        List<GeneratedFeature> splitFeatures = new ArrayList<>(features);
        while (splitFeatures.size() < splitCount) {
            splitFeatures.add(features.get(random.nextInt(features.size())));
        }
        Collections.shuffle(splitFeatures, random);
        List<Tree> trees = new ArrayList<>();
        for (List<GeneratedFeature> treeFeatures :
                Lists.partition(splitFeatures.subList(0, splitCount), splitsPerTree)) {
            trees.add(new Tree(
                    treeFeatures.stream()
                            .map(feature -> generateSplit(feature, random))
                            .toList(),
                    Stream.generate(() -> random.nextFloat(-1, 1))
                            .limit(splitsPerTree + 1L)
                            .toList()));
        }
        return new TreeSpec(random.nextFloat(), trees, outputCount);
    }

    private static Split generateSplit(GeneratedFeature feature, RandomGenerator random) {
        Feature definition = feature.getDefinition();
        float threshold = definition.type() == ValueType.BOOL ? 0.5f : feature.getFloat(random.nextLong(), 0);
        return new Split(feature, random.nextInt(definition.getElementCount()), threshold, random.nextBoolean());
    }

    @Override
    public List<GeneratedFeature> getFeatures() {
        return GeneratedFeature.sortCanonically(
                getSplits().stream().map(Split::feature).distinct().toList());
    }

    /** Returns the ensemble that computes the raw score of {@code output}. */
    public TreeSpec selectOutput(int output) {
        return new TreeSpec(
                baseScore,
                Lists.partition(trees, outputCount).stream()
                        .map(round -> round.get(output))
                        .toList(),
                1);
    }

    /** Returns the splits of all trees, tree by tree. */
    public List<Split> getSplits() {
        return trees.stream().flatMap(tree -> tree.splits().stream()).toList();
    }

    @Override
    public byte[] toArtifact() {
        return XgboostJson.encodeModel(this);
    }
}
