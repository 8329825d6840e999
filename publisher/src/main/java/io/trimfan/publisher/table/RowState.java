package io.trimfan.publisher.table;

/** What an ordinal holds. The order is part of the stream between publishers. */
public enum RowState {
    /** Nothing. */
    EMPTY,
    /** Its entity's current row. */
    CURRENT,
    /** An entity that must be fetched, with its previous row, if it had one. Roots fetch it themselves meanwhile. */
    STALE,
    /** A row that roots may name for a little longer. */
    SUPERSEDED;

    private static final RowState[] STATES = values();

    public static final int COUNT = STATES.length;

    public static RowState fromCode(int code) {
        return STATES[code];
    }

    @SuppressWarnings("EnumOrdinal") // See the class comment.
    public int getCode() {
        return ordinal();
    }

    /** Whether a lookup of the entity finds the ordinal. */
    public boolean isMapped() {
        return this == CURRENT || this == STALE;
    }
}
