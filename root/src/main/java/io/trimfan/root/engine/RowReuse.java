package io.trimfan.root.engine;

/**
 * Whether a root sends a leaf only the candidate rows that the leaf has not cached. Whatever the setting, frames are plain while
 * reuse saves no bytes. See journal/row-reuse.md.
 */
public enum RowReuse {
    ON,

    /** Saves the leaves' cache memory. It suits traffic in which candidates do not recur. */
    OFF,

    /** The same as {@link #ON}. */
    AUTO;

    public boolean isEnabled() {
        return this != OFF;
    }
}
