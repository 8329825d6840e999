package io.trimfan.resident;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.MemorySegment;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RowDigestTest {
    @Test
    void everyArrangementOfFewRowsHasItsOwnDigest() {
        // Two revisions of one entity, another entity with one of those revisions, and an inline row.
        long[][] keys = {{7, 1}, {7, 2}, {8, 1}, {0, 0}};
        Set<String> digests = new HashSet<>();
        int arrangementCount = 0;
        for (int rowCount = 0; rowCount <= 6; rowCount++) {
            for (int choice = 0; choice < 1 << (2 * rowCount); choice++, arrangementCount++) {
                long[] ids = new long[rowCount];
                long[] revisions = new long[rowCount];
                for (int row = 0; row < rowCount; row++) {
                    ids[row] = keys[(choice >> (2 * row)) & 3][0];
                    revisions[row] = keys[(choice >> (2 * row)) & 3][1];
                }
                digests.add(HexFormat.of().formatHex(computeDigest(ids, revisions)));
            }
        }
        assertThat(digests).hasSize(arrangementCount);
    }

    @Test
    void eachBitOfTheDigestIsCompared() {
        long[] ids = new long[ResidentFormat.MAX_ROW_COUNT];
        byte[] bytes = computeDigest(ids, ids);
        RowDigest digest = new RowDigest();
        digest.computeDigest(ids, ids, ids.length);
        assertThat(digest.matches(MemorySegment.ofArray(bytes), 0)).isTrue();
        for (int bit = 0; bit < Byte.SIZE * RowDigest.SIZE; bit++) {
            byte[] changed = bytes.clone();
            changed[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
            assertThat(digest.matches(MemorySegment.ofArray(changed), 0)).isFalse();
        }
    }

    private static byte[] computeDigest(long[] ids, long[] revisions) {
        RowDigest digest = new RowDigest();
        digest.computeDigest(ids, revisions, ids.length);
        byte[] bytes = new byte[RowDigest.SIZE];
        digest.writeTo(MemorySegment.ofArray(bytes), 0);
        return bytes;
    }
}
