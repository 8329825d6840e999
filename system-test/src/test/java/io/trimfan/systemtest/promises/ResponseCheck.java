package io.trimfan.systemtest.promises;

import com.fasterxml.jackson.databind.JsonNode;
import io.trimfan.systemtest.blackbox.Call;
import io.trimfan.systemtest.blackbox.JsonText;
import io.trimfan.systemtest.promises.History.Entity;
import io.trimfan.systemtest.promises.History.Exchange;
import io.trimfan.systemtest.promises.History.Version;
import io.trimfan.systemtest.promises.Promise.Violation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Checks the content of one successful response against the history. */
final class ResponseCheck {
    /** The payload size from which a root without row reuse calls sendfile: 64 KiB. */
    private static final long LARGE_PAYLOAD_BIT_COUNT = (64L << 10) * Byte.SIZE;

    /**
     * What a response contained.
     *
     * @param maxRowAgeNanos the longest time for which one of its rows had been superseded
     * @param observations the versions, reasons and other cases that occurred, which show what a run has exercised
     * @param failedTargets the missing partitions, and the store if a fetch failed
     */
    record Verdict(
            Exchange exchange,
            List<Violation> violations,
            int scoreCount,
            long maxRowAgeNanos,
            Set<String> observations,
            Set<String> failedTargets,
            Map<String, Long> requiredBitsByLeaf) {}

    private final History history;
    private final Exchange exchange;
    private final Request request;
    private final Call call;
    private final JsonNode response;
    private final RowCheck user;
    private final List<RowCheck> candidates = new ArrayList<>();
    private final List<Violation> violations = new ArrayList<>();
    private final Set<String> observations = new HashSet<>();
    private final Set<String> failedTargets = new HashSet<>();
    private final Map<String, Long> requiredBitsByLeaf = new HashMap<>();
    private int scoreCount;

    private ResponseCheck(History history, Exchange exchange) {
        this.history = history;
        this.exchange = exchange;
        request = exchange.request();
        call = exchange.call();
        response = JsonText.parse(call.body());
        user = new RowCheck(
                history,
                new Entity(Feature.USER, request.userId()),
                response.required("user_revision").textValue(),
                call);
        for (long id : request.candidateIds()) {
            String revision = response.required("candidate_revisions")
                    .required(candidates.size())
                    .textValue();
            candidates.add(new RowCheck(history, new Entity(Feature.CANDIDATE, id), revision, call));
        }
    }

    static Verdict checkExchange(History history, Exchange exchange) {
        return new ResponseCheck(history, exchange).checkResponse();
    }

    private Verdict checkResponse() {
        checkCoverage();
        Stream.concat(Stream.of(user), candidates.stream())
                .filter(row -> !row.isRevisionFresh())
                .forEach(row -> addViolation(Promise.FRESH_ROWS, row + " is stale or was never written"));
        response.required("results").forEach(this::checkResult);
        if (scoreCount > 0 && failedTargets.contains(History.STORE)) {
            observations.add("cached scores without the store");
        }
        if (call.root().equals(Cluster.PLAIN_ROOT)
                && requiredBitsByLeaf.values().stream().anyMatch(bitCount -> bitCount >= LARGE_PAYLOAD_BIT_COUNT)) {
            observations.add("large payload");
        }
        long maxRowAgeNanos =
                candidates.stream().mapToLong(RowCheck::getAgeNanos).reduce(user.getAgeNanos(), Math::max);
        return new Verdict(
                exchange, violations, scoreCount, maxRowAgeNanos, observations, failedTargets, requiredBitsByLeaf);
    }

    private void checkCoverage() {
        for (JsonNode missing : response.required("missing_partitions")) {
            failedTargets.add(missing.required("partition").asText());
            observations.add(missing.required("reason").asText());
        }
        List<String> partitions =
                response.findValuesAsText("partition").stream().sorted().toList();
        if (!partitions.equals(request.expectedPartitions())) {
            addViolation(
                    Promise.NO_SILENT_PARTIAL,
                    "lists partitions %s, expected %s".formatted(partitions, request.expectedPartitions()));
        }
        boolean complete = failedTargets.isEmpty()
                && response.findValues("unscored").stream().allMatch(JsonNode::isEmpty);
        if (response.required("complete").asBoolean() != complete) {
            addViolation(Promise.NO_SILENT_PARTIAL, "expected complete=" + complete);
        }
    }

