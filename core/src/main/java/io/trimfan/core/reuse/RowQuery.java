package io.trimfan.core.reuse;

import static io.trimfan.core.TrimfanException.invalidArgument;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import io.trimfan.core.Bytes;
import io.trimfan.core.column.ColumnBatch;
import io.trimfan.core.snapshot.FeatureSnapshot;
import io.trimfan.core.snapshot.FetchedRows;
import java.lang.foreign.MemorySegment;

/**
 * Asks a leaf which candidates' rows it lacks: a 40-bit hash of entity ID and revision per candidate, the same for every
 * signature. The answer is only a hint. The reuse payload has the full keys, so a hash collision costs a resend and never
 * a wrong row.
 */
public final class RowQuery {
    public static final int HASH_SIZE = 5;
    static final long ENTITY_MULTIPLIER = 0x9E37_79B9_7F4A_7C15L;

    /** In memory, a hash is the high bits of a long. */
    static final int HASH_SHIFT = Long.SIZE - HASH_SIZE * Byte.SIZE;

    private RowQuery() {}

    public static int getSize(FeatureSnapshot snapshot) {
        return snapshot.getCandidateCount() * HASH_SIZE;
    }

    /** Writes {@link #getSize} bytes at offset 0 of {@code target}. */
    public static void write(FeatureSnapshot snapshot, MemorySegment target) {
        FetchedRows candidates = snapshot.candidates();
        byte[] bytes = new byte[getSize(snapshot) + Long.BYTES];
        for (int index = 0; index < candidates.getCount(); index++) {
            long hash = hashKey(candidates.ids()[index], candidates.getRevision(index));
            Bytes.setLong(bytes, index * HASH_SIZE, hash >>> HASH_SHIFT);
        }
        MemorySegment.copy(bytes, 0, target, JAVA_BYTE, 0, getSize(snapshot));
    }

    static long[] readHashes(MemorySegment query) {
        if (query.byteSize() % HASH_SIZE != 0 || query.byteSize() / HASH_SIZE > ColumnBatch.MAX_ROW_COUNT) {
            throw invalidArgument(
                    "row query has %d bytes, expected %d for each of at most %d candidates",
                    query.byteSize(), HASH_SIZE, ColumnBatch.MAX_ROW_COUNT);
        }
        int size = (int) query.byteSize();
        byte[] bytes = new byte[size + Long.BYTES];
        MemorySegment.copy(query, JAVA_BYTE, 0, bytes, 0, size);
        long[] hashes = new long[size / HASH_SIZE];
        for (int index = 0; index < hashes.length; index++) {
            hashes[index] = Bytes.getLong(bytes, index * HASH_SIZE) << HASH_SHIFT;
        }
        return hashes;
    }

    /** Part of the protocol: roots and leaves must compute the same value. */
    static long hashKey(long entityId, long revision) {
        long hash = (entityId * ENTITY_MULTIPLIER + revision) * 0xBF58_476D_1CE4_E5B9L;
        return ((hash ^ (hash >>> 31)) * 0x94D0_49BB_1331_11EBL) & (-1L << HASH_SHIFT);
    }
}
