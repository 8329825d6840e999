package io.trimfan.root.scoring;

import io.trimfan.core.catalog.Signature;
import io.trimfan.core.catalog.SignatureId;
import io.trimfan.core.snapshot.Unscored;
import java.util.List;

/**
 * One partition's validated answer.
 *
 * @param scores one per requested candidate: NaN for those in {@code unscored}, and finite for all others
 */
@SuppressWarnings("ArrayRecordComponent") // Boxed scores would cost an allocation per candidate.
public record PartitionResult(
        String partition,
        String model,
        String version,
        Signature signature,
        String leafId,
        float[] scores,
        List<Unscored> unscored) {
    public SignatureId signatureId() {
        return signature.getId();
    }
}
