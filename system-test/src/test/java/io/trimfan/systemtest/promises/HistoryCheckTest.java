package io.trimfan.systemtest.promises;

import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.systemtest.blackbox.Call;
import io.trimfan.systemtest.blackbox.JsonText;
import io.trimfan.systemtest.promises.History.ByteWindow;
import io.trimfan.systemtest.promises.History.Entity;
import io.trimfan.systemtest.promises.History.Exchange;
import io.trimfan.systemtest.promises.History.Outage;
import io.trimfan.systemtest.promises.History.Rollout;
import io.trimfan.systemtest.promises.History.RowChange;
import io.trimfan.systemtest.promises.History.Version;
import io.trimfan.systemtest.promises.Promise.Violation;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Shows that each rule about time and outages can fail, and that an outage excuses only what it should. */
class HistoryCheckTest {
    private static final int DEADLINE_MILLIS = 120;
    private static final long ROW_SEED = 5;
    private static final LinearModel MODEL = LinearModel.of(Set.of("like_count"), new SplittableRandom(1));
    private static final Request REQUEST =
            new Request(0, List.of(1L), Map.of("partitions", List.of("p2")), List.of("p2"), Map.of());

    private final History history = new History();

    @BeforeEach
    void deployModel() {
        Stream.of("s1", "s2").forEach(version -> history.versions().put(version, new Version("signature", MODEL)));
        Stream.of("leaf-1", "leaf-2").forEach(leaf -> history.recordPartition(leaf, "p2", 0));
        history.recordPartition("leaf-3", "p0", 0);
        addRollout(0, "s1");
        addWrite(0, "first");
    }

    @Test
    void correctResponseViolatesNothing() {
        assertThat(checkCall(createAnswer(100, "leaf-1", "s1"))).isEmpty();
    }

    @Test
    void leafOfAnotherPartitionIsDetected() {
        assertThat(checkCall(createAnswer(100, "leaf-3", "s1"))).containsExactly(Promise.EXACT_SCORES);
    }

    @Test
    void lateResponseIsExcusedOnlyByItsOwnRoot() {
        Call answer = createAnswer(100, "leaf-1", "s1");
        Call lateAnswer = new Call("r0", toNanos(100), toNanos(100.121), 200, answer.body());
        addOutage("r1", 90, 110);
        assertThat(checkCall(lateAnswer)).containsExactly(Promise.DEADLINE);
        addOutage("r0", 90, 110);
        assertThat(checkCall(lateAnswer)).isEmpty();
    }

    @Test
    void missingPartitionIsExcusedOnlyWhileAllItsReplicasAreOut() {
        addOutage("leaf-1", 90, 110);
        addOutage("leaf-3", 90, 110);
        assertThat(checkCall(createMissingAnswer(100))).containsExactly(Promise.AVAILABILITY);
        addOutage("leaf-2", 90, 99);
        assertThat(checkCall(createMissingAnswer(100))).isEmpty();
        assertThat(checkCall(createMissingAnswer(101.1))).containsExactly(Promise.AVAILABILITY);
    }

    @Test
    void failedCallOfTheJavaClientIsExcusedOnlyWithoutAnyRoot() {
        Call call = new Call(History.JAVA_CLIENT, toNanos(100), toNanos(100.01), 0, "UNAVAILABLE");
        addOutage("r0", 90, 110);
        addOutage("r1", 90, 110);
        assertThat(checkCall(call)).containsExactly(Promise.AVAILABILITY);
        addOutage("r2", 90, 110);
        assertThat(checkCall(call)).isEmpty();
    }

    @Test
    void failedCommandIsExcusedOnlyWithoutAMajorityOfTheRegistry() {
        history.failedCommands().add(new Call("rollout rollback", toNanos(95), toNanos(96), 1, "timeout"));
        addOutage("registry-1", 90, 110);
        assertThat(checkCall(createAnswer(100, "leaf-1", "s1"))).containsExactly(Promise.AVAILABILITY);
        addOutage("registry-2", 90, 110);
        assertThat(checkCall(createAnswer(100, "leaf-1", "s1"))).isEmpty();
    }

    @Test
    void supersededRowHasTwoSecondsWithoutAFaultAndThirtyWithOne() {
        addWrite(100, "second");
        addOutage("leaf-2", 90, 140);
        assertThat(checkCall(createAnswer(101.9, "leaf-1", "s1"))).isEmpty();
        assertThat(checkCall(createAnswer(102.1, "leaf-1", "s1"))).containsExactly(Promise.PROMPT_CHANGES);
        addOutage("publisher-1", 90, 140);
        assertThat(checkCall(createAnswer(129.9, "leaf-1", "s1"))).isEmpty();
        assertThat(checkCall(createAnswer(130.1, "leaf-1", "s1"))).containsExactly(Promise.FRESH_ROWS);
    }

