package io.trimfan.root.engine;

/**
 * Whether a root sends a leaf only the candidate rows that the leaf has not cached. That costs one more round trip and
 * more CPU in the leaves. Whatever the setting, frames are plain while reuse saves no bytes. See journal/row-reuse.md.
 */
public enum RowReuse {
    ON,
    OFF,
    /** On for leaves on other machines, where the root's link is the limit, and off over loopback, where CPU is. */
    AUTO;

    /** {@code local} is whether root and leaf are on one machine. */
    public boolean isEnabled(boolean local) {
        return this == ON || (this == AUTO && !local);
    }
}
