package io.trimfan.bench.check;

import io.trimfan.bench.generator.LinearSpec;
import io.trimfan.core.catalog.Feature;
import java.util.ArrayList;
import java.util.List;

/** Adds a linear model's products one by one in float32, in canonical feature order. */
final class ScalarLinearScorer implements ScalarScorer {
    private sealed interface Term {
        float addTo(float sum, ReferenceRow row);
    }

    private record ElementTerm(int elementIndex, float weight, float nullValue) implements Term {
        @Override
        public float addTo(float sum, ReferenceRow row) {
            float value = row.getElement(elementIndex);
            return sum + weight * (Float.isNaN(value) ? nullValue : value);
        }
    }

    private record ListTerm(ReferenceRow.Slot slot, LinearSpec.Term spec) implements Term {
        @Override
        public float addTo(float sum, ReferenceRow row) {
            long[] ids = row.getList(slot);
            if (ids == null) {
                return sum + spec.nullValue();
            }
            for (long id : ids) {
                sum += spec.weights()[Math.floorMod(id, spec.weights().length)];
            }
            return sum;
        }
    }

    private final float bias;
    private final Term[] requestTerms;
    private final Term[] candidateTerms;

    ScalarLinearScorer(LinearSpec spec, ReferenceRow.Layout layout) {
        List<Term> perRequest = new ArrayList<>();
        List<Term> perCandidate = new ArrayList<>();
        for (LinearSpec.Term term : spec.terms()) {
            Feature definition = term.feature().getDefinition();
            ReferenceRow.Slot slot = layout.getSlot(definition);
            List<Term> terms = definition.scope().isPerCandidate() ? perCandidate : perRequest;
            if (definition.list()) {
                terms.add(new ListTerm(slot, term));
            } else {
                for (int index = 0; index < term.weights().length; index++) {
                    terms.add(new ElementTerm(slot.firstElement() + index, term.weights()[index], term.nullValue()));
                }
            }
        }
        bias = spec.bias();
        requestTerms = perRequest.toArray(Term[]::new);
        candidateTerms = perCandidate.toArray(Term[]::new);
    }

    @Override
    public float computePrefix(ReferenceRow row) {
        return addTerms(bias, requestTerms, row);
    }

    @Override
    public float scoreRow(ReferenceRow row, float prefix) {
        return addTerms(prefix, candidateTerms, row);
    }

    private static float addTerms(float sum, Term[] terms, ReferenceRow row) {
        for (Term term : terms) {
            sum = term.addTo(sum, row);
        }
        return sum;
    }
}
