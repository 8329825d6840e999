package io.trimfan.bench.check;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Lists;
import com.google.errorprone.annotations.FormatMethod;
import io.trimfan.api.v1.MissingPartition;
import io.trimfan.api.v1.Output;
import io.trimfan.api.v1.PartitionResult;
import io.trimfan.api.v1.ScoreResponse;
import io.trimfan.api.v1.UnscoredCandidate;
import io.trimfan.bench.check.RowRevisionIndex.RowVersion;
import io.trimfan.bench.driver.Cause;
import io.trimfan.bench.driver.Exchange;
import io.trimfan.bench.driver.ResponseDigest.ScoreChecksum;
import io.trimfan.bench.generator.GeneratedRequest;
import io.trimfan.bench.history.RolloutStep;
import io.trimfan.bench.history.RowWrite;
import io.trimfan.bench.history.Trial;
import io.trimfan.bench.workload.Workload;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The checks of one response. */
final class ResponseCheck {
    /** The store's clock times a TTL, and it advances in steps. */
    private static final double STORE_CLOCK_ERROR_SECONDS = 0.1;

    private final Checker checker;
    private final Workload workload;
    private final Exchange exchange;
    private final ScoreResponse response;
    private final GeneratedRequest request;
    private final int candidateCount;
    private final double sentAt;
    private final double receivedAt;
    private final Tally.Period period;
    private final Tally tally = Tally.createEmpty();
    private final List<@Nullable RowVersion> candidateRows = new ArrayList<>();
    private final Set<Long> checkedAbsences = new HashSet<>();
    private @Nullable RowVersion userRow;
    private boolean complete = true;
    private long requiredBytes;
    private long unionBytes;

    /** A result whose version is known, so that its scores can be checked. */
    private record Answer(PartitionResult result, ScoreChecksum checksum, ReferenceModel model) {}

    ResponseCheck(Checker checker, Exchange exchange, ScoreResponse response) {
        this.checker = checker;
        this.exchange = exchange;
        this.response = response;
        workload = checker.trial.workload();

        request = checker.requests.generateRequest(exchange.requestNumber(), exchange.scheduledAt());
        candidateCount = request.candidateIds().length();
        sentAt = checker.trial.origin() + exchange.scheduledAt();
        receivedAt = sentAt + exchange.latency();
        period = checker.disturbances.stream().anyMatch(interval -> interval.overlaps(sentAt, receivedAt))
                ? Tally.Period.DISTURBED
                : Tally.Period.STEADY;
    }

    Tally runChecks() {
        Outcome.Kind kind = switch (exchange.status()) {
            case OK -> checkResponse();
            case RESOURCE_EXHAUSTED -> Outcome.Kind.REFUSED;
            case DEADLINE_EXCEEDED, CANCELLED -> Outcome.Kind.TIMED_OUT;
            default -> Outcome.Kind.FAILED;
        };
        if (!kind.hasResponse()) {
            tally.failureStatuses().put(exchange.status().name(), 1L);
        }
        if (kind != Outcome.Kind.COMPLETE && exchange.scheduledAt() >= 0) {
            Cause cause = Attribution.findCause(kind, exchange, response);
            tally.causes().put(cause.toString(), 1L);
            if (cause == Cause.LEAF) {
                tally.slowLeaves().put(exchange.stages().slowestLeaf(), 1L);
            }
        }
        if (exchange.scheduledAt() >= 0) {
            tally.stages().addRequest(exchange.latency() * 1000, exchange.stages());
        }
        Outcome outcome = new Outcome(
                exchange.scheduledAt(),
                (float) (exchange.sendDelay() * 1000),
                (float) (exchange.latency() * 1000),
                kind,
                requiredBytes,
                unionBytes);
        tally.outcomes().add(outcome);
        if (!outcome.overlapsMeasurement()) {
            tally.requiredBytesByPartition().clear();
        }
        return tally;
    }

