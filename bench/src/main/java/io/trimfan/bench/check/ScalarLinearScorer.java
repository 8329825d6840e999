package io.trimfan.bench.check;

import io.trimfan.bench.generator.LinearSpec;
import io.trimfan.core.feature.Feature;
import java.util.ArrayList;
import java.util.List;

/** Adds a linear model's products one by one, in canonical feature order. */
final class ScalarLinearScorer implements ScalarScorer {
    private record Term(GeneratedRowBlock.Slot slot, LinearSpec.Term spec) {}

    private final float bias;
    private final List<Term> requestTerms = new ArrayList<>();
    private final List<Term> candidateTerms = new ArrayList<>();

    ScalarLinearScorer(LinearSpec spec, GeneratedRowBlock.Layout layout) {
        bias = spec.bias();
        for (LinearSpec.Term term : spec.terms()) {
            Feature definition = term.feature().getDefinition();
            List<Term> terms = definition.scope().isPerCandidate() ? candidateTerms : requestTerms;
            terms.add(new Term(layout.getSlot(definition), term));
        }
    }

    @Override
    public float computePrefix(GeneratedRowBlock block) {
        float[] sum = {bias};
        addTerms(requestTerms, block, sum);
        return sum[0];
    }

    @Override
    public void addTerms(GeneratedRowBlock block, float[] sums) {
        addTerms(candidateTerms, block, sums);
    }

    private static void addTerms(List<Term> terms, GeneratedRowBlock block, float[] sums) {
        float[] scratch = new float[sums.length];
        for (Term term : terms) {
            if (term.spec().feature().getDefinition().list()) {
                addBucketWeights(term, block, sums);
            } else {
                addProducts(term, block, sums, scratch);
            }
        }
    }

    private static void addProducts(Term term, GeneratedRowBlock block, float[] sums, float[] scratch) {
        int[] nonNullRows = block.getNonNullRows(term.slot());
        float[] weights = term.spec().weights();
        for (int element = 0; element < weights.length; element++) {
            float[] values = block.getColumn(term.slot().firstColumn() + element);
            float weight = weights[element];
            if (nonNullRows.length == sums.length) {
                for (int row = 0; row < sums.length; row++) {
                    sums[row] += weight * values[row];
                }
                continue;
            }
            for (int index = 0; index < nonNullRows.length; index++) {
                scratch[index] = sums[nonNullRows[index]] + weight * values[index];
            }
            float nullProduct = weight * term.spec().nullValue();
            for (int row = 0; row < sums.length; row++) {
                sums[row] += nullProduct;
            }
            for (int index = 0; index < nonNullRows.length; index++) {
                sums[nonNullRows[index]] = scratch[index];
            }
        }
    }

    private static void addBucketWeights(Term term, GeneratedRowBlock block, float[] sums) {
        float[] weights = term.spec().weights();
        for (int row = 0; row < sums.length; row++) {
            long[] list = block.getList(term.slot(), row);
            if (list == null) {
                sums[row] += term.spec().nullValue();
            } else {
                for (long id : list) {
                    sums[row] += weights[Math.floorMod(id, weights.length)];
                }
            }
        }
    }
}
