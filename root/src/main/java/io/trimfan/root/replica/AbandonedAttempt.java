package io.trimfan.root.replica;

import io.trimfan.core.catalog.Signature;
import io.trimfan.root.scoring.MissingPartition;
import io.trimfan.transport.Message.ScoreReply;
import java.util.BitSet;

/** Replaces the listener of a frame whose request has been answered. Only the frame's latency still matters. */
record AbandonedAttempt(long startNanos) implements AttemptListener {
    @Override
    public long getStartNanos() {
        return startNanos;
    }

    @Override
    public void onReply(ScoreReply reply, Signature modelSignature) {}

    @Override
    public void onMissingRows(BitSet indexes) {}

    @Override
    public void onSignatureMismatch(Signature requiredSignature) {}

    @Override
    public void onFailure(MissingPartition.Reason reason) {}
}