    private Outcome.Kind checkResponse() {
        resolveRows();
        List<Answer> answers = checkCoverage();
        Set<ReferenceModel> models = answers.stream().map(Answer::model).collect(toSet());
        ExpectedScores expected = new ExpectedScores(
                checker.dataset, checker.layout, checker.blocks.get(), models, request, userRow, candidateRows);
        for (Answer answer : answers) {
            checkScores(answer, expected.getScores(answer.model()));
            long byteCount = expected.getRequiredBytes(answer.model());
            tally.requiredBytesByPartition().put(answer.result().getPartition(), byteCount);
            requiredBytes += byteCount;
        }
        unionBytes = expected.getUnionBytes() * answers.size();
        if (exchange.latency() * 1000 > workload.traffic().deadlineMillis()) {
            return Outcome.Kind.LATE;
        }
        return complete ? Outcome.Kind.COMPLETE : Outcome.Kind.INCOMPLETE;
    }

    private void resolveRows() {
        userRow = resolveRow(Scope.USER, request.userId(), response.getUserRevision());
        int revisionCount = response.getCandidateRevisionsCount();
        if (revisionCount != candidateCount) {
            addViolation(Violation.SILENT_PARTIAL, "%d revisions for %d candidates", revisionCount, candidateCount);
        }
        for (int index = 0; index < candidateCount; index++) {
            long revision = index < revisionCount ? response.getCandidateRevisions(index) : 0;
            candidateRows.add(resolveRow(Scope.CANDIDATE, request.candidateIds().get(index), revision));
        }
    }

    private @Nullable RowVersion resolveRow(Scope scope, long id, long revision) {
        RowVersion row = checker.rows.findRow(scope, id, revision);
        if (row == null && revision != 0) {
            addViolation(Violation.WRONG_SCORE, "%s %d never had revision %d", scope, id, revision);
        } else if (row != null && row.getSupersededAt() < sentAt) {
            checkAge(
                    scope,
                    id,
                    "was superseded or expired",
                    sentAt - row.getSupersededAt(),
                    Trial.ROW_AGE_LIMIT_SECONDS);
        }
        return row;
    }

    private void checkAge(Scope scope, long id, String change, double seconds, double steadyLimit) {
        tally.rowAges().merge(period, seconds, Math::max);
        double limit = period == Tally.Period.STEADY ? steadyLimit : Trial.PROPAGATION_LIMIT_SECONDS;
        if (seconds > limit) {
            addViolation(
                    Violation.STALE_ROW,
                    "%s %d %s %.2f s before, expected at most %.0f s",
                    scope,
                    id,
                    change,
                    seconds,
                    limit);
        }
    }

    /** Checks that every partition is listed exactly once, and returns the results with a known version. */
    private List<Answer> checkCoverage() {
        Map<String, Integer> modelIndexByUnlisted = new HashMap<>();
        for (int index = 0; index < workload.partitionCount(); index++) {
            modelIndexByUnlisted.put(Workload.getPartitionName(index), workload.getModelIndex(index));
        }
        List<Answer> answers = new ArrayList<>();
        boolean listsAbsence = response.getMissingPartitionsCount() > 0;
        for (int index = 0; index < response.getResultsCount(); index++) {
            PartitionResult result = response.getResults(index);
            listsAbsence |= result.getUnscoredCount() > 0;
            Integer modelIndex = modelIndexByUnlisted.remove(result.getPartition());
            ReferenceModel model = modelIndex == null ? null : checkVersion(result, modelIndex);
            if (model != null) {
                answers.add(new Answer(result, exchange.digest().checksums().get(index), model));
            }
        }
        for (MissingPartition missing : response.getMissingPartitionsList()) {
            modelIndexByUnlisted.remove(missing.getPartition());
            tally.missingReasons().merge(missing.getReason(), 1L, Long::sum);
            complete = false;
        }
        int listedCount = response.getResultsCount() + response.getMissingPartitionsCount();
        if (!modelIndexByUnlisted.isEmpty() || listedCount != workload.partitionCount()) {
            addViolation(
                    Violation.SILENT_PARTIAL,
                    "%d entries for %d partitions, and none for %s",
                    listedCount,
                    workload.partitionCount(),
                    modelIndexByUnlisted.keySet());
        } else if (response.getComplete() == listsAbsence) {
            addViolation(
                    Violation.SILENT_PARTIAL,
                    "complete=%s contradicts the missing and unscored lists",
                    response.getComplete());
        }
        return answers;
    }

