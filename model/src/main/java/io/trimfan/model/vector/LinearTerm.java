package io.trimfan.model.vector;

import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.ValueType;
import io.trimfan.model.LinearModel;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A term of a linear model with the properties of its feature, so that scoring it reads one or two cache lines. */
final class LinearTerm {
    final int featureIndex;
    final ValueType type;
    final boolean perCandidate;
    final boolean nullable;
    final float nullValue;
    final float[] weights;

    /** Non-null if the feature is an ID list. */
    final @Nullable BucketWeights bucketWeights;

    private LinearTerm(int featureIndex, Feature feature, LinearModel.Term term) {
        this.featureIndex = featureIndex;
        type = feature.type();
        perCandidate = feature.scope().isPerCandidate();
        nullable = feature.nullable();
        nullValue = term.nullValue();
        weights = term.copyWeights();
        bucketWeights = feature.list() ? new BucketWeights(weights) : null;
    }

    static LinearTerm[] compileTerms(LinearModel model) {
        List<Feature> features = model.getSignature().getFeatures();
        return IntStream.range(0, features.size())
                .mapToObj(index ->
                        new LinearTerm(index, features.get(index), model.terms().get(index)))
                .toArray(LinearTerm[]::new);
    }
}
