package io.trimfan.root.engine;

import io.trimfan.core.catalog.Signature;
import io.trimfan.core.snapshot.Unscored;
import io.trimfan.core.snapshot.UnscoredReason;
import io.trimfan.root.scoring.PartitionResult;
import io.trimfan.transport.Message.ScoreReply;
import java.util.Arrays;
import java.util.LinkedHashMap;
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
        float[][] columns = new float[reply.getOutputCount()][];
        for (int output = 0; output < columns.length; output++) {
            columns[output] = expandScores(
                    columns.length == 1
                            ? reply.scores()
                            : Arrays.copyOfRange(reply.scores(), output * rowCount, (output + 1) * rowCount));
        }
        return new PartitionResult(
                partition,
                reply.model(),
                reply.version(),
                signature,
                leafId,
                columns[0],
                finite ? unscored : removeNonFiniteScores(columns),
                reply.outputNames().isEmpty() ? Map.of() : nameColumns(reply.outputNames(), columns));
    }

    private static Map<String, float[]> nameColumns(List<String> names, float[][] columns) {
        Map<String, float[]> outputs = LinkedHashMap.newLinkedHashMap(columns.length);
        for (int output = 0; output < columns.length; output++) {
            outputs.put(names.get(output), columns[output]);
        }
        return outputs;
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

    // A model can overflow on finite inputs. JSON has no infinity, and NaN means unscored, so such a candidate is
    // listed, and loses the scores of its other outputs too.
    private List<Unscored> removeNonFiniteScores(float[][] columns) {
        Map<Integer, Unscored> byIndex = new TreeMap<>();
        unscored.forEach(candidate -> byIndex.put(candidate.index(), candidate));
        for (float[] scores : columns) {
            for (int index = 0; index < scores.length; index++) {
                if (!Float.isFinite(scores[index])) {
                    byIndex.putIfAbsent(index, new Unscored(index, UnscoredReason.NON_FINITE_SCORE, null));
                }
            }
        }
        for (float[] scores : columns) {
            byIndex.keySet().forEach(index -> scores[index] = Float.NaN);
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
