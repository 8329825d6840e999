package io.trimfan.reuse.root;

import io.trimfan.reuse.CacheReport;
import java.util.BitSet;

/**
 * What a mirror needs to learn from the answer to one frame. It does not keep the request in memory, so that an answer after
 * the deadline still teaches it.
 *
 * @param position the journal position that the frame asks for
 * @param repair whether the frame follows an answer that named missing rows
 */
@SuppressWarnings("ArrayRecordComponent") // A list would box every hash; instances are never compared.
public record SentRows(
        CacheMirror mirror,
        long[] hashes,
        BitSet uncacheableRows,
        BitSet unknownRows,
        BitSet inlineRows,
        long position,
        boolean repair) {
    /** {@code missingRows} is empty if the leaf has scored the frame. */
    public void applyAnswer(CacheReport report, BitSet missingRows) {
        mirror.applyAnswer(this, report, missingRows);
    }
}
