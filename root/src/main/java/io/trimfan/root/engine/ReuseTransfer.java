package io.trimfan.root.engine;

import static java.util.Objects.requireNonNull;

import io.trimfan.core.catalog.Signature;
import io.trimfan.reuse.root.CacheMirror;
import io.trimfan.reuse.root.ReusePayload;
import io.trimfan.reuse.root.RowDelta;
import io.trimfan.reuse.root.SentRows;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Sends {@code inlineRows}, and only the hashes of the other candidate rows.
 *
 * @param unknownRows the rows that {@code mirror} did not know the leaf to hold, except those of {@code delta}
 * @param repair whether the leaf has answered an earlier frame of this attempt with missing rows
 */
record ReuseTransfer(
        Signature signature,
        CacheMirror mirror,
        BitSet unknownRows,
        BitSet inlineRows,
        @Nullable RowDelta delta,
        boolean repair)
        implements Transfer {
    @Override
    public BitSet findCandidatesToLoad(PayloadFactory payloads) {
        ReusePayload rows = requireNonNull(payloads.findReusePayload(signature));
        BitSet candidates = rows.findCandidatesWithoutValues(inlineRows);
        if (delta != null) {
            candidates.or(rows.findCandidatesWithoutValues(delta.rows()));
        }
        return candidates;
    }

    @Override
    public Body buildBody(PayloadFactory payloads) {
        ReusePayload rows = requireNonNull(payloads.findReusePayload(signature));
        SentRows sentRows = repair
                ? mirror.recordRepair(rows.getKeys(), inlineRows)
                : mirror.recordFrame(rows.getKeys(), unknownRows, inlineRows);
        sentRows = delta == null ? sentRows : sentRows.withDelta(delta);
        return new Body(
                payloads.buildRows(rows, sentRows),
                signature,
                payloads.describeRows(signature, rows, inlineRows),
                sentRows);
    }
}
