package io.trimfan.root.scoring;

import io.trimfan.core.catalog.Signature;
import io.trimfan.core.catalog.SignatureId;
import io.trimfan.core.snapshot.Unscored;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One partition's validated answer.
 *
 * @param scores one per requested candidate: NaN for those in {@code unscored}, and finite for all others. Of
 *     several outputs, it is the first.
 * @param outputs the same for each output by name, in the model's order. Empty for a model with one output.
 */
@SuppressWarnings("ArrayRecordComponent") // Boxed scores would cost an allocation per candidate.
public record PartitionResult(
        String partition,
        String model,
        String version,
        Signature signature,
        String leafId,
        float[] scores,
        List<Unscored> unscored,
        Map<String, float[]> outputs) {
    public PartitionResult(
            String partition,
            String model,
            String version,
            Signature signature,
            String leafId,
            float[] scores,
            List<Unscored> unscored) {
        this(partition, model, version, signature, leafId, scores, unscored, Map.of());
    }

    public SignatureId signatureId() {
        return signature.getId();
    }

    /** Returns the scores of {@code output}, or null if the version lacks it. A null name stands for an only output. */
    public float @Nullable [] findScores(@Nullable String output) {
        if (output == null) {
            return outputs.isEmpty() ? scores : null;
        }
        return outputs.get(output);
    }

    /** Returns a copy with {@code newOutputs}, which must not be empty. */
    public PartitionResult withOutputs(Map<String, float[]> newOutputs) {
        float[] firstScores = newOutputs.values().iterator().next();
        return new PartitionResult(partition, model, version, signature, leafId, firstScores, unscored, newOutputs);
    }
}
