package io.trimfan.root.replica;

import io.trimfan.core.catalog.Signature;
import io.trimfan.root.scoring.MissingPartition;
import io.trimfan.transport.Message.ScoreReply;
import java.util.BitSet;

/** Receives the outcome of one frame. Unless it is abandoned, exactly one method is called, on the lane's thread. */
public interface AttemptListener {
    /** Returns when the attempt that the frame belongs to began. */
    long getStartNanos();

    /** Receives a reply that matches the request's ID, signature and row count. */
    void onReply(ScoreReply reply, Signature modelSignature);

    void onMissingRows(BitSet indexes);

    void onSignatureMismatch(Signature requiredSignature);

    /** The connection closed, or the leaf cannot score the request. */
    void onFailure(MissingPartition.Reason reason);
}
