package io.trimfan.root.replica;

import io.trimfan.core.catalog.Signature;
import io.trimfan.root.scoring.MissingPartition;
import io.trimfan.transport.Message.ScoreReply;
import java.util.BitSet;

/** Receives the outcome of one frame. Unless it is abandoned, exactly one method is called, on the worker's thread. */
public interface AttemptListener {
    /** Receives a reply that matches the request's ID, signature and row count. */
    void onReply(ScoreReply reply, Signature modelSignature);

    /** {@code storedAllRows} is whether the leaf has cached the rows that the frame had inline. */
    void onMissingRows(BitSet rows, boolean storedAllRows);

    void onSignatureMismatch(Signature requiredSignature);

    /** The connection closed, or the leaf cannot score the request. */
    void onFailure(MissingPartition.Reason reason);
}
