package io.trimfan.bench.check;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Status;
import io.trimfan.api.v1.PartitionResult;
import io.trimfan.api.v1.ScoreResponse;
import io.trimfan.bench.driver.Exchange;
import io.trimfan.bench.driver.ResponseDigest;
import io.trimfan.bench.driver.StageTimes;
import io.trimfan.bench.generator.Dataset;
import io.trimfan.bench.generator.GeneratedFeature;
import io.trimfan.bench.generator.ModelGenerator;
import io.trimfan.bench.generator.ModelSpec;
import io.trimfan.bench.generator.RequestGenerator;
import io.trimfan.bench.generator.RowPacker;
import io.trimfan.bench.history.History;
import io.trimfan.bench.history.Interval;
import io.trimfan.bench.history.RolloutStep;
import io.trimfan.bench.history.RowWrite;
import io.trimfan.bench.history.Trial;
import io.trimfan.bench.workload.Workload;
import io.trimfan.core.deployment.ChangeRequest;
import io.trimfan.core.deployment.Deployment;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.row.Row;
import io.trimfan.model.ReferenceScorer;
import io.trimfan.model.importer.ModelImporter;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Requests of one new candidate, whose write is submitted at 9.5 s, applied at 10 s, and has a TTL of 40 s. */
class NewCandidateCheckTest {
    private static final Workload WORKLOAD = Workload.parse("""
            {"name":"new","seed":1,"features":[{"scope":"candidate","type":"float32","count":3}],
             "user_count":1,"candidate_count":1,"models":[{"type":"linear","read_fraction":1}],
             "partition_count":1,"replica_count":1,"root_count":1,"root_cache_megabytes":16,
             "traffic":{"candidates_per_request":{"min":1,"max":1},"deadline_ms":120,
                        "phases":[{"duration_s":100,"requests_per_second":1}],
                        "new_candidates":{"per_second":1,"ttl_s":40,"request_fraction":1}}}
            """.getBytes(UTF_8));
    private static final long FIRST_REVISION = 1000;

    private final Dataset dataset = new Dataset(WORKLOAD);
    private final ModelSpec spec = new ModelGenerator(dataset).getModel(0, "1");

    @ParameterizedTest
    @CsvSource({
        "9, false, false, ",
        "10.9, false, false, ",
        "11.1, false, false, STALE_ROW",
        "11.1, false, true, ",
        "40.1, false, true, STALE_ROW",
        "49.2, false, false, STALE_ROW",
        "49.5, false, false, ",
        "9.8, true, false, ",
        "51.9, true, false, ",
        "52.1, true, false, STALE_ROW"
    })
    void mustAppearWithin1SecondAndDisappearWithin2(
            double time, boolean isScored, boolean hasFault, @Nullable Violation expected) throws IOException {
        Tally tally = checkResponse(time, createResponse(time, isScored), hasFault);
        assertThat(tally.violations().keySet()).isEqualTo(expected == null ? Set.of() : Set.of(expected));
        assertThat(tally.outcomes().getFirst().kind() == Outcome.Kind.COMPLETE).isEqualTo(expected == null);
    }

    @Test
    void wrongScoreOrRevisionIsCaught() throws IOException {
        ScoreResponse.Builder response = createResponse(20, true);
        assertThat(checkResponse(
                                20,
                                response.clone().setCandidateRevisions(0, response.getCandidateRevisions(0) + 1),
                                false)
                        .violations())
                .containsOnlyKeys(Violation.WRONG_SCORE);
        response.getResultsBuilder(0).setScores(0, 1);
        assertThat(checkResponse(20, response, false).violations()).containsOnlyKeys(Violation.WRONG_SCORE);
    }

    @Test
    void failedFetchOfALiveCandidateIsIncomplete() throws IOException {
        ScoreResponse.Builder response = createResponse(20, false);
        response.getResultsBuilder(0).getUnscoredBuilder(0).setReason("FETCH_FAILED");
        Tally tally = checkResponse(20, response, false);
        assertThat(tally.violations()).isEmpty();
        assertThat(tally.outcomes().getFirst().kind()).isEqualTo(Outcome.Kind.INCOMPLETE);
    }

    private ScoreResponse.Builder createResponse(double time, boolean isScored) {
        long id = new RequestGenerator(WORKLOAD, 0)
                .generateRequest(0, time)
                .candidateIds()
                .get(0);
        assertThat(id).isPositive();
        ScoreResponse.Builder response = ScoreResponse.newBuilder()
                .setComplete(isScored)
                .addCandidateRevisions(isScored ? FIRST_REVISION + id - 1 : 0);
        PartitionResult.Builder result = response.addResultsBuilder()
                .setPartition("p0")
                .setLeafId("p0-0")
                .setModel("model-0")
                .setVersion("1")
                .setSignatureId(spec.getSignature().getId().toString());
        List<GeneratedFeature> features = dataset.getFeatures();
        if (isScored) {
            Row row = Row.of(1, List.of(new RowPacker(features).packRow(dataset.getRowSeed(Scope.CANDIDATE, id, 0))));
            result.addScores(ReferenceScorer.scoreRow(
                    ModelImporter.importModel(spec.toArtifact(), GeneratedFeature.toCatalog(features)),
                    row.toValues()));
        } else {
            result.addScores(Float.NaN)
                    .addUnscoredBuilder()
                    .setReason("ENTITY_NOT_FOUND")
                    .setFeature(features.getFirst().getDefinition().name());
        }
        return response;
    }

    private static Tally checkResponse(double time, ScoreResponse.Builder response, boolean hasFault)
            throws IOException {
        int[] ids = IntStream.rangeClosed(1, 100).toArray();
        RowWrite creation = new RowWrite(
                Scope.CANDIDATE, ids, new int[ids.length], FIRST_REVISION, null, 10, new RowWrite.Expiry(9.5, 40));
        RolloutStep step = new RolloutStep(
                Deployment.of("model-0", "1", 1, ChangeRequest.of("test", "")), false, 0, new Interval("deploy", 0, 0));
        List<Interval> faults = hasFault ? List.of(new Interval("pause", 0, 100)) : List.of();
        Trial trial =
                new Trial(WORKLOAD, 0, new History(List.of(creation), List.of(), List.of(step), 1), faults, List.of());
        byte[] bytes = response.build().toByteArray();
        return new Checker(trial)
                .checkExchange(new Exchange(
                        0,
                        time,
                        0,
                        0.01,
                        Status.Code.OK,
                        ResponseDigest.parse(bytes, bytes.length),
                        StageTimes.UNKNOWN));
    }
}
