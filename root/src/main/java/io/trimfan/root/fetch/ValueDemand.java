package io.trimfan.root.fetch;

import java.util.BitSet;

/** Tells a {@link RowCache} whether a request needs the values of a row of which it has only the current revision. */
@FunctionalInterface
public interface ValueDemand {
    ValueDemand ALWAYS = (entityIds, _) -> {
        BitSet rows = new BitSet(entityIds.length);
        rows.set(0, entityIds.length);
        return rows;
    };

    /** For a request that reports its inputs, which include the groups that no model reads. */
    ValueDemand EVERY_GROUP = new ValueDemand() {
        @Override
        public BitSet findNeededRows(long[] entityIds, long[] valueRevisions) {
            return ALWAYS.findNeededRows(entityIds, valueRevisions);
        }

        @Override
        public boolean needsEveryGroup() {
            return true;
        }
    };

    /** Returns the indexes of the rows that become misses. The others stay without values. Called on the thread of the lookup. */
    BitSet findNeededRows(long[] entityIds, long[] valueRevisions);

    /** Whether a row with any stale group is fetched again. If that fails, the request still uses the cached row. */
    default boolean needsEveryGroup() {
        return false;
    }
}
