package io.trimfan.root.engine;

import io.trimfan.root.replica.LeafConnection;

/**
 * Whether a root sends a leaf only the candidate rows that the leaf has not cached. That costs one more round trip and
 * more CPU in the leaves. Whatever the setting, frames are plain while reuse saves no bytes. See journal/row-reuse.md.
 */
public enum RowReuse {
    ON,
    OFF,
    /** On for leaves on other machines, where the root's link is the limit, and off over loopback, where CPU is. */
    AUTO;

    boolean isEnabled(LeafConnection connection) {
        return this == ON || (this == AUTO && !connection.isLocal());
    }
}
