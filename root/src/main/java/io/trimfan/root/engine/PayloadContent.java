package io.trimfan.root.engine;

import io.trimfan.core.catalog.Signature;
import io.trimfan.core.snapshot.Unscored;
import io.trimfan.core.snapshot.UnscoredReason;
import io.trimfan.root.scoring.PartitionResult;
import io.trimfan.transport.Message.ScoreReply;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What one signature needs of a snapshot, which a root must remember to interpret the reply.
 *
 * @param requiredBytes exact for a plain payload, and a lower bound for a resident payload
 * @param unscored the candidates that the payload leaves out, in ascending order
 */
record PayloadContent(int rowCount, int requiredBytes, List<Unscored> unscored) {
    PartitionResult createResult(String partition, String leafId, ScoreReply reply, Signature signature) {
        boolean finite = isEveryScoreFinite(reply.scores());
        float[] scores = expandScores(reply.scores());
        return new PartitionResult(
                partition,
                reply.model(),
                reply.version(),
                signature,
                leafId,
                scores,
                finite ? unscored : removeNonFiniteScores(scores));
    }

    /** Returns one score per candidate, given one per payload row. */
    private float[] expandScores(float[] rowScores) {
        if (unscored.isEmpty()) {
            return rowScores;
        }
        float[] scores = new float[rowScores.length + unscored.size()];
        int row = 0;
        int index = 0;
        for (Unscored candidate : unscored) {
            int runLength = candidate.index() - index;
            System.arraycopy(rowScores, row, scores, index, runLength);
            scores[candidate.index()] = Float.NaN;
            row += runLength;
            index = candidate.index() + 1;
        }
        System.arraycopy(rowScores, row, scores, index, rowScores.length - row);
        return scores;
    }

    // A model can overflow on finite inputs. JSON has no infinity, and NaN means unscored, so such a score is listed.
    private List<Unscored> removeNonFiniteScores(float[] scores) {
        Map<Integer, Unscored> byIndex = new TreeMap<>();
        unscored.forEach(candidate -> byIndex.put(candidate.index(), candidate));
        for (int index = 0; index < scores.length; index++) {
            if (!Float.isFinite(scores[index])) {
                scores[index] = Float.NaN;
                byIndex.putIfAbsent(index, new Unscored(index, UnscoredReason.NON_FINITE_SCORE, null));
            }
        }
        return List.copyOf(byIndex.values());
    }

    // Only an exponent of all ones carries into the sign bit. The same test with Math.max is 2.5 times slower.
    private static boolean isEveryScoreFinite(float[] scores) {
        int carries = 0;
        for (float score : scores) {
            carries |= (Float.floatToRawIntBits(score) & 0x7F80_0000) + 0x0080_0000;
        }
        return carries >= 0;
    }
}
