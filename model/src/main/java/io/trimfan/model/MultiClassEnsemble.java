package io.trimfan.model;

import static com.google.common.base.Preconditions.checkArgument;

import io.trimfan.core.catalog.Signature;
import java.util.List;
import java.util.stream.IntStream;

/**
 * One ensemble per class. All have the same signature, which has the features that any of them reads.
 *
 * @param usesSoftmax whether {@link #applySoftmax} converts the float32 scores of the ensembles
 */
public record MultiClassEnsemble(List<TreeEnsemble> classes, boolean usesSoftmax) implements Model {
    public MultiClassEnsemble {
        checkArgument(classes.size() > 1, "classes has size=%s, expected at least 2", classes.size());
        classes = List.copyOf(classes);
    }

    /**
     * Replaces the {@code classCount} scores at {@code first}, {@code first + stride}, ... by their softmax. It computes in
     * float64 with {@link StrictMath}, and rounds once.
     */
    public static void applySoftmax(float[] scores, int first, int stride, int classCount) {
        int end = first + classCount * stride;
        double max = Double.NEGATIVE_INFINITY;
        for (int index = first; index < end; index += stride) {
            max = Math.max(max, scores[index]);
        }
        double sum = 0;
        for (int index = first; index < end; index += stride) {
            sum += StrictMath.exp(scores[index] - max);
        }
        for (int index = first; index < end; index += stride) {
            scores[index] = (float) (StrictMath.exp(scores[index] - max) / sum);
        }
    }

    @Override
    public Signature getSignature() {
        return classes.getFirst().getSignature();
    }

    @Override
    public List<String> getOutputNames() {
        return IntStream.range(0, classes.size())
                .mapToObj(index -> "class." + index)
                .toList();
    }

    @Override
    public String getLinkName() {
        return usesSoftmax ? "softmax" : classes.getFirst().getLinkName();
    }

    @Override
    public MultiClassEnsemble withoutLink() {
        return new MultiClassEnsemble(
                classes.stream().map(TreeEnsemble::withoutLink).toList(), false);
    }
}
