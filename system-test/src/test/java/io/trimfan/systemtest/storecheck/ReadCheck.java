package io.trimfan.systemtest.storecheck;

import static io.trimfan.systemtest.storecheck.StoreHistory.ABSENT;
import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import io.trimfan.systemtest.blackbox.Call;
import io.trimfan.systemtest.storecheck.StoreHistory.Change;
import io.trimfan.systemtest.storecheck.StoreHistory.Register;
import io.trimfan.systemtest.storecheck.StorePromise.Violation;
import io.trimfan.systemtest.storecheck.Timeline.State;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** Checks each read against the changes of its register: for loss, staleness and wrong scores. Thread-safe. */
final class ReadCheck {
    private static final long MAX_ROW_AGE_NANOS = SECONDS.toNanos(30);
    private static final long MAX_HEALTHY_ROW_AGE_NANOS = SECONDS.toNanos(2);
    private static final long MAX_ABSENCE_AGE_NANOS = SECONDS.toNanos(1);

    /** A promise that a read broke by using {@code state} after {@code change}. */
    private record Breach(StorePromise promise, State state, Change change) {}

    private final StoreHistory history;
    private final List<Read> reads;
    private final Map<Register, List<Change>> changesByRegister;
    private final Map<Integer, Long> firstReadNanos;
    private final Map<Register, Timeline> timelines = new ConcurrentHashMap<>();

    ReadCheck(StoreHistory history, List<Read> reads) {
        this.history = history;
        this.reads = reads;
        changesByRegister = history.changes().stream().collect(groupingBy(Change::register));
        Set<Integer> failedStamps = history.changes().stream()
                .filter(change -> change.stamp() != ABSENT && !change.call().isSuccessful())
                .map(Change::stamp)
                .collect(toSet());
        firstReadNanos = reads.stream()
                .filter(read -> failedStamps.contains(read.stamp()))
                .collect(toMap(Read::stamp, read -> read.getCall().endNanos(), Math::min));
    }

    /** Returns the first violation of each promise for each register. */
    List<Violation> findViolations() {
        record Key(Register register, StorePromise promise) {}
        Set<Key> reportedKeys = ConcurrentHashMap.newKeySet();
        return reads.stream()
                .filter(read -> read.stamp() != Read.FAILED)
                .flatMap(read -> checkRead(read).stream()
                        .filter(breach -> reportedKeys.add(new Key(read.register(), breach.promise)))
                        .map(breach -> new Violation(breach.promise, describeBreach(read, breach))))
                .toList();
    }

    /** Returns the longest time, without a fault, from an acknowledgement to a request that used an older value. */
    long measureMaxHealthyAgeNanos() {
        return reads.parallelStream()
                .filter(read -> read.stamp() > ABSENT)
                .mapToLong(read -> findStates(read)
                        .mapToLong(state -> findSupersedingChanges(read, state)
                                .filter(change -> isHealthySince(change, read))
                                .mapToLong(change -> getAgeNanos(change, read))
                                .findFirst()
                                .orElse(0))
                        .min()
                        .orElse(0))
                .max()
                .orElse(0);
    }

    /** Counts the failed writes that an audit found in place of a change that was sent after they had failed. */
    long countLateFailedWrites() {
        return reads.stream()
                .filter(read -> read.exchange().audit() && firstReadNanos.containsKey(read.stamp()))
                .filter(read -> findStates(read).allMatch(state -> {
                    long failureNanos = state.change().call().endNanos();
                    return state.earliestNanos() <= failureNanos
                            && getTimeline(read.register())
                                    .findChangesBetween(
                                            failureNanos, read.getCall().startNanos())
                                    .anyMatch(change -> change.call().startNanos() > failureNanos);
                }))
                .count();
    }

