package io.trimfan.core.feature;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** What a feature describes. The declaration order is part of a signature's canonical order. */
public enum Scope {
    USER,
    CONTEXT,
    CANDIDATE,
    PAIR;

    /** Whether a request has one value per candidate, rather than one in all. */
    public boolean isPerCandidate() {
        return this == CANDIDATE || this == PAIR;
    }

    /** Whether values come from the feature store, rather than from the caller alone. */
    public boolean isStored() {
        return this == USER || this == CANDIDATE;
    }

    @JsonValue
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
