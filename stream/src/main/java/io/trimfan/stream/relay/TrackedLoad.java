package io.trimfan.stream.relay;

import org.jspecify.annotations.Nullable;

/** One table's load, whose source the tracker selects. */
public abstract class TrackedLoad {
    final String tableId;
    final int weight;

    @Nullable
    String source;

    /** The ticks for which it could have loaded from a publisher, but had neither progress nor an answer from the tracker. */
    int waitTickCount;

    double previousFraction;
    /** The connections to {@code source} that have failed since the last progress. */
    int failureCount;

    /** For the parameters, see {@link io.trimfan.stream.wire.LoadReport}. */
    protected TrackedLoad(String tableId, int weight) {
        this.tableId = tableId;
        this.weight = weight;
    }

    /** Whether the table is in its first pass, and can take it from a relay. */
    public abstract boolean isLoading();

    protected abstract double getLoadedFraction();
}
