package io.trimfan.reuse.root;

import io.trimfan.core.catalog.Signature;
import io.trimfan.core.snapshot.FetchedRows;

/** Names the candidates' rows in a leaf's cache. Equal keys must imply equal values of the signature's features. */
@FunctionalInterface
public interface KeySource {
    /** The entity ID and the revision. These keys need no table, and a leaf's warm-up can make their hashes collide. */
    KeySource REVISIONS = (candidates, _) -> {
        long[] keys = new long[2 * candidates.getCount()];
        for (int index = 0; index < candidates.getCount(); index++) {
            keys[2 * index] = candidates.ids()[index];
            keys[2 * index + 1] = candidates.getRevision(index);
        }
        return keys;
    };

    /**
     * Returns two words per candidate, which callers must not modify. A second word of {@link
     * io.trimfan.reuse.ReuseFormat#UNCACHEABLE} makes the row inline and uncached.
     */
    long[] getKeys(FetchedRows candidates, Signature signature);
}
