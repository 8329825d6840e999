package io.trimfan.bench.check;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.common.net.HostAndPort;
import com.google.common.primitives.ImmutableLongArray;
import io.grpc.Status;
import io.trimfan.api.v1.MissingPartition;
import io.trimfan.api.v1.Output;
import io.trimfan.api.v1.PartitionResult;
import io.trimfan.api.v1.ScoreResponse;
import io.trimfan.bench.TestWorkloads;
import io.trimfan.bench.driver.Exchange;
import io.trimfan.bench.driver.ExchangeLog;
import io.trimfan.bench.driver.ResponseDigest;
import io.trimfan.bench.driver.StageTimes;
import io.trimfan.bench.generator.Dataset;
import io.trimfan.bench.generator.GeneratedFeature;
import io.trimfan.bench.generator.GeneratedRequest;
import io.trimfan.bench.generator.ModelGenerator;
import io.trimfan.bench.generator.RequestGenerator;
import io.trimfan.bench.generator.RowPacker;
import io.trimfan.bench.generator.VersionDerivation;
import io.trimfan.bench.history.History;
import io.trimfan.bench.history.Interval;
import io.trimfan.bench.history.RolloutStep;
import io.trimfan.bench.history.RowWrite;
import io.trimfan.bench.history.Trial;
import io.trimfan.bench.workload.Event;
import io.trimfan.bench.workload.Traffic;
import io.trimfan.bench.workload.Workload;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.column.PayloadBuilder;
import io.trimfan.core.deployment.Canary;
import io.trimfan.core.deployment.ChangeRequest;
import io.trimfan.core.deployment.Deployment;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.row.Row;
import io.trimfan.core.value.FeatureValue;
import io.trimfan.model.Model;
import io.trimfan.model.ReferenceScorer;
import io.trimfan.model.importer.ModelImporter;
import io.trimfan.node.Credentials;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Responses come from the product's importer and reference scorer, with which the checker shares no code. */
class CheckerTest {
    private static final Workload WORKLOAD = TestWorkloads.EVERY_TYPE;
    private static final long REQUEST_NUMBER = 3;
    private static final int LOGGED_COUNT = 2 * CheckQueue.BATCH_SIZE + 1;
    private static final double NEVER = Double.POSITIVE_INFINITY;
    // The first revisions of the writes. Each covers every entity, so a row's revision is that plus its ID.
    private static final long USERS = 1000;
    private static final long LOADED = 2000;
    private static final long UPDATED = 3000;
    private static final long BACKFILLED = 4000;
    private static final long FAILED_UPDATE = 5000;
    private static final double UPDATE_TIME = 10;
    private static final double CANARY_TIME = 20;
    private static final double ROLLBACK_TIME = 100;
    private static final VersionDerivation CANARY =
            new VersionDerivation("2", "1", new Event.Canary(0, 0, 50, 3, 0, true));

    private final Dataset dataset = new Dataset(WORKLOAD);
    private final RequestGenerator requests = new RequestGenerator(WORKLOAD, 0);
    private final ModelGenerator models = new ModelGenerator(dataset);
    private final List<GeneratedFeature> addedFeatures = models.deriveVersion(CANARY);
    private Checker checker = createChecker(WORKLOAD, List.of());

    private double time = 1;
    private long requestNumber = REQUEST_NUMBER;

    @Test
    void correctResponsesAreComplete() throws IOException {
        for (requestNumber = 0; requestNumber < 30; requestNumber++) {
            Tally tally = checkResponse(createResponse(LOADED, "1"));
            assertThat(tally.describeViolations()).isEmpty();
            assertThat(tally.outcomes().getFirst().kind()).isEqualTo(Outcome.Kind.COMPLETE);
        }
    }

    @Test
    void requiredBytesEqualTheSizeOfAPayload() throws IOException {
        List<Map<String, FeatureValue>> rows = IntStream.range(
                        0, getRequest().candidateIds().length())
                .filter(index -> getRequest().candidateIds().get(index) < WORKLOAD.candidateCount())
                .mapToObj(index -> createValues(index, LOADED))
                .toList();
        long payloadSize = PayloadBuilder.buildPayload(models.getModel(0, "1").getSignature(), rows).length;
        assertThat(checkResponse(createResponse(LOADED, "1")).requiredBytesByPartition())
                .containsEntry("p0", payloadSize);
    }

