package io.trimfan.root.engine;

/**
 * Whether a root sends a leaf only the candidate rows that the leaf has not cached. Whatever the setting, frames are plain while
 * reuse saves no bytes. See journal/row-reuse.md.
 */
public enum RowReuse {
    ON,

    /** Saves the leaves' cache memory. It suits traffic in which candidates do not recur. */
    OFF,

    /** On for leaves on other machines. On the root's own machine, plain frames cost less CPU time. */
    AUTO;

    /** {@code local} is whether root and leaf are on one machine. */
    public boolean isEnabled(boolean local) {
        return this == ON || (this == AUTO && !local);
    }
}
