package io.trimfan.systemtest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.trimfan.api.v1.FeatureColumn;
import io.trimfan.api.v1.RankedCandidate;
import io.trimfan.api.v1.Ranking;
import io.trimfan.api.v1.ScoreRequest;
import io.trimfan.api.v1.ScoreResponse;
import io.trimfan.api.v1.UnscoredCandidate;
import io.trimfan.client.ScoringClient;
import io.trimfan.launcher.ClusterSpec.Security;
import io.trimfan.node.Role;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Ranks through JSON, the Java client and the command, on the cluster of examples/clients with tokens. */
class RankingTest {
    private static final Path EXAMPLE = Path.of("../examples/clients");
    // click scores 17 and 18 with 0.25 and 0.75, and does not know 99. share scores the four with 0.5, 0.25, 0 and 0.
    private static final String FEATURES = "{\"hour_of_day\":0,\"author_affinity\":[1,0.5,0,0]}";
    private static final String WEIGHTS = "\"weights\":{\"click\":1,\"share\":2.5}";

    @AutoClose
    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() {
        cluster = TestCluster.start(3, spec -> spec.replicaCount(1).security(Security.TOKENS));
        cluster.runCommand("catalog", "apply", EXAMPLE.resolve("catalog.json"));
        cluster.runCommand("features", "load", EXAMPLE.resolve("candidates.jsonl"), "--scope=candidate");
        Map.of("click", "p0,p1", "share", "p2").forEach((model, partitions) -> {
            cluster.runCommand("model", "publish", model, EXAMPLE.resolve(model + ".json"), "--version=1");
            cluster.runCommand("model", "deploy", model, "--version=1", "--partitions", partitions);
        });
        waitForResultCount(3);
    }

    @Test
    void jsonResponseCountsEachModelOnceAndListsWhatIsUnranked() {
        JsonNode response = rankJson(WEIGHTS + ",\"top_k\":2");

        assertThat(response.get("ranked")).hasToString("""
                [{"index":0,"candidate_id":"17","score":1.5},{"index":2,"candidate_id":"18","score":0.75}]""");
        assertThat(response.get("unranked_indexes")).hasToString("[1]");
        assertThat(response.get("blended_partitions")).hasToString("[\"p0\",\"p2\"]");
        assertThat(response.get("missing_models")).isEmpty();
        assertThat(response.findValues("scores")).hasSize(3);
    }

    @Test
    void deletedCandidateIsNotRankedEvenByAModelThatReadsNoStoredFeature() {
        cluster.sendPost("r0", "/v1/entities/delete", Role.WRITE, "{\"scope\":\"candidate\",\"ids\":[98]}");
        Ranking.Builder ranking = Ranking.newBuilder().putWeights("share", 1);

        ScoreResponse response = rankGrpc(ranking, List.of(17L, 98L, 99L, 18L));

        assertThat(response.getUnrankedIndexesList()).containsExactly(1);
        assertThat(response.getResultsList())
                .hasSize(3)
                .allSatisfy(result -> assertThat(result.getUnscored(0))
                        .isEqualTo(UnscoredCandidate.newBuilder()
                                .setIndex(1)
                                .setReason("ENTITY_DELETED")
                                .build()));
    }

    @Test
    void jsonResponseCanOmitTheScores() {
        JsonNode response = rankJson(WEIGHTS + ",\"omit_scores\":true");

        assertThat(response.get("ranked").findValuesAsText("index")).containsExactly("0", "2", "3");
        assertThat(response.findValues("scores")).isEmpty();
        assertThat(response.has("candidate_revisions")).isFalse();
        assertThat(response.at("/results/0/unscored/0/reason").asText()).isEqualTo("ENTITY_NOT_FOUND");
    }

    @Test
    void javaClientRanksWithAndWithoutScores() {
        Ranking.Builder ranking = Ranking.newBuilder()
                .putWeights("click", 1)
                .putWeights("share", 2.5)
                .setTopK(1);
        ScoreResponse withScores = rankGrpc(ranking);
        ScoreResponse withoutScores = rankGrpc(ranking.setOmitScores(true));

        assertThat(withScores.getRankedList())
                .containsExactly(RankedCandidate.newBuilder()
                        .setCandidateId(17)
                        .setScore(1.5)
                        .build());
        assertThat(withScores.getUnrankedIndexesList()).containsExactly(1);
        assertThat(withScores.getResultsList()).hasSize(3).allMatch(result -> result.getScoresCount() == 4);
        ScoreResponse.Builder expected = withScores.toBuilder()
                .setRequestId(withoutScores.getRequestId())
                .clearCandidateRevisions();
        expected.getResultsBuilderList().forEach(result -> result.clearScores());
        assertThat(withoutScores).isEqualTo(expected.build());
        assertThatThrownBy(() -> rankGrpc(ranking.putWeights("click", Double.NaN)))
                .hasMessageContaining("INVALID_ARGUMENT: the ranking weight of model 'click' is NaN");
    }

