package io.trimfan.root.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.core.catalog.Signature;
import io.trimfan.core.snapshot.Unscored;
import io.trimfan.core.snapshot.UnscoredReason;
import io.trimfan.root.scoring.PartitionResult;
import io.trimfan.transport.Message.ScoreReply;
import java.util.List;
import org.junit.jupiter.api.Test;

class PayloadContentTest {
    @Test
    void absentAndOverflowedCandidatesAreBothListed() {
        Unscored first = new Unscored(0, UnscoredReason.ENTITY_NOT_FOUND, "ctr");
        Unscored fourth = new Unscored(3, UnscoredReason.FETCH_FAILED, "ctr");
        Signature signature = Signature.of(List.of());
        ScoreReply reply =
                new ScoreReply(1, "click", "7", signature.getId(), new float[] {1, Float.NEGATIVE_INFINITY, 2});

        PartitionResult result =
                new PayloadContent(3, 0, List.of(first, fourth)).createResult("p0", "p0-0", reply, signature);

        assertThat(result.scores()).isEqualTo(new float[] {Float.NaN, 1, Float.NaN, Float.NaN, 2});
        assertThat(result.unscored())
                .containsExactly(first, new Unscored(2, UnscoredReason.NON_FINITE_SCORE, null), fourth);
    }

    @Test
    void candidateWithOneOverflowedOutputIsUnscoredInAll() {
        Unscored absent = new Unscored(1, UnscoredReason.ENTITY_NOT_FOUND, "ctr");
        Signature signature = Signature.of(List.of());
        ScoreReply reply = new ScoreReply(
                1,
                "feed",
                "7",
                signature.getId(),
                new float[] {1, 2, 3, Float.POSITIVE_INFINITY},
                List.of("like", "click"),
                0,
                0,
                0);

        PartitionResult result = new PayloadContent(2, 0, List.of(absent)).createResult("p0", "p0-0", reply, signature);

        assertThat(result.outputs().keySet()).containsExactly("like", "click");
        assertThat(result.outputs().values())
                .containsExactly(new float[] {1, Float.NaN, Float.NaN}, new float[] {3, Float.NaN, Float.NaN});
        assertThat(result.unscored()).containsExactly(absent, new Unscored(2, UnscoredReason.NON_FINITE_SCORE, null));
    }
}
