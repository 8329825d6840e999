package io.trimfan.node;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** What the holder of a token may do. */
public enum Role {
    /** Request scores and read a root's status. */
    SCORE,
    /** Write features and delete entities. */
    WRITE,
    /** Connect to leaves, read the registry, and register in it. */
    NODE,
    /** Change the registry: catalog, models, topology and rollouts. */
    ADMIN;

    @JsonValue
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
