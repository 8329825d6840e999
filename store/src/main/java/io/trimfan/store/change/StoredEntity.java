package io.trimfan.store.change;

/**
 * All that a store keeps of one entity. Nobody modifies the arrays.
 *
 * @param row the row in {@link io.trimfan.core.row.RowFormat}, or empty if the entity has none
 * @param metadata what orders later changes, or empty. Readers of rows never see it, and copies keep it unchanged.
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared, and a copy would double the cost of a bulk load.
public record StoredEntity(byte[] row, byte[] metadata) {
    public static final StoredEntity ABSENT = new StoredEntity(new byte[0], new byte[0]);

    public static StoredEntity ofRow(byte[] row) {
        return new StoredEntity(row, ABSENT.metadata);
    }

    public boolean hasRow() {
        return row.length > 0;
    }

    /** Whether there is nothing to store. */
    public boolean isAbsent() {
        return row.length == 0 && metadata.length == 0;
    }
}
