package io.trimfan.core.snapshot;

/** Why a partition returned no score for a candidate. An absent user or context feature affects every candidate. */
public enum UnscoredReason {
    /** The store answered that it has no such user or candidate. */
    ENTITY_NOT_FOUND,
    /** The store remembers the candidate's deletion. No partition scores it, whatever its model reads. */
    ENTITY_DELETED,
    /** The entity exists, but no pipeline has written the feature's group for it. */
    GROUP_NOT_WRITTEN,
    /** The store failed, or did not answer in time. */
    FETCH_FAILED,
    /** The caller omitted a context or pair feature. */
    FEATURE_NOT_SUPPLIED,
    /** The model's arithmetic gave NaN or an infinity. */
    NON_FINITE_SCORE
}