    @Test
    void commandPrintsTheRankingOrTheScores() {
        assertThat(runScoreCommand("--weights=click=1,share=2.5")
                        .assertSuccess()
                        .stdout())
                .startsWith("""
                        RANK  CANDIDATE  SCORE
                        1     17         1.5
                        2     18         0.75
                        3     18         0.75
                        Not ranked: [99].
                        p0:click@1 did not score candidate 99: ENTITY_NOT_FOUND for ctr_7d.
                        """);
        assertThat(runScoreCommand("--models=share").assertSuccess().stdout())
                .startsWith("CANDIDATE  p2:share@1\n17         0.5\n");
        runScoreCommand("--weights=clik=1").assertFailure("model 'clik' is not deployed");
    }

    @Test
    void lostModelIsNamedAndLeftOutOnlyIfOptional() {
        cluster.getProcesses().killNode("p2-0");
        try {
            waitForResultCount(2);
            JsonNode strict = rankJson(WEIGHTS);
            ScoreResponse tolerant = rankGrpc(Ranking.newBuilder()
                    .putWeights("click", 1)
                    .putWeights("share", 2.5)
                    .addOptionalModels("share"));

            assertThat(strict.get("ranked")).isEmpty();
            assertThat(strict.get("unranked_indexes")).hasSize(4);
            assertThat(strict.get("missing_models")).hasToString("[\"share\"]");
            assertThat(tolerant.getRankedList()).map(RankedCandidate::getIndex).containsExactly(2, 3, 0);
            assertThat(tolerant.getMissingModelsList()).containsExactly("share");
        } finally {
            cluster.getProcesses().restartNode("p2-0");
            waitForResultCount(3);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            "ranking":{}                                              | at least one weight that is not 0
            "ranking":{"weights":{"click":0}}                         | at least one weight that is not 0
            "ranking":{"weights":{"click":"1"}}                       | expected a number
            "ranking":{"weights":{"click":1e999}}                     | is Infinity, expected -1e+30 to 1e+30
            "ranking":{"weights":{"clik":1}}                          | model 'clik' is not deployed
            "ranking":{"weights":{"click":1},"top_k":0}               | top_k=0, expected at least 1
            "ranking":{"weights":{"click":1},"topk":1}                | unknown key 'topk'
            "ranking":{"weights":{"click":1},"optional_models":["a"]} | 'a' is in 'optional_models' but not in
            "ranking":{"weights":{"share":1}},"partitions":["p0"]     | asks none of its partitions [p2]
            """)
    void invalidRankingIsRefused(String fields, String expectedMessage) {
        HttpResponse<String> response = cluster.sendPost(
                "r0", "/v1/score", Role.SCORE, "{\"user_id\":1,\"candidate_ids\":[17]," + fields + "}");

        assertThat(response.statusCode()).isEqualTo(400);
        assertThat(response.body()).contains(expectedMessage);
    }

    private static JsonNode rankJson(String rankingFields) {
        return cluster.scoreJson("""
                {"user_id":42,"candidate_ids":[17,99,18,18],"deadline_ms":10000,"features":%s,"ranking":{%s}}""".formatted(FEATURES, rankingFields));
    }

    private static ScoreResponse rankGrpc(Ranking.Builder ranking) {
        return rankGrpc(ranking, List.of(17L, 99L, 18L, 18L));
    }

    private static ScoreResponse rankGrpc(Ranking.Builder ranking, List<Long> candidateIds) {
        ScoreRequest request = ScoreRequest.newBuilder()
                .setUserId(42)
                .addAllCandidateIds(candidateIds)
                .setDeadlineMs(10_000)
                .putFeatures(
                        "hour_of_day", FeatureColumn.newBuilder().addInts(0).build())
                .putFeatures(
                        "author_affinity",
                        FeatureColumn.newBuilder()
                                .addAllFloats(List.of(1f, 0.5f, 0f, 0f))
                                .build())
                .setRanking(ranking)
                .build();
        String address = cluster.getProcesses().getNode("r0").address().toString();
        String token = cluster.getProcesses().getClusterFile().loadCredentials().getToken(Role.SCORE);
        try (ScoringClient client =
                ScoringClient.builder(List.of(address)).token(token).build()) {
            return client.score(request).join();
        }
    }

    private static Cli.Result runScoreCommand(String option) {
        return cluster.tryCommand("score", "--user=42", "--candidates=17,99,18,18", "--features", FEATURES, option);
    }

    private static void waitForResultCount(int resultCount) {
        await().atMost(TestCluster.TIMEOUT)
                .untilAsserted(
                        () -> assertThat(rankJson(WEIGHTS).get("results")).hasSize(resultCount));
    }
}
