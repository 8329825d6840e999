package io.trimfan.core.change;

import com.google.common.collect.ImmutableList;

/** Where the TTLs of a write come from. The ordinals are stored and sent. */
public enum TtlSource {
    /** The write is from a release that does not say. */
    UNKNOWN,
    REQUEST,
    /** The groups' defaults, which may have changed by the time that the request is delivered again. */
    CATALOG;

    static final ImmutableList<TtlSource> VALUES = ImmutableList.copyOf(values());
}
