package io.trimfan.root.replica;

import io.trimfan.core.catalog.Signature;
import io.trimfan.root.scoring.MissingPartition.Reason;
import io.trimfan.transport.Message.RejectionReason;
import io.trimfan.transport.Message.ScoreReply;
import java.util.ArrayList;
import java.util.List;

/** Records the first argument of each call. */
final class RecordingListener implements AttemptListener {
    final List<Object> outcomes = new ArrayList<>();

    @Override
    public void onReply(ScoreReply reply, Signature modelSignature) {
        outcomes.add(reply);
    }

    @Override
    public void onRowsUnavailable() {
        outcomes.add(RejectionReason.ROWS_UNAVAILABLE);
    }

    @Override
    public void onSignatureMismatch(Signature requiredSignature) {
        outcomes.add(requiredSignature);
    }

    @Override
    public void onFailure(Reason reason) {
        outcomes.add(reason);
    }
}