    @Test
    void catchesEachFeatureBeingDefaulted() throws IOException {
        for (Feature feature : models.getModel(0, "1").getSignature().getFeatures()) {
            FeatureValue zero = FeatureValue.ofLongs(feature, new long[feature.getElementCount()]);
            PartitionResult.Builder result =
                    createResult(0, "1", LOADED, values -> values.replace(feature.name(), zero));
            assertViolations(createResponse(LOADED, "1").setResults(0, result), Violation.WRONG_SCORE);
        }
    }

    @Test
    void catchesOneWrongBit() throws IOException {
        ScoreResponse.Builder response = createResponse(LOADED, "1");
        response.getResultsBuilder(2)
                .setScores(0, Math.nextUp(response.getResults(2).getScores(0)));
        assertViolations(response, Violation.WRONG_SCORE);
    }

    @Test
    void remoteCheckerFindsAWrongScore(@TempDir Path directory) throws IOException {
        try (CheckQueue queue = new CheckQueue(writeLogWithOneWrongScore(directory));
                CheckSharing sharing = new CheckSharing(HostAndPort.fromParts("127.0.0.1", 0), Credentials.NONE)) {
            sharing.shareQueue(checker.trial, queue);
            assertThat(CheckSharing.checkRemoteLog(
                            HostAndPort.fromParts("127.0.0.1", sharing.getPort()), Credentials.NONE))
                    .isEqualTo(LOGGED_COUNT);
            assertCountsEachRequestOnce(queue.getTotal());
        }
    }

    @Test
    void batchOfALostOrSlowCheckerCountsOnce(@TempDir Path directory) throws IOException {
        try (CheckQueue queue = new CheckQueue(writeLogWithOneWrongScore(directory))) {
            CheckQueue.Batch slowBatch = requireNonNull(queue.takeRemoteBatch());
            assertThat(queue.takeRemoteBatch()).isNotNull();
            assertCountsEachRequestOnce(checker.checkQueue(queue));
            queue.completeBatch(slowBatch.index(), checker.checkExchanges(slowBatch.exchanges()));
            assertCountsEachRequestOnce(queue.getTotal());
        }
    }

    private static void assertCountsEachRequestOnce(Tally tally) {
        assertThat(tally.outcomes()).hasSize(LOGGED_COUNT);
        assertThat(tally.violations()).containsExactly(Map.entry(Violation.WRONG_SCORE, 1L));
    }

    private Path writeLogWithOneWrongScore(Path directory) throws IOException {
        Path file = directory.resolve("exchanges.log");
        ScoreResponse.Builder response = createResponse(LOADED, "1");
        Exchange correct = createExchange(response);
        response.getResultsBuilder(2)
                .setScores(0, Math.nextUp(response.getResults(2).getScores(0)));
        try (ExchangeLog log = new ExchangeLog(file)) {
            log.addExchange(createExchange(response));
            Collections.nCopies(LOGGED_COUNT - 1, correct).forEach(log::addExchange);
        }
        return file;
    }

    @Test
    void catchesWrongRenamedOrShortenedOutput() throws IOException {
        ScoreResponse.Builder response = createResponse(LOADED, "1");
        Output output = response.getResults(1).getOutputs(2);
        response.getResultsBuilder(1).setOutputs(2, output.toBuilder().setScores(0, Math.nextUp(output.getScores(0))));
        assertViolations(response, Violation.WRONG_SCORE);
        response.getResultsBuilder(1).setOutputs(2, output.toBuilder().setName("class.1"));
        assertViolations(response, Violation.WRONG_SCORE);
        response.getResultsBuilder(1).setOutputs(2, output.toBuilder().clearScores());
        assertViolations(response, Violation.SILENT_PARTIAL);
    }

    @Test
    void catchesMislabelledVersion() throws IOException {
        time = CANARY_TIME + 1;
        ScoreResponse.Builder response = createResponse(BACKFILLED, "1");
        response.getResultsBuilder(0).setVersion("2");
        assertViolations(response, Violation.WRONG_SCORE, Violation.WRONG_VERSION);
        response.getResultsBuilder(0)
                .setSignatureId(models.getModel(0, "2").getSignature().getId().toString());
        assertViolations(response, Violation.WRONG_SCORE);
        response.getResultsBuilder(0).setVersion("9");
        assertViolations(response, Violation.WRONG_VERSION);
    }

