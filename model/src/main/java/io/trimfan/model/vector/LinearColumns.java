package io.trimfan.model.vector;

import io.trimfan.core.column.ColumnTile;
import io.trimfan.core.feature.ValueType;
import io.trimfan.model.LinearModel;
import java.util.Arrays;
import java.util.Collections;
import org.jspecify.annotations.Nullable;

/**
 * A linear model compiled for {@link LinearScorer}. A column is an ID list, or one element of another candidate or pair
 * feature. Columns are in the order of summation. Immutable.
 */
final class LinearColumns {
    /** The terms of user and context features. */
    private final LinearTerm[] requestTerms;

    // By column.
    final LinearTerm[] terms;
    final int[] featureIndexes;
    final int[] elementIndexes;
    /** Null for an ID list. */
    final @Nullable ValueType[] types;

    final float[] weights;
    final float[] nullValues;

    LinearColumns(LinearModel model) {
        LinearTerm[] allTerms = LinearTerm.compileTerms(model);
        requestTerms =
                Arrays.stream(allTerms).filter(term -> !term.perCandidate).toArray(LinearTerm[]::new);
        terms = Arrays.stream(allTerms)
                .filter(term -> term.perCandidate)
                .flatMap(term ->
                        Collections.nCopies(term.bucketWeights == null ? term.weights.length : 1, term).stream())
                .toArray(LinearTerm[]::new);
        featureIndexes = new int[terms.length];
        elementIndexes = new int[terms.length];
        types = new ValueType[terms.length];
        weights = new float[terms.length];
        nullValues = new float[terms.length];
        for (int column = 0; column < terms.length; column++) {
            LinearTerm term = terms[column];
            featureIndexes[column] = term.featureIndex;
            boolean isFirstElement = column == 0 || featureIndexes[column - 1] != term.featureIndex;
            elementIndexes[column] = isFirstElement ? 0 : elementIndexes[column - 1] + 1;
            types[column] = term.bucketWeights == null ? term.type : null;
            weights[column] = term.weights[elementIndexes[column]];
            nullValues[column] = term.nullValue;
        }
    }

    float sumRequestTerms(ColumnTile tile, float bias) {
        float sum = bias;
        for (LinearTerm term : requestTerms) {
            sum = addRequestTerm(tile, term, sum);
        }
        return sum;
    }

    private static float addRequestTerm(ColumnTile tile, LinearTerm term, float initialSum) {
        boolean isNull = tile.getValueCount(term.featureIndex) == 0;
        if (term.bucketWeights != null) {
            return isNull
                    ? initialSum + term.nullValue
                    : term.bucketWeights.addList(
                            tile.getListAddress(term.featureIndex, 0),
                            tile.getListLength(term.featureIndex, 0),
                            initialSum);
        }
        float sum = initialSum;
        long address = tile.getElementAddress(term.featureIndex, 0);
        for (float weight : term.weights) {
            sum += weight * (isNull ? term.nullValue : Elements.readFloat(address, term.type));
            address += term.type.getByteWidth();
        }
        return sum;
    }
}
