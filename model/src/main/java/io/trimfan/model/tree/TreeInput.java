package io.trimfan.model.tree;

/**
 * One number per row that tree nodes read: NaN (missing) if the feature is null, otherwise the encoded element.
 *
 * @param featureIndex the index in the model's signature of a scalar, vector or string, never of a list
 * @param elementIndex 0 for a scalar or string
 */
public record TreeInput(int featureIndex, int elementIndex, InputEncoding encoding) {}