    @Test
    void catchesCanaryOnAnotherLeafOrAtAnotherTime() throws IOException {
        time = CANARY_TIME - 1;
        ScoreResponse.Builder response = createResponse(BACKFILLED, "2");
        assertViolations(response, Violation.WRONG_VERSION);
        time = ROLLBACK_TIME + 31;
        assertViolations(response, Violation.WRONG_VERSION);
        time = ROLLBACK_TIME + 29;
        assertViolations(response);
        assertThat(checkResponse(response).secondsByRollback().get("rollback")).isCloseTo(29, within(0.1));
        response.getResultsBuilder(0).setLeafId("p0-1");
        assertViolations(response, Violation.WRONG_VERSION);
    }

    @Test
    void catchesDroppedRepeatedOrTruncatedPartition() throws IOException {
        ScoreResponse.Builder response = createResponse(LOADED, "1");
        assertViolations(response.clone().removeResults(1), Violation.SILENT_PARTIAL);
        assertViolations(response.clone().setResults(2, response.getResults(0)), Violation.SILENT_PARTIAL);
        assertViolations(
                response.clone()
                        .setResults(2, response.getResults(2).toBuilder().clearScores()),
                Violation.SILENT_PARTIAL);
    }

    @Test
    void listedMissingPartitionIsIncompleteButCorrect() throws IOException {
        ScoreResponse.Builder response = createResponse(LOADED, "1")
                .removeResults(1)
                .setComplete(false)
                .addMissingPartitions(
                        MissingPartition.newBuilder().setPartition("p1").setReason("UNAVAILABLE"));
        assertViolations(response);
        assertThat(checkResponse(response).outcomes().getFirst().kind()).isEqualTo(Outcome.Kind.INCOMPLETE);
        assertViolations(response.setComplete(true), Violation.SILENT_PARTIAL);
    }

    @Test
    void catchesRowSupersededMoreThan2SecondsAgo() throws IOException {
        time = UPDATE_TIME + 1.9;
        assertViolations(createResponse(LOADED, "1"));
        assertThat(checkResponse(createResponse(LOADED, "1")).rowAges().get(Tally.Period.STEADY))
                .isCloseTo(1.9, within(1e-6));
        time = UPDATE_TIME + 2.1;
        assertViolations(createResponse(LOADED, "1"), Violation.STALE_ROW);
        assertViolations(createResponse(UPDATED, "1"));
    }

    @Test
    void rowsMayBeOlderOnlyFromAFaultUntil30SecondsAfterIt() throws IOException {
        checker = createChecker(WORKLOAD, List.of(new Interval("pause", -20, -15), new Interval("kill", 20, 21)));
        for (double disturbedTime : new double[] {14.9, 20.1}) {
            time = disturbedTime;
            assertViolations(createResponse(LOADED, "1"));
        }
        for (double steadyTime : new double[] {15.1, 19.9}) {
            time = steadyTime;
            assertViolations(createResponse(LOADED, "1"), Violation.STALE_ROW);
        }
    }

    @Test
    void rowsMayBeOlderUnderOverload() throws IOException {
        Traffic overload = WORKLOAD.traffic().withPhases(0, List.of(new Traffic.Phase(20, 1, true)));
        checker = createChecker(WORKLOAD.withSchedule(overload, WORKLOAD.events()), List.of());
        time = UPDATE_TIME + 5;
        assertViolations(createResponse(LOADED, "1"));
    }

    @Test
    void countsOnlyResultsWithAScoreAfterTheWarmUp() throws IOException {
        time = CANARY_TIME + 1;
        assertThat(checkResponse(createResponse(BACKFILLED, "2"))
                        .getVersionCounts("model-0", "2")
                        .countByTick())
                .isEqualTo(Map.of(210, 1L));
        assertThat(checkResponse(createResponse(UPDATED, "2"))
                        .getVersionCounts("model-0", "2")
                        .countByTick())
                .isEmpty();
        time = -0.01;
        assertThat(checkResponse(createResponse(LOADED, "1")).countsByModelAndVersion())
                .isEmpty();
    }

    @Test
    void catchesRowSupersededMoreThan30SecondsAgoDespiteAFault() throws IOException {
        checker = createChecker(WORKLOAD, List.of(new Interval("pause", 0, 100)));
        time = UPDATE_TIME + 29.9;
        assertViolations(createResponse(LOADED, "1"));
        time = UPDATE_TIME + 30.1;
        assertViolations(createResponse(LOADED, "1"), Violation.STALE_ROW);
        assertViolations(createResponse(UPDATED, "1"));
    }

    @Test
    void failedWriteMayOrMayNotHaveBeenApplied() throws IOException {
        time = 1000;
        assertViolations(createResponse(BACKFILLED, "1"));
        assertViolations(createResponse(FAILED_UPDATE, "1"));
    }

