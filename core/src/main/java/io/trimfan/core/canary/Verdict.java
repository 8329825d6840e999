package io.trimfan.core.canary;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** The outcome of one check or of all, best first. */
public enum Verdict {
    PASS,
    INCONCLUSIVE,
    FAIL;

    @JsonValue
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
