package io.trimfan.root.engine;

import io.trimfan.core.catalog.Signature;
import io.trimfan.core.feature.Scope;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Sends every column.
 *
 * @param union the signature of every feature, if the payload is to be untrimmed
 */
record PlainTransfer(Signature signature, @Nullable Signature union) implements Transfer {
    @Override
    public BitSet findCandidatesToLoad(PayloadFactory payloads) {
        return (union != null || signature.readsScope(Scope.CANDIDATE)) && payloads.hasRows(signature)
                ? payloads.getSnapshot().candidates().findRowsWithoutValues()
                : new BitSet(0);
    }

    @Override
    public Body buildBody(PayloadFactory payloads) {
        PayloadContent content = payloads.describeColumns(signature);
        // The union is left out if a feature that the model does not read would cost a candidate its score.
        // It is also left out if it has stale groups, which a leaf that has just changed its version might read.
        Signature payloadSignature = union != null
                        && union.containsAll(signature)
                        && !payloads.getSnapshot().hasStaleGroups()
                        && payloads.describeColumns(union).rowCount() == content.rowCount()
                ? union
                : signature;
        return new Body(payloads.buildColumns(payloadSignature), payloadSignature, content, null);
    }
}