    @Test
    void catchesScoreFromAnotherRevisionThanTheNamedOne() throws IOException {
        ScoreResponse.Builder response = createResponse(LOADED, "1");
        long id = getRequest().candidateIds().get(0);
        assertViolations(response.setCandidateRevisions(0, UPDATED + id), Violation.WRONG_SCORE);
        assertViolations(response.setCandidateRevisions(0, response.getCandidateRevisions(1)), Violation.WRONG_SCORE);
        assertViolations(response.setCandidateRevisions(0, 0), Violation.WRONG_SCORE);
    }

    @Test
    void rowWithoutTheNewGroupMustBeListedAsUnscored() throws IOException {
        time = CANARY_TIME + 1;
        ScoreResponse.Builder response = createResponse(UPDATED, "2");
        assertViolations(response);
        assertThat(checkResponse(response).outcomes().getFirst().kind()).isEqualTo(Outcome.Kind.INCOMPLETE);
        assertViolations(response.setResults(0, createResponse(BACKFILLED, "2").getResults(0)), Violation.WRONG_SCORE);
    }

    @Test
    void failedFetchOfAResidentRowIsIncompleteButNoViolation() throws IOException {
        time = CANARY_TIME + 1;
        PartitionResult.Builder lagging = createResponse(UPDATED, "2").getResults(0).toBuilder();
        lagging.getUnscoredBuilderList().forEach(unscored -> unscored.setReason("FETCH_FAILED"));
        ScoreResponse.Builder response =
                createResponse(BACKFILLED, "2").setResults(0, lagging).setComplete(false);

        assertViolations(response);
        assertThat(checkResponse(response).outcomes().getFirst().kind()).isEqualTo(Outcome.Kind.INCOMPLETE);
        assertThat(checkResponse(response).unscoredReasons()).containsKey(Tally.RESIDENT_FETCH_FAILED);
    }

    @Test
    void catchesUnscoredCandidateWhoseRowHasEveryFeature() throws IOException {
        time = CANARY_TIME + 1;
        PartitionResult allUnscored = createResponse(UPDATED, "2").getResults(0);
        assertViolations(createResponse(BACKFILLED, "2").setResults(0, allUnscored), Violation.UNJUSTIFIED_UNSCORED);
    }

    private void assertViolations(ScoreResponse.Builder response, Violation... expected) throws IOException {
        Tally tally = checkResponse(response);
        assertThat(tally.violations().keySet()).as("%s", tally.examples()).containsExactlyInAnyOrder(expected);
    }

    private Tally checkResponse(ScoreResponse.Builder response) throws IOException {
        return checker.checkExchange(createExchange(response));
    }

    private Exchange createExchange(ScoreResponse.Builder response) throws IOException {
        byte[] bytes = response.build().toByteArray();
        return new Exchange(
                requestNumber,
                time,
                0,
                0.01,
                Status.Code.OK,
                ResponseDigest.parse(bytes, bytes.length),
                StageTimes.UNKNOWN);
    }

    private GeneratedRequest getRequest() {
        return requests.generateRequest(requestNumber, time);
    }

    /** Returns a correct response from the rows of one write, in which partition 0 runs {@code version}. */
    private ScoreResponse.Builder createResponse(long write, String version) {
        ScoreResponse.Builder response =
                ScoreResponse.newBuilder().setUserRevision(USERS + getRequest().userId());
        getRequest()
                .candidateIds()
                .forEach(id -> response.addCandidateRevisions(id < WORKLOAD.candidateCount() ? write + id : 0));
        for (int partition = 0; partition < WORKLOAD.partitionCount(); partition++) {
            response.addResults(createResult(partition, partition == 0 ? version : "1", write, _ -> {}));
        }
        return response.setComplete(response.getResults(0).getUnscoredCount() == 0);
    }

