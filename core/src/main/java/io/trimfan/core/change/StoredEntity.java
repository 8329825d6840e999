package io.trimfan.core.change;

import io.trimfan.core.Bytes;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * All that a store keeps of one entity. Nobody modifies the arrays.
 *
 * @param row the row in {@link io.trimfan.core.row.RowFormat}, or empty if the entity has none
 * @param metadata what orders later changes, or empty. Readers of rows never see it, and copies keep it unchanged.
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared, and a copy would double the cost of a bulk load.
public record StoredEntity(byte[] row, byte[] metadata) {
    public static final StoredEntity ABSENT = new StoredEntity(new byte[0], new byte[0]);

    /** The expiry time of what does not expire. */
    public static final long NEVER = Long.MAX_VALUE;

    /** The limit on {@link #getByteCount} for a change that enlarges the entity. Its row must fit a frame. */
    public static final int MAX_BYTES = 126 << 20;

    /**
     * The limit on {@link #getByteCount} in a scan or an import of the replicated store. Rule version 1 reserved no space
     * for holding an entity's updates, so a later expiry or deletion can enlarge it by a third.
     */
    public static final int MAX_TRANSFER_BYTES = 240 << 20;

    /** The first byte of an encoding with metadata. A row starts with its format version, which is lower. */
    private static final byte METADATA_MARKER = (byte) 0x80;

    private static final int HEADER_BYTES = 1 + Integer.BYTES;

    /** The inverse of {@link #encode}. Takes ownership of {@code bytes}, which is null if nothing is stored. */
    public static StoredEntity decode(byte @Nullable [] bytes) {
        if (bytes == null) {
            return ABSENT;
        }
        if (bytes.length < HEADER_BYTES || bytes[0] != METADATA_MARKER) {
            return ofRow(bytes);
        }
        int metadataSize = Bytes.getInt(bytes, 1);
        if (metadataSize < 0 || metadataSize > bytes.length - HEADER_BYTES) {
            throw new TrimfanException(
                    Code.DATA_LOSS, "stored entity of %d bytes ends inside its metadata", bytes.length);
        }
        int rowOffset = HEADER_BYTES + metadataSize;
        return new StoredEntity(
                Arrays.copyOfRange(bytes, rowOffset, bytes.length), Arrays.copyOfRange(bytes, HEADER_BYTES, rowOffset));
    }

    /** Returns the row itself if there is no metadata; otherwise a marker, the int32 size of the metadata, it, and the row. */
    public byte[] encode() {
        return metadata.length == 0
                ? row
                : ByteBuffer.allocate(HEADER_BYTES + metadata.length + row.length)
                        .order(ByteOrder.LITTLE_ENDIAN)
                        .put(METADATA_MARKER)
                        .putInt(metadata.length)
                        .put(metadata)
                        .put(row)
                        .array();
    }

    public static StoredEntity ofRow(byte[] row) {
        return new StoredEntity(row, ABSENT.metadata);
    }

    /** For a store that keeps the two parts apart. A null part is missing. */
    public static StoredEntity ofParts(byte @Nullable [] row, byte @Nullable [] metadata) {
        return new StoredEntity(row == null ? ABSENT.row : row, metadata == null ? ABSENT.metadata : metadata);
    }

    /** Returns the first time at which {@link EntityChange#ofExpiry} changes this entity, or {@link #NEVER}. */
    public long getExpiryMillis() {
        if (metadata.length == 0) {
            return NEVER;
        }
        return hasRow()
                ? EntityMetadata.readExpiryMillis(metadata)
                : EntityMetadata.decode(metadata).getTombstoneExpiryMillis();
    }

    /** Omits what an expiry stores only from rule version 3 on, so that copies that different versions have swept are equal. */
    public StoredEntity withoutExpiredWriteRecords() {
        EntityMetadata decoded = EntityMetadata.decode(metadata);
        ExpiredWrites.removeRecords(decoded);
        return new StoredEntity(row, decoded.encode());
    }

    /** Whether a change feed must report the change from {@code previous}. Without a row, reads see a deletion in the metadata. */
    public boolean mayReadDifferently(StoredEntity previous) {
        return !Arrays.equals(row, previous.row)
                || (!hasRow() && !isAbsent() && !Arrays.equals(metadata, previous.metadata));
    }

    public boolean hasSameBytes(StoredEntity other) {
        return Arrays.equals(row, other.row) && Arrays.equals(metadata, other.metadata);
    }

    public long getByteCount() {
        return (long) row.length + metadata.length;
    }

    public boolean hasRow() {
        return row.length > 0;
    }

    /** Whether there is nothing to store. */
    public boolean isAbsent() {
        return row.length == 0 && metadata.length == 0;
    }
}
