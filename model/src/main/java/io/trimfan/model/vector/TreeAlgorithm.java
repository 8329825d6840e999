package io.trimfan.model.vector;

/** The ways to score a tree ensemble. They return equal scores; journal/tree-scoring.md compares their speed. */
public enum TreeAlgorithm {
    /** Compares whole columns with vectors. Its cost grows with the number of splits, so it suits small trees. */
    BITSET,

    /** Follows each row's path. Its cost grows with the depth, so it suits large trees and small batches. */
    TRAVERSAL
}
