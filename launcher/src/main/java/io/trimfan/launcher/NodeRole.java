package io.trimfan.launcher;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** The kind of a cluster's process. */
public enum NodeRole {
    REGISTRY,
    FEATURE_STORE,
    PUBLISHER,
    LEAF,
    ROOT;

    /** Returns the subcommand that runs a node of this role. */
    String getCommandName() {
        return this == FEATURE_STORE ? "store" : toString();
    }

    @JsonValue
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
