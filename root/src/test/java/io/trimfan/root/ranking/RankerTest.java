package io.trimfan.root.ranking;

import static java.lang.Float.NaN;
import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.core.catalog.Signature;
import io.trimfan.core.deployment.Topology;
import io.trimfan.core.snapshot.Unscored;
import io.trimfan.core.snapshot.UnscoredReason;
import io.trimfan.root.scoring.PartitionResult;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class RankerTest {
    private static final Topology FEED_TOPOLOGY = Topology.EMPTY
            .addPartitions(List.of("p0", "p1", "p2"))
            .assignModel("feed", List.of("p0", "p1"))
            .assignModel("feed.click", List.of("p2"));
    private static final long[] IDS = {10, 11, 12};
    private static final Map<String, Double> WEIGHTS = Map.of("click", 1.0, "like", 2.5);
    private static final PartitionResult CLICK = createResult("p0", "click", -1, -2, -3);

    @Property(tries = 200, seed = "1")
    void rankingEqualsAStableSortOfTheSums(
            @ForAll long seed,
            @ForAll @IntRange(min = 1, max = 200) int candidateCount,
            @ForAll @IntRange(min = 1, max = 250) int topK) {
        Random random = new Random(seed);
        float[][] scores = new float[3][candidateCount];
        for (float[] modelScores : scores) {
            // Few distinct values give ties. The first candidate keeps every model from being missing.
            for (int index = 1; index < candidateCount; index++) {
                modelScores[index] = random.nextInt(10) == 0 ? NaN : random.nextInt(-2, 3) / 3f;
            }
        }
        double[] weights = random.doubles(3, -4, 4).toArray();
        List<Ranking.Candidate> expected = new ArrayList<>();
        List<Integer> expectedUnranked = new ArrayList<>();
        for (int index = 0; index < candidateCount; index++) {
            double sum =
                    0.0 + weights[0] * scores[0][index] + weights[1] * scores[1][index] + weights[2] * scores[2][index];
            if (Double.isNaN(sum)) {
                expectedUnranked.add(index);
            } else {
                expected.add(new Ranking.Candidate(index, index % 7, sum));
            }
        }
        expected.sort(Comparator.comparingDouble(candidate -> -candidate.score()));

        Ranking ranking = Ranker.rankCandidates(
                RankingSpec.of(
                        Map.of("a", weights[0], "b", weights[1], "c", weights[2]), (long) topK, List.of(), false),
                Topology.EMPTY,
                1,
                LongStream.range(0, candidateCount).map(index -> index % 7).toArray(),
                List.of(
                        createResult("p0", "c", scores[2]),
                        createResult("p1", "a", scores[0]),
                        createResult("p2", "b", scores[1]),
                        createResult("p3", "b", scores[1])));

        assertThat(ranking.ranked()).isEqualTo(expected.subList(0, Math.min(topK, expected.size())));
        assertThat(ranking.unrankedIndexes()).isEqualTo(expectedUnranked);
    }

    @Test
    void nothingIsRankedWithoutARequiredModel() {
        Ranking expected = new Ranking(List.of(), List.of(0, 1, 2), List.of("p0"), List.of("like"));

        assertThat(rankResults(List.of(), CLICK)).isEqualTo(expected);
        assertThat(rankResults(List.of(), CLICK, createResult("p1", "like", NaN, NaN, NaN)))
                .isEqualTo(expected);
    }

    @Test
    void optionalModelIsLeftOutOfAllSumsOrOfNone() {
        Ranking withoutModel = rankResults(List.of("like"), CLICK);
        Ranking withOneGap = rankResults(List.of("like"), CLICK, createResult("p1", "like", NaN, 0, 2));

        assertThat(withoutModel.ranked()).extracting(Ranking.Candidate::score).containsExactly(-1.0, -2.0, -3.0);
        assertThat(withoutModel.missingModels()).containsExactly("like");
        assertThat(withOneGap.ranked()).extracting(Ranking.Candidate::id).containsExactly(12L, 11L);
        assertThat(withOneGap.unrankedIndexes()).containsExactly(0);
    }

    @Test
    void nothingIsRankedIfAllModelsAreOptionalAndMissing() {
        assertThat(rankResults(List.of("click", "like")).unrankedIndexes()).containsExactly(0, 1, 2);
    }

    @Test
    void userIdSelectsAmongTheResultsWithTheMostScores() {
        RankingSpec spec = RankingSpec.of(Map.of("click", 1.0, "like", 0.0), null, List.of(), false);
        List<PartitionResult> results =
                List.of(createResult("p2", "click", 1, NaN, 1), CLICK, createResult("p1", "click", 1, 2, 3));

        assertThat(List.of(0, 1, 2, -1))
                .flatMap(userId -> Ranker.rankCandidates(spec, Topology.EMPTY, userId, IDS, results)
                        .blendedPartitions())
                .containsExactly("p0", "p1", "p0", "p0");
    }

    @Test
    void outputsOfOneModelComeFromOneResult() {
        RankingSpec spec = RankingSpec.of(
                Map.of("feed.like", 10.0, "feed.class.0", 1.0, "feed.hide", -100.0), 1L, List.of("feed.hide"), false);
        List<PartitionResult> results = List.of(
                createResult("p0", "feed", 0, 0, 0)
                        .withOutputs(Map.of("like", new float[] {1, 2, 3}, "class.0", new float[] {4, 5, 6})),
                createResult("p1", "feed", 0, 0, 0)
                        .withOutputs(Map.of(
                                "like", new float[] {7, 0, 0}, "class.0", new float[] {8, 0, 0}, "hide", new float[] {
                                    0.5f, 1, 1
                                })));

        assertThat(Ranker.rankCandidates(spec, FEED_TOPOLOGY, 0, IDS, results))
                .isEqualTo(new Ranking(
                        List.of(new Ranking.Candidate(2, IDS[2], 36)), List.of(), List.of("p0"), List.of("feed.hide")));
        assertThat(Ranker.rankCandidates(spec, FEED_TOPOLOGY, 1, IDS, results))
                .isEqualTo(new Ranking(
                        List.of(new Ranking.Candidate(0, IDS[0], 28)), List.of(), List.of("p1"), List.of()));
    }

    @Test
    void outputDoesNotReplaceAMissingModelOfTheSameName() {
        RankingSpec spec = RankingSpec.of(Map.of("feed.click", 1.0), null, List.of(), false);
        PartitionResult feed =
                createResult("p0", "feed", 0, 0, 0).withOutputs(Map.of("click", new float[3], "like", new float[3]));

        assertThat(Ranker.rankCandidates(spec, FEED_TOPOLOGY, 0, IDS, List.of(feed))
                        .missingModels())
                .containsExactly("feed.click");
    }

    private static Ranking rankResults(List<String> optionalModels, PartitionResult... results) {
        return Ranker.rankCandidates(
                RankingSpec.of(WEIGHTS, null, optionalModels, false), Topology.EMPTY, 1, IDS, List.of(results));
    }

    private static PartitionResult createResult(String partition, String model, float... scores) {
        List<Unscored> unscored = IntStream.range(0, scores.length)
                .filter(index -> Float.isNaN(scores[index]))
                .mapToObj(index -> new Unscored(index, UnscoredReason.ENTITY_NOT_FOUND, "ctr"))
                .toList();
        return new PartitionResult(partition, model, "1", Signature.of(List.of()), partition + "-0", scores, unscored);
    }
}
