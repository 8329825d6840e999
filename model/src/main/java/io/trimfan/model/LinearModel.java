package io.trimfan.model;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Floats;
import com.google.common.primitives.ImmutableDoubleArray;
import io.trimfan.core.catalog.Signature;
import java.util.List;

/**
 * A weighted sum in float32. The accumulator starts at {@code bias} and adds the terms in signature order, and each
 * term's elements in order, without fused multiply-add.
 *
 * @param terms one per feature of {@code signature}, at the same index
 */
public record LinearModel(Signature signature, float bias, List<Term> terms, OutputLink link) implements Model {
    /**
     * A scalar or vector adds {@code weight * (float) value} per element, and every element of a null value is
     * {@code nullValue}. A list adds {@link #getBucketWeight} per ID, and a null list adds {@code nullValue}.
     *
     * @param weights float32 values: one per element, or one per bucket of a list
     */
    public record Term(ImmutableDoubleArray weights, float nullValue) {
        public float getWeight(int index) {
            return (float) weights.get(index);
        }

        public float getBucketWeight(long id) {
            return getWeight(Math.floorMod(id, weights.length()));
        }

        public float[] copyWeights() {
            return Floats.toArray(weights.asList());
        }
    }

    public LinearModel {
        terms = List.copyOf(terms);
        checkArgument(terms.size() == signature.getFeatures().size(), "expected one term per feature");
    }

    @Override
    public Signature getSignature() {
        return signature;
    }

    @Override
    public String getLinkName() {
        return link.function().toString();
    }

    @Override
    public LinearModel withoutLink() {
        return new LinearModel(signature, bias, terms, OutputLink.IDENTITY);
    }
}
