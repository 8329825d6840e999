package io.trimfan.root.replica;

import io.trimfan.core.catalog.Signature;
import io.trimfan.root.scoring.MissingPartition;
import io.trimfan.transport.Message.ScoreReply;

/** Receives the outcome of one frame. Unless it is abandoned, exactly one method is called, on the worker's thread. */
public interface AttemptListener {
    /** Receives a reply that matches the request's ID, signature and row count. */
    void onReply(ScoreReply reply, Signature modelSignature);

    /** The leaf does not hold the rows that the frame named. */
    void onRowsUnavailable();

    void onSignatureMismatch(Signature requiredSignature);

    /** The connection closed, or the leaf cannot score the request. */
    void onFailure(MissingPartition.Reason reason);
}
