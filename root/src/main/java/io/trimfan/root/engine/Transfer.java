package io.trimfan.root.engine;

import io.trimfan.core.catalog.Signature;
import io.trimfan.reuse.root.SentRows;
import io.trimfan.transport.Payload;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** One way to get a signature's features to a leaf in one frame. {@link TransferPolicy} selects it. */
sealed interface Transfer permits PlainTransfer, ReuseTransfer {
    /**
     * A frame's body, which the {@link PayloadFactory} owns.
     *
     * @param signature the signature that the payload is laid out by
     * @param sentRows null unless the payload refers to rows in the leaf's cache
     */
    record Body(
            Payload payload,
            Signature signature,
            PayloadContent content,
            @Nullable SentRows sentRows) {}

    /** Returns the candidates whose values must be loaded into the snapshot before {@link #buildBody}. */
    BitSet findCandidatesToLoad(PayloadFactory payloads);

    Body buildBody(PayloadFactory payloads);
}
