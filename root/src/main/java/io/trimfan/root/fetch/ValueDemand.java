package io.trimfan.root.fetch;

/** Tells a {@link RowCache} whether a request needs the values of a row of which it has only the current revision. */
@FunctionalInterface
public interface ValueDemand {
    ValueDemand ALWAYS = (_, _) -> true;

    /** True makes the row a miss, and false yields a row without values. Called on the thread of the lookup. */
    boolean needsValues(long entityId, long revision);
}
