package io.trimfan.root.api.call;

import io.trimfan.core.deployment.Topology;
import io.trimfan.root.ranking.Ranker;
import io.trimfan.root.ranking.Ranking;
import io.trimfan.root.ranking.RankingSpec;
import io.trimfan.root.scoring.ScoreResult;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The content of a scoring response, in either protocol.
 *
 * @param includesScores whether it has each partition's scores and the candidates' revisions
 * @param debugInputs one JSON object per candidate, or none
 */
public record ScoreReply(
        ScoreResult result, @Nullable Ranking ranking, boolean includesScores, List<String> debugInputs) {
    public static ScoreReply of(ScoreResult result) {
        return new ScoreReply(result, null, true, List.of());
    }

    static ScoreReply of(ScoreArguments arguments, ScoreResult result, Topology topology, List<String> debugInputs) {
        ScoreResult selected = OutputSelector.selectOutputs(result, arguments.outputs(), topology);
        RankingSpec spec = arguments.ranking();
        if (spec == null) {
            return new ScoreReply(selected, null, true, debugInputs);
        }
        Ranking ranking =
                Ranker.rankCandidates(spec, topology, arguments.userId(), arguments.candidateIds(), result.results());
        return new ScoreReply(selected, ranking, !spec.omitsScores(), debugInputs);
    }
}
