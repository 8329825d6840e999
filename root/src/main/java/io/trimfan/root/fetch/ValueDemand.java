package io.trimfan.root.fetch;

/** Tells a {@link RowCache} whether a request needs the values of a row of which it has only the current revision. */
@FunctionalInterface
public interface ValueDemand {
    ValueDemand ALWAYS = (_, _) -> true;

    /** For a request that reports its inputs, which include the groups that no model reads. */
    ValueDemand EVERY_GROUP = new ValueDemand() {
        @Override
        public boolean needsValues(long entityId, long valueRevision) {
            return true;
        }

        @Override
        public boolean needsEveryGroup() {
            return true;
        }
    };

    /** True makes the row a miss, and false yields a row without values. Called on the thread of the lookup. */
    boolean needsValues(long entityId, long valueRevision);

    /** Whether a row with any stale group is fetched again. If that fails, the request still uses the cached row. */
    default boolean needsEveryGroup() {
        return false;
    }
}
