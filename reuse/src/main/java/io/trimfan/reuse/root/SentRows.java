package io.trimfan.reuse.root;

import io.trimfan.reuse.CacheReport;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * What a mirror needs to learn from the answer to one frame. It does not keep the request in memory, so that an answer after
 * the deadline still teaches it.
 *
 * @param position the journal position that the frame asks for
 * @param repair whether the frame follows an answer that named missing rows
 * @param delta its rows are not among {@code unknownRows}, so the mirror learns of them from the journal
 */
@SuppressWarnings("ArrayRecordComponent") // A list would box every hash; instances are never compared.
public record SentRows(
        CacheMirror mirror,
        long[] hashes,
        BitSet uncacheableRows,
        BitSet unknownRows,
        BitSet inlineRows,
        long position,
        boolean repair,
        @Nullable RowDelta delta) {
    public SentRows withDelta(RowDelta newDelta) {
        return new SentRows(mirror, hashes, uncacheableRows, unknownRows, inlineRows, position, repair, newDelta);
    }

    /** {@code missingRows} is empty if the leaf has scored the frame. */
    public void applyAnswer(CacheReport report, BitSet missingRows) {
        mirror.applyAnswer(this, report, missingRows);
        if (delta != null) {
            long[] baseHashes =
                    delta.baseKeys() == null ? hashes : delta.baseKeys().getHashes();
            delta.base().applyBaseAnswer(delta.basePosition(), report.baseReport(), baseHashes, missingRows);
        }
    }
}
