package io.trimfan.root.scoring;

import com.google.common.collect.Iterables;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.catalog.SignatureId;
import io.trimfan.core.snapshot.Unscored;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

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

    /** Returns a copy in which the candidates of {@code added} are unscored too. */
    public PartitionResult withUnscored(List<Unscored> added) {
        float[] keptScores = scores.clone();
        Map<Integer, Unscored> byIndex = new TreeMap<>();
        for (Unscored candidate : Iterables.concat(unscored, added)) {
            keptScores[candidate.index()] = Float.NaN;
            byIndex.put(candidate.index(), candidate);
        }
        return new PartitionResult(
                partition, model, version, signature, leafId, keptScores, List.copyOf(byIndex.values()));
    }
}