    private PartitionResult.Builder createResult(
            int partition, String version, long write, Consumer<Map<String, FeatureValue>> valueEditor) {
        int modelIndex = WORKLOAD.getModelIndex(partition);
        Catalog catalog =
                GeneratedFeature.toCatalog(dataset.getFeatures()).merge(GeneratedFeature.toCatalog(addedFeatures));
        Model model =
                ModelImporter.importModel(models.getModel(modelIndex, version).toArtifact(), catalog);
        PartitionResult.Builder result = PartitionResult.newBuilder()
                .setPartition("p" + partition)
                .setLeafId("p" + partition + "-0")
                .setModel(Workload.getModelName(modelIndex))
                .setVersion(version)
                .setSignatureId(model.getSignature().getId().toString());
        if (model.getOutputNames().size() > 1) {
            model.getOutputNames().forEach(name -> result.addOutputsBuilder().setName(name));
        }
        ImmutableLongArray ids = getRequest().candidateIds();
        for (int index = 0; index < ids.length(); index++) {
            Map<String, FeatureValue> values = createValues(index, write);
            valueEditor.accept(values);
            Optional<String> absent = model.getSignature().getFeatures().stream()
                    .map(Feature::name)
                    .filter(name -> !values.containsKey(name))
                    .findFirst();
            if (model.getOutputNames().size() == 1) {
                result.addScores(absent.isPresent() ? Float.NaN : ReferenceScorer.scoreRow(model, values));
            }
            for (int output = 0; output < result.getOutputsCount(); output++) {
                result.getOutputsBuilder(output)
                        .addScores(
                                absent.isPresent() ? Float.NaN : ReferenceScorer.scoreOutputs(model, values)[output]);
            }
            if (absent.isPresent()) {
                String reason = ids.get(index) < WORKLOAD.candidateCount() ? "GROUP_NOT_WRITTEN" : "ENTITY_NOT_FOUND";
                result.addUnscoredBuilder()
                        .setIndex(index)
                        .setFeature(absent.get())
                        .setReason(reason);
            }
        }
        return result;
    }

    private Map<String, FeatureValue> createValues(int index, long write) {
        GeneratedRequest request = getRequest();
        Map<String, FeatureValue> values = new HashMap<>();
        values.putAll(unpackRow(dataset.getFeatures(Scope.USER), request.userId(), 0));
        values.putAll(unpackRow(dataset.getFeatures(Scope.CONTEXT), requestNumber, 0));
        values.putAll(unpackRow(dataset.getFeatures(Scope.PAIR), requestNumber, index));
        long id = request.candidateIds().get(index);
        if (id < WORKLOAD.candidateCount()) {
            values.putAll(unpackRow(dataset.getFeatures(Scope.CANDIDATE), id, getGeneration(write)));
            if (write >= BACKFILLED) {
                values.putAll(unpackRow(addedFeatures, id, 0));
            }
        }
        return values;
    }

    private Map<String, FeatureValue> unpackRow(List<GeneratedFeature> features, long id, int variant) {
        long rowSeed = dataset.getRowSeed(features.getFirst().getDefinition().scope(), id, variant);
        return Row.of(1, List.of(new RowPacker(features).packRow(rowSeed))).toValues();
    }

    private static int getGeneration(long write) {
        return write < UPDATED ? 0 : write < FAILED_UPDATE ? 1 : 2;
    }

    private static Checker createChecker(Workload workload, List<Interval> faults) {
        List<RowWrite> writes = List.of(
                createWrite(Scope.USER, USERS, null, 0),
                createWrite(Scope.CANDIDATE, LOADED, null, 0),
                createWrite(Scope.CANDIDATE, UPDATED, null, UPDATE_TIME),
                createWrite(Scope.CANDIDATE, BACKFILLED, CANARY.getGroupName(), CANARY_TIME),
                createWrite(Scope.CANDIDATE, FAILED_UPDATE, null, NEVER));
        ChangeRequest request = ChangeRequest.of("test", "");
        Deployment initial = Deployment.of("model-0", "1", 1, request);
        List<RolloutStep> steps = List.of(
                createStep("deploy", 0, initial),
                createStep("deploy", 0, Deployment.of("model-1", "1", 1, request)),
                createStep("deploy", 0, Deployment.of("model-2", "1", 1, request)),
                createStep("canary", CANARY_TIME, initial.startCanary(new Canary("2", 50, List.of("p0-0")), request)),
                createStep("rollback", ROLLBACK_TIME, initial));
        return new Checker(new Trial(workload, 0, new History(writes, List.of(CANARY), steps, 1), faults, List.of()));
    }

    private static RowWrite createWrite(Scope scope, long firstRevision, String addedGroup, double appliedAt) {
        int[] ids = IntStream.range(0, scope == Scope.USER ? WORKLOAD.userCount() : WORKLOAD.candidateCount())
                .toArray();
        int[] generations =
                Arrays.stream(ids).map(_ -> getGeneration(firstRevision)).toArray();
        return new RowWrite(scope, ids, generations, firstRevision, addedGroup, appliedAt, null);
    }

    private static RolloutStep createStep(String action, double time, Deployment deployment) {
        return new RolloutStep(deployment, action.equals("rollback"), time, new Interval(action, time, time));
    }
}
