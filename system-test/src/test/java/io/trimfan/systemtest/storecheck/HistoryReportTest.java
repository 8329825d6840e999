package io.trimfan.systemtest.storecheck;

import static io.trimfan.systemtest.storecheck.StoreHistory.ABSENT;
import static io.trimfan.systemtest.storecheck.StorePromise.EXACT_SCORES;
import static io.trimfan.systemtest.storecheck.StorePromise.NO_LOSS;
import static io.trimfan.systemtest.storecheck.StorePromise.NO_STALE_ROW;
import static io.trimfan.systemtest.storecheck.StorePromise.OWN_WRITES;
import static io.trimfan.systemtest.storecheck.StorePromise.PROMPT_CHANGES;
import static io.trimfan.systemtest.storecheck.StorePromise.READS_CONTINUE;
import static io.trimfan.systemtest.storecheck.StorePromise.WRITES_RESUME;
import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.systemtest.blackbox.Call;
import io.trimfan.systemtest.storecheck.StoreHistory.Change;
import io.trimfan.systemtest.storecheck.StoreHistory.Exchange;
import io.trimfan.systemtest.storecheck.StoreHistory.FaultWindow;
import io.trimfan.systemtest.storecheck.StoreHistory.Register;
import io.trimfan.systemtest.storecheck.StoreHistory.Severity;
import io.trimfan.systemtest.storecheck.StorePromise.Violation;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Gives the store check histories on both sides of each limit. Times are in seconds, and changes go to r0. */
class HistoryReportTest {
    private static final long ID = 17;
    private static final Register REGISTER = new Register(Group.CONTENT, ID);
    private static final int USER_STAMP = 999;

    private final StoreHistory history = new StoreHistory(1);

