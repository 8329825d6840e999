package io.trimfan.core.snapshot;

import org.jspecify.annotations.Nullable;

/**
 * A candidate without a score.
 *
 * @param index the candidate's index in the request
 * @param feature the first absent feature in canonical order, or null if the cause is not an absent feature
 */
public record Unscored(
        int index, UnscoredReason reason, @Nullable String feature) {}
