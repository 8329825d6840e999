package io.trimfan.bench.check;

import io.trimfan.bench.generator.LinearSpec;
import io.trimfan.core.catalog.Feature;
import java.util.ArrayList;
import java.util.List;

/** Adds a linear model's products one by one, in canonical feature order. */
final class ScalarLinearScorer implements ScalarScorer {
    private record Term(RowBlock.Slot slot, LinearSpec.Term spec) {}

    private final float bias;
    private final List<Term> requestTerms = new ArrayList<>();
    private final List<Term> candidateTerms = new ArrayList<>();

    ScalarLinearScorer(LinearSpec spec, RowBlock.Layout layout) {
        bias = spec.bias();
        for (LinearSpec.Term term : spec.terms()) {
            Feature definition = term.feature().getDefinition();
            List<Term> terms = definition.scope().isPerCandidate() ? candidateTerms : requestTerms;
            terms.add(new Term(layout.getSlot(definition), term));
        }
    }

    @Override
    public float computePrefix(RowBlock block) {
        float[] sum = {bias};
        requestTerms.forEach(term -> addTerm(term, block, sum));
        return sum[0];
    }

    @Override
    public void addTerms(RowBlock block, float[] sums) {
        candidateTerms.forEach(term -> addTerm(term, block, sums));
    }

    private static void addTerm(Term term, RowBlock block, float[] sums) {
        if (term.spec().feature().getDefinition().list()) {
            addBucketWeights(term, block, sums);
        } else {
            addProducts(term, block, sums);
        }
    }

    private static void addProducts(Term term, RowBlock block, float[] sums) {
        long nullRows = block.getNullRows(term.slot());
        float nullValue = term.spec().nullValue();
        float[] weights = term.spec().weights();
        for (int element = 0; element < weights.length; element++) {
            float weight = weights[element];
            int offset = term.slot().getElementOffset(element);
            for (int row = 0; row < sums.length; row++) {
                sums[row] += weight * (((nullRows >>> row) & 1) != 0 ? nullValue : block.getValue(offset, row));
            }
        }
    }

    private static void addBucketWeights(Term term, RowBlock block, float[] sums) {
        float[] weights = term.spec().weights();
        for (int row = 0; row < sums.length; row++) {
            if (((block.getNullRows(term.slot()) >>> row) & 1) != 0) {
                sums[row] += term.spec().nullValue();
            } else {
                for (long id : block.getList(term.slot(), row)) {
                    sums[row] += weights[Math.floorMod(id, weights.length)];
                }
            }
        }
    }
}
