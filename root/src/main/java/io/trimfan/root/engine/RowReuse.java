package io.trimfan.root.engine;

/**
 * Whether a node uses resident rows: candidate rows that a publisher has sent to the leaves, and that a frame only names. Without a
 * publisher, frames are plain whatever the setting. See journal/resident-rows.md.
 */
public enum RowReuse {
    ON,
    /** Saves the leaves' memory, and a root's index. */
    OFF,
    /**
     * On for a node that other machines can reach, where it cuts the main benchmark's bytes from 9.9 to 0.73 MB per request. Off on
     * loopback, which has no link to saturate, so that a local cluster needs no publishers and no tables. Use {@link #ON} there to
     * measure what a deployment runs. See journal/resident-rows-comparison.md.
     */
    AUTO;

    /** {@code loopback} is whether the node listens on a loopback address. */
    public boolean isEnabled(boolean loopback) {
        return this == ON || (this == AUTO && !loopback);
    }
}