    @Test
    void auditDetectsALostWrite() {
        addWrite(100, "second");
        assertThat(checkCall(History.AUDIT_PHASE, createAnswer(101, "leaf-1", "s1")))
                .containsExactly(Promise.NO_LOSS);
    }

    @Test
    void onlyALeafThatDidNotConfirmARollbackHasThirtySeconds() {
        addRollout(100, "s2", "leaf-2");
        assertThat(checkCall(createAnswer(101.9, "leaf-1", "s1"))).isEmpty();
        assertThat(checkCall(createAnswer(102.1, "leaf-1", "s1"))).containsExactly(Promise.ROLLOUT_AND_ROLLBACK);
        assertThat(checkCall(createAnswer(129.9, "leaf-2", "s1"))).isEmpty();
        assertThat(checkCall(createAnswer(130.1, "leaf-2", "s1"))).containsExactly(Promise.ROLLOUT_AND_ROLLBACK);
    }

    @Test
    void rollbackHasNoBoundWhileNeitherRootNorLeafCanHearOfIt() {
        addRollout(100, "s2", "leaf-2");
        addOutage("leaf-2", 90, 200);
        assertThat(checkCall(createAnswer(150, "leaf-2", "s1"))).containsExactly(Promise.ROLLOUT_AND_ROLLBACK);
        addOutage("r0", 90, 200);
        assertThat(checkCall(createAnswer(150, "leaf-2", "s1"))).isEmpty();
    }

    @Test
    void bytesAboveTheBoundAreDetected() {
        // The model reads one int32.
        history.byteWindows().add(new ByteWindow("load", Map.of("leaf-1", 4.3)));
        assertThat(checkCall(createAnswer(100, "leaf-1", "s1"))).isEmpty();
        history.byteWindows().add(new ByteWindow("load", Map.of("leaf-1", 4.5)));
        assertThat(checkCall(createAnswer(100, "leaf-1", "s1"))).containsExactly(Promise.BYTE_BOUND);
    }

    private List<Promise> checkCall(Call call) {
        return checkCall("load", call);
    }

    private List<Promise> checkCall(String phase, Call call) {
        history.exchanges().clear();
        history.exchanges().add(new Exchange(phase, REQUEST, call));
        HistoryCheck check = new HistoryCheck(history, DEADLINE_MILLIS);
        return Stream.concat(check.findViolations().stream(), check.checkRowAges().stream())
                .map(Violation::promise)
                .toList();
    }

    /** Returns a correct score of the revision "first". */
    private static Call createAnswer(double seconds, String leaf, String version) {
        LinearModel.Term term = MODEL.terms().getFirst();
        float score = term.addValue(LinearModel.BIAS, term.feature().generateValue(ROW_SEED));
        return createCall(
                seconds,
                true,
                JsonText.toText(List.of(Map.of(
                        "partition",
                        "p2",
                        "model",
                        "share",
                        "version",
                        version,
                        "signature_id",
                        "signature",
                        "leaf_id",
                        leaf,
                        "scores",
                        List.of(score)))),
                "[]");
    }

    private static Call createMissingAnswer(double seconds) {
        return createCall(
                seconds, false, "[]", JsonText.toText(List.of(Map.of("partition", "p2", "reason", "UNAVAILABLE"))));
    }

    private static Call createCall(double seconds, boolean isComplete, String results, String missingPartitions) {
        String body = """
                {"complete":%b,"results":%s,"missing_partitions":%s,"user_revision":null,"candidate_revisions":["first"]}
                """.formatted(isComplete, results, missingPartitions);
        return new Call("r0", toNanos(seconds), toNanos(seconds + 0.01), 200, body);
    }

    private void addWrite(double seconds, String revision) {
        history.getChanges(new Entity(Feature.CANDIDATE, 1))
                .add(new RowChange(
                        new Call("r1", toNanos(seconds), toNanos(seconds), 200, ""),
                        revision,
                        Map.of(Feature.COLD_START_GROUP, ROW_SEED)));
    }

    private void addRollout(double seconds, String version, String... unconvergedLeaves) {
        history.rollouts()
                .add(new Rollout(
                        "share",
                        toNanos(seconds),
                        toNanos(seconds),
                        version,
                        null,
                        List.of(),
                        0,
                        List.of(unconvergedLeaves)));
    }

    private void addOutage(String target, double startSeconds, double endSeconds) {
        history.outages().add(new Outage(target, toNanos(startSeconds), toNanos(endSeconds)));
    }

    private static long toNanos(double seconds) {
        return (long) (seconds * 1e9);
    }
}