    @BeforeEach
    void writeAndReadFirstRow() {
        history.changes().add(new Change(new Register(Group.PROFILE, 0), USER_STAMP, "u", createCall("r0", 0, 0, 200)));
        addChange(1, 0, 1, 200);
        addRead("r1", 1.5, 1);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, ABSENT})
    void auditFindsLostWriteOrDeletion(int stamp) {
        addChange(stamp, 2, 3, 200);
        addAudit(4, stamp);
        assertThat(findBrokenPromises()).isEmpty();
        addAudit(4, 1);
        assertThat(findBrokenPromises()).containsExactly(NO_LOSS);
    }

    @Test
    void auditFindsLostEntity() {
        addAudit(4, ABSENT);
        assertThat(findBrokenPromises()).containsExactly(NO_LOSS);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void concurrentWritesMayEndInEitherOrder(int stamp) {
        addChange(2, 2, 5, 200);
        addChange(3, 3, 4, 200);
        addAudit(60, stamp);
        assertThat(findBrokenPromises()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void failedWriteMayTakeEffectOrNot(int stamp) {
        addChange(2, 2, 3, 503);
        addAudit(60, stamp);
        assertThat(findBrokenPromises()).isEmpty();
    }

    @Test
    void failedWriteTakesEffectOnlyOnce() {
        addChange(2, 2, 3, 503);
        addChange(3, 5, 6, 200);
        addAudit(60, 2);
        assertThat(findBrokenPromises()).isEmpty();
        addRead("r1", 4, 2);
        assertThat(findBrokenPromises()).containsExactly(NO_LOSS);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, ABSENT})
    void noFaultExcusesRowOlderThan30Seconds(int stamp) {
        addFault(Severity.STORE, 2, 100);
        addChange(stamp, 2, 3, 200);
        addRead("r1", 32.9, 1);
        assertThat(findBrokenPromises()).isEmpty();
        addRead("r1", 33.1, 1);
        assertThat(findBrokenPromises()).containsExactly(NO_STALE_ROW);
    }

    @Test
    void absenceIsUsableFor1Second() {
        addRead("r1", 1.9, ABSENT);
        assertThat(findBrokenPromises()).isEmpty();
        addRead("r1", 2.1, ABSENT);
        assertThat(findBrokenPromises()).containsExactly(NO_STALE_ROW);
    }

    @Test
    void healthyRootUsesChangeWithin2Seconds() {
        addFault(Severity.SINGLE, 20, 30);
        addChange(2, 2, 3, 200);
        addRead("r1", 4.9, 1);
        assertThat(findBrokenPromises()).isEmpty();
        addRead("r1", 5.1, 1);
        assertThat(findBrokenPromises()).containsExactly(PROMPT_CHANGES);
    }

    @Test
    void rootUsesItsOwnChangeAtOnce() {
        addChange(2, 2, 3, 200);
        addRead("r0", 2.9, 1);
        assertThat(findBrokenPromises()).isEmpty();
        addRead("r0", 3.1, 1);
        assertThat(findBrokenPromises()).containsExactly(OWN_WRITES);
    }

    @ParameterizedTest
    @CsvSource({"7, v7", "1.5, v1", "0, v1", "3, v3", "2, v1", "2, v9"})
    void scoreComesFromAnEarlierWriteWithTheNamedRevision(String score, String revision) {
        addChange(2, 2, 5, 200);
        addChange(3, 10, 11, 200);
        addResponse("r1", 3, "\"scores\":[" + score + "]", revision, false);
        assertThat(findBrokenPromises()).containsExactly(EXACT_SCORES);
    }

    @Test
    void revisionIsNeverReused() {
        history.changes().add(new Change(REGISTER, 2, "v1", createCall("r0", 2, 3, 200)));
        assertThat(findBrokenPromises()).containsExactly(EXACT_SCORES);
    }

    @ParameterizedTest
    @CsvSource({
        "SINGLE, 15, true",
        "STORE, 21.9, false",
        "STORE, 22.1, true",
        "ROOT, 15, true",
        "SHARD, 15, false",
        "MAJORITY, 15, true"
    })
    void failedFetchNeedsAnExcusingFault(Severity severity, double seconds, boolean isViolation) {
        addFault(severity, 10, 20);
        addResponse("r1", seconds, formatUnscored("FETCH_FAILED"), null, false);
        assertThat(findBrokenPromises()).isEqualTo(isViolation ? List.of(READS_CONTINUE) : List.of());
    }

    @ParameterizedTest
    @CsvSource({
        "SINGLE, 13, false",
        "SINGLE, 13.2, true",
        "STORE, 17.9, false",
        "MAJORITY, 17.9, false",
        "SHARD, 18.1, true"
    })
    void writesResumeWithin3Seconds(Severity severity, double resumeSeconds, boolean isViolation) {
        addFault(severity, 10, 15);
        addProbe(10, 200);
        addProbe(10.1, 503);
        addProbe(resumeSeconds, 200);
        assertThat(findBrokenPromises()).isEqualTo(isViolation ? List.of(WRITES_RESUME) : List.of());
    }

    @Test
    void faultOfAnotherShardExcusesNoFailedFetch() {
        history.faults().add(new FaultWindow("fault", Severity.SHARD, 1, toNanos(10), toNanos(20)));
        addResponse("r1", 15, formatUnscored("FETCH_FAILED"), null, false);
        assertThat(findBrokenPromises()).containsExactly(READS_CONTINUE);
    }

    @Test
    void writesThatNeverResumeAreFound() {
        addProbe(10, 200);
        addProbe(11, 503);
        addProbe(15, 503);
        assertThat(findBrokenPromises()).containsExactly(WRITES_RESUME);
    }

    @Test
    void absenceMayBeUnprovenOnlyWithoutAMajority() {
        addChange(ABSENT, 2, 3, 200);
        addFault(Severity.MAJORITY, 10, 20);
        addFault(Severity.SINGLE, 22, 25);
        addResponse("r1", 15, formatUnscored("FETCH_FAILED"), null, false);
        assertThat(findBrokenPromises()).isEmpty();
        addResponse("r1", 23, formatUnscored("FETCH_FAILED"), null, false);
        assertThat(findBrokenPromises()).containsExactly(READS_CONTINUE);
    }

    private List<StorePromise> findBrokenPromises() {
        return new HistoryReport(history, 0)
                .findViolations().stream().map(Violation::promise).distinct().toList();
    }

    /** Changes both groups of the candidate. */
    private void addChange(int stamp, double startSeconds, double endSeconds, int status) {
        String revision = stamp != ABSENT && status == 200 ? "v" + stamp : null;
        Call call = createCall("r0", startSeconds, endSeconds, status);
        Group.CANDIDATE_GROUPS.forEach(
                group -> history.changes().add(new Change(new Register(group, ID), stamp, revision, call)));
    }

    private void addProbe(double seconds, int status) {
        Register register = new Register(Group.CONTENT, EntityRange.PROBES.firstId());
        int stamp = 1000 + history.changes().size();
        history.changes().add(new Change(register, stamp, null, createCall("r0", seconds, seconds, status)));
    }

    private void addFault(Severity severity, double startSeconds, double endSeconds) {
        history.faults().add(new FaultWindow("fault", severity, 0, toNanos(startSeconds), toNanos(endSeconds)));
    }

    private void addRead(String root, double seconds, int stamp) {
        addResponse(root, seconds, formatResult(stamp), stamp == ABSENT ? null : "v" + stamp, false);
    }

    private void addAudit(double seconds, int stamp) {
        addResponse("r1", seconds, formatResult(stamp), stamp == ABSENT ? null : "v" + stamp, true);
    }

    private void addResponse(String root, double seconds, String result, String revision, boolean audit) {
        String body = """
                {"results":[{"partition":"check0",%1$s},{"partition":"check1",%1$s},{"partition":"check2","scores":[%2$d]}],
                 "user_revision":"u","candidate_revisions":[%3$s]}""".formatted(result, USER_STAMP, revision == null ? "null" : '"' + revision + '"');
        Call call = new Call(root, toNanos(seconds), toNanos(seconds + 0.01), 200, body);
        history.exchanges().add(new Exchange(0, List.of(ID), audit, call));
    }

    private static String formatResult(int stamp) {
        return stamp == ABSENT ? formatUnscored("ENTITY_NOT_FOUND") : "\"scores\":[" + stamp + "]";
    }

    private static String formatUnscored(String reason) {
        return "\"scores\":[null],\"unscored\":[{\"index\":0,\"reason\":\"" + reason + "\"}]";
    }

    private static Call createCall(String root, double startSeconds, double endSeconds, int status) {
        return new Call(root, toNanos(startSeconds), toNanos(endSeconds), status, "");
    }

    private static long toNanos(double seconds) {
        return Math.round(seconds * 1e9);
    }
}