    /** Whether a root may have known the entity without one of its groups, which needs a proof under 1 s old. */
    boolean mayLackGroup(Read read) {
        Call call = read.getCall();
        return read.register().group().listGroupsOfScope().stream()
                .map(group -> getTimeline(new Register(group, read.register().id())))
                .anyMatch(timeline -> timeline.findStates(ABSENT, call.endNanos())
                        .anyMatch(state -> timeline.isPossibleBetween(
                                state, call.startNanos() - MAX_ABSENCE_AGE_NANOS, call.endNanos())));
    }

    // Several states can explain an absence. The read is judged by the most favorable one.
    private Optional<Breach> checkRead(Read read) {
        if (findStates(read).anyMatch(state -> checkState(read, state).isEmpty())) {
            return Optional.empty();
        }
        return findStates(read)
                .flatMap(state -> checkState(read, state).stream())
                .max(Comparator.comparing(breach -> breach.promise == StorePromise.PROMPT_CHANGES))
                .or(() -> Optional.of(new Breach(StorePromise.EXACT_SCORES, null, null)));
    }

    private Optional<Breach> checkState(Read read, State state) {
        return findSupersedingChanges(read, state)
                .map(change -> new Breach(findBrokenPromise(read, change), state, change))
                .filter(breach -> breach.promise != null)
                .min(Comparator.comparing(Breach::promise));
    }

    /** Returns the promise that {@code read} broke by not reflecting {@code change}, or null. */
    private StorePromise findBrokenPromise(Read read, Change change) {
        long ageNanos = getAgeNanos(change, read);
        if (read.exchange().audit()) {
            return StorePromise.NO_LOSS;
        }
        boolean missedNewGroup = read.stamp() == ABSENT && change.stamp() != ABSENT;
        if (ageNanos > (missedNewGroup ? MAX_ABSENCE_AGE_NANOS : MAX_ROW_AGE_NANOS)) {
            return StorePromise.NO_STALE_ROW;
        }
        if (change.call().root().equals(read.getCall().root())) {
            return StorePromise.OWN_WRITES;
        }
        return ageNanos > MAX_HEALTHY_ROW_AGE_NANOS && isHealthySince(change, read)
                ? StorePromise.PROMPT_CHANGES
                : null;
    }

    private Stream<State> findStates(Read read) {
        return getTimeline(read.register())
                .findStates(read.stamp(), read.getCall().endNanos());
    }

    private Stream<Change> findSupersedingChanges(Read read, State state) {
        return getTimeline(read.register())
                .findSupersedingChanges(state, read.getCall().startNanos());
    }

    private boolean isHealthySince(Change change, Read read) {
        return history.isHealthy(
                read.getCall().root(),
                change.call().startNanos(),
                read.getCall().endNanos());
    }

    private static long getAgeNanos(Change change, Read read) {
        return read.getCall().startNanos() - change.call().endNanos();
    }

    private Timeline getTimeline(Register register) {
        return timelines.computeIfAbsent(
                register, _ -> new Timeline(changesByRegister.getOrDefault(register, List.of()), firstReadNanos));
    }

    private String describeBreach(Read read, Breach breach) {
        String use = "%s: at %s, %s used %s (revision %s)"
                .formatted(
                        read.register(),
                        StoreHistory.formatTime(read.getCall().startNanos()),
                        read.getCall().root(),
                        read.stamp() == Read.INVALID ? "an invalid score" : describeStamp(read.stamp()),
                        read.revision());
        if (breach.state == null) {
            return use + ", which no call had written to it";
        }
        return "%s, from %s, although %s had superseded it %.1f s earlier"
                .formatted(
                        use,
                        breach.state.change() == null ? "before any change" : describeChange(breach.state.change()),
                        describeChange(breach.change),
                        getAgeNanos(breach.change, read) / 1e9);
    }

    private String describeChange(Change change) {
        Call call = change.call();
        return "%s (%s, status %d at %s)"
                .formatted(
                        change.stamp() == ABSENT ? "a deletion" : "the write of " + change.stamp(),
                        call.root(),
                        call.status(),
                        StoreHistory.formatTime(call.endNanos()));
    }

    private static String describeStamp(int stamp) {
        return stamp == ABSENT ? "its absence" : "stamp " + stamp;
    }
}