    private @Nullable ReferenceModel checkVersion(PartitionResult result, int modelIndex) {
        ReferenceModel model = checker.models.get(modelIndex, result.getVersion());
        if (model == null || !result.getModel().equals(Workload.getModelName(modelIndex))) {
            addViolation(Violation.WRONG_VERSION, "%s was never deployed to its partition", describeResult(result));
            return null;
        }
        if (!result.getSignatureId().equals(model.getSignatureId())) {
            addViolation(
                    Violation.WRONG_VERSION,
                    "%s has signature %s, expected %s",
                    describeResult(result),
                    result.getSignatureId(),
                    model.getSignatureId());
        }
        if (!checker.timeline.isAllowed(result, sentAt, receivedAt)) {
            addViolation(
                    Violation.WRONG_VERSION, "%s was not selected for that leaf at that time", describeResult(result));
        }
        checker.timeline
                .findPendingRollback(result, receivedAt)
                .map(RolloutStep::lastAttempt)
                .ifPresent(rollback ->
                        tally.secondsByRollback().put(rollback.description(), receivedAt - rollback.start()));
        return model;
    }

    private void checkScores(Answer answer, float[][] expectedByOutput) {
        PartitionResult result = answer.result();
        List<String> outputNames = Lists.transform(result.getOutputsList(), Output::getName);
        if (!outputNames.equals(answer.model().getOutputNames())) {
            addViolation(
                    Violation.WRONG_SCORE,
                    "%s has the outputs %s, expected %s",
                    describeResult(result),
                    outputNames,
                    answer.model().getOutputNames());
            return;
        }
        int scoreCount = answer.checksum().scoreCount() + result.getScoresCount();
        if (scoreCount != candidateCount * expectedByOutput.length) {
            addViolation(
                    Violation.SILENT_PARTIAL,
                    "%s has %d scores for %d candidates",
                    describeResult(result),
                    scoreCount,
                    candidateCount);
            return;
        }
        BitSet listed = checkUnscored(answer);
        ByteBuffer bytes = ByteBuffer.allocate(scoreCount * Float.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        for (float[] expected : expectedByOutput) {
            for (int index = 0; index < candidateCount; index++) {
                if (Float.isNaN(expected[index]) && !listed.get(index)) {
                    addViolation(
                            Violation.WRONG_SCORE,
                            "%s does not list index %d, which has an absent feature",
                            describeResult(result),
                            index);
                    return;
                }
                bytes.putFloat(listed.get(index) ? Float.NaN : expected[index]);
            }
        }
        if (!ScoreChecksum.of(bytes.array(), 0, bytes.capacity()).equals(answer.checksum())) {
            addViolation(Violation.WRONG_SCORE, "%s differs from the reference", describeResult(result));
        }
        tally.scoreCountByLeaf().merge(result.getLeafId(), (long) candidateCount - listed.cardinality(), Long::sum);
        if (exchange.scheduledAt() >= 0 && listed.cardinality() < candidateCount) {
            tally.getVersionCounts(result.getModel(), result.getVersion()).addResult(exchange.scheduledAt());
        }
    }

    /** Returns the indexes that the result lists as unscored. */
    private BitSet checkUnscored(Answer answer) {
        BitSet listed = new BitSet();
        for (UnscoredCandidate unscored : answer.result().getUnscoredList()) {
            int index = unscored.getIndex();
            boolean validIndex = index >= listed.length() && index < candidateCount;
            if (!validIndex || !isJustified(unscored, answer.model())) {
                addViolation(
                        Violation.UNJUSTIFIED_UNSCORED,
                        "%s lists index %d as %s for feature '%s'",
                        describeResult(answer.result()),
                        index,
                        unscored.getReason(),
                        unscored.getFeature());
            }
            if (validIndex) {
                listed.set(index);
                if (!checkAbsence(index, unscored.getReason())) {
                    complete = false;
                }
            }
            tally.unscoredReasons().merge(unscored.getReason(), 1L, Long::sum);
        }
        return listed;
    }

    // The driver supplies every inline feature, and generated models have finite scores, so no other reason applies.
    private boolean isJustified(UnscoredCandidate unscored, ReferenceModel model) {
        Feature feature = model.findFeature(unscored.getFeature());
        if (feature == null || !feature.scope().isStored()) {
            return false;
        }
        RowVersion row = feature.scope() == Scope.USER ? userRow : candidateRows.get(unscored.getIndex());
        boolean mayLackGroup = row == null || !row.mustHaveGroup(feature.group());
        return switch (unscored.getReason()) {
            case "ENTITY_NOT_FOUND" ->
                feature.scope() == Scope.CANDIDATE && row == null && !isLoadedCandidate(unscored.getIndex());
            case "GROUP_NOT_WRITTEN" -> row != null && mayLackGroup;
            case "FETCH_FAILED" -> mayLackGroup || tryCountResidentFetchFailure(feature);
            default -> false;
        };
    }

    /**
     * A resident row keeps its revision in the response, although a lagging leaf needed values that were not fetched. Returns false for a
     * user's feature. A response does not say which rows are resident, so the report checks that the run had any.
     */
    private boolean tryCountResidentFetchFailure(Feature feature) {
        if (feature.scope() != Scope.CANDIDATE) {
            return false;
        }
        tally.unscoredReasons().merge(Tally.RESIDENT_FETCH_FAILED, 1L, Long::sum);
        return true;
    }

    /** Checks the age of a reported absence. Returns false if the candidate exists, and has no score for another reason. */
    private boolean checkAbsence(int index, String reason) {
        long id = request.candidateIds().get(index);
        RowWrite creation = checker.rows.findCreation(id);
        if (creation == null) {
            return !isLoadedCandidate(index);
        }
        RowWrite.Expiry expiry = requireNonNull(creation.expiry());
        if (sentAt <= creation.appliedAt()
                || receivedAt >= expiry.submittedAt() + expiry.ttlSeconds() - STORE_CLOCK_ERROR_SECONDS) {
            return true;
        }
        if (!reason.equals("ENTITY_NOT_FOUND")) {
            return false;
        }
        if (checkedAbsences.add(id)) {
            checkAge(
                    Scope.CANDIDATE,
                    id,
                    "is listed as absent, but was created",
                    sentAt - creation.appliedAt(),
                    Trial.ABSENCE_AGE_LIMIT_SECONDS);
        }
        return true;
    }

    private boolean isLoadedCandidate(int index) {
        return request.candidateIds().get(index) < workload.candidateCount();
    }

    private static String describeResult(PartitionResult result) {
        return "%s version %s on leaf %s".formatted(result.getModel(), result.getVersion(), result.getLeafId());
    }

    @FormatMethod
    private void addViolation(Violation violation, String format, Object... arguments) {
        complete = false;
        tally.violations().merge(violation, 1L, Long::sum);
        tally.examples()
                .computeIfAbsent(
                        violation,
                        _ -> "request %s at %.3f s: %s"
                                .formatted(
                                        response.getRequestId(),
                                        exchange.scheduledAt(),
                                        String.format(format, arguments)));
    }
}