    private void checkResult(JsonNode result) {
        String partition = result.required("partition").asText();
        String leaf = result.required("leaf_id").asText();
        String model = result.required("model").asText();
        String versionName = result.required("version").asText();
        Version version = history.versions().get(versionName);
        if (version == null
                || !version.signatureId().equals(result.required("signature_id").asText())
                || !model.equals(Request.MODEL_BY_PARTITION.get(partition))
                || !history.hasServedPartition(leaf, partition)) {
            addViolation(Promise.EXACT_SCORES, "the labels of a result do not match: %.160s".formatted(result));
            return;
        }
        observations.add(versionName);
        if (!VersionCheck.isVersionAllowed(history, exchange, partition, leaf, versionName)) {
            addViolation(
                    Promise.ROLLOUT_AND_ROLLBACK,
                    "%s used version %s, which was not selected for it".formatted(leaf, versionName));
        }
        JsonNode scores = result.required("scores");
        List<Integer> nullIndexes = IntStream.range(0, scores.size())
                .filter(index -> scores.get(index).isNull())
                .boxed()
                .toList();
        List<Integer> listedIndexes =
                result.findValues("index").stream().map(JsonNode::asInt).toList();
        if (scores.size() != candidates.size() || !nullIndexes.equals(listedIndexes)) {
            addViolation(
                    Promise.NO_SILENT_PARTIAL,
                    "%s has %d slots for %d candidates, with %s null and %s listed as unscored"
                            .formatted(partition, scores.size(), candidates.size(), nullIndexes, listedIndexes));
            return;
        }
        result.path("unscored").forEach(unscored -> checkUnscored(version.model(), unscored));
        for (int index = 0; index < scores.size(); index++) {
            if (!scores.get(index).isNull()) {
                checkScore(version.model(), leaf, index, scores.get(index).floatValue());
            }
        }
    }

    private void checkScore(LinearModel model, String leaf, int index, float score) {
        boolean firstScore = !requiredBitsByLeaf.containsKey(leaf);
        float expectedScore = LinearModel.BIAS;
        long requiredBitCount = 0;
        for (LinearModel.Term term : model.terms()) {
            Feature feature = term.feature();
            Long seed = findSeed(feature, index);
            if (seed == null
                    && feature.group().equals(Feature.COLD_START_GROUP)
                    && response.path("cold_start_indexes").valueStream().anyMatch(listed -> listed.asInt() == index)) {
                observations.add("cold start");
                checkAbsence(feature, index);
                seed = Feature.COLD_START_SEED;
            }
            if (seed == null) {
                addViolation(
                        Promise.NO_ABSENT_FEATURE,
                        "%s scored %s without '%s'".formatted(leaf, candidates.get(index), feature.name()));
                return;
            }
            float[] value = feature.generateValue(seed);
            expectedScore = term.addValue(expectedScore, value);
            requiredBitCount += firstScore || feature.isPerCandidate() ? feature.countRequiredBits(value) : 0;
        }
        scoreCount++;
        requiredBitsByLeaf.merge(leaf, requiredBitCount, Long::sum);
        if (Float.compare(score, expectedScore) != 0) {
            addViolation(
                    Promise.EXACT_SCORES,
                    "%s scored %s as %s, expected %s".formatted(leaf, candidates.get(index), score, expectedScore));
        }
    }

    private void checkUnscored(LinearModel model, JsonNode unscored) {
        int index = unscored.required("index").asInt();
        String reason = unscored.required("reason").asText();
        observations.add(reason);
        if (reason.equals("ENTITY_DELETED")) {
            if (!candidates.get(index).isDeletionFresh()) {
                addViolation(Promise.FRESH_ROWS, "%s is wrongly listed as deleted".formatted(candidates.get(index)));
            }
            return;
        }
        Feature feature = model.terms().stream()
                .map(LinearModel.Term::feature)
                .filter(read -> read.name().equals(unscored.path("feature").asText()))
                .findFirst()
                .orElse(null);
        // A root may know a row's revision, but have to fetch values that it has skipped or that a leaf lacks.
        boolean isFailedFetch = reason.equals("FETCH_FAILED");
        if (feature == null
                || (isFailedFetch
                        ? request.inlineSeeds().containsKey(feature.name())
                        : findSeed(feature, index) != null)
                || !isReasonPossible(reason, feature, index)) {
            addViolation(
                    Promise.NO_ABSENT_FEATURE, "%s is wrongly listed as %s".formatted(candidates.get(index), unscored));
        } else if (isFailedFetch) {
            failedTargets.add(History.STORE);
        } else if (feature.isStored()) {
            checkAbsence(feature, index);
        }
    }

    private boolean isReasonPossible(String reason, Feature feature, int index) {
        if (!feature.isStored()) {
            return reason.equals("FEATURE_NOT_SUPPLIED");
        }
        return reason.equals("FETCH_FAILED")
                || (!feature.group().equals(Feature.COLD_START_GROUP)
                        && reason.equals(getRow(feature, index).hasRow() ? "GROUP_NOT_WRITTEN" : "ENTITY_NOT_FOUND"));
    }

    private void checkAbsence(Feature feature, int index) {
        RowCheck row = getRow(feature, index);
        if (!row.isAbsenceFresh(feature.group())) {
            addViolation(
                    Promise.FRESH_ROWS,
                    "group '%s' of %s is treated as not written, but it was".formatted(feature.group(), row));
        }
    }

    private Long findSeed(Feature feature, int index) {
        Long inlineSeed = request.inlineSeeds().get(feature.name());
        if (inlineSeed != null) {
            return inlineSeed + (feature.isPerCandidate() ? index : 0);
        }
        return feature.isStored() ? getRow(feature, index).findSeed(feature.group()) : null;
    }

    private RowCheck getRow(Feature feature, int index) {
        return feature.isPerCandidate() ? candidates.get(index) : user;
    }

    private void addViolation(Promise promise, String message) {
        violations.add(new Violation(
                promise,
                "%s, request %s on %s: %s"
                        .formatted(exchange.phase(), response.path("request_id").asText(), call.root(), message)));
    }
}
