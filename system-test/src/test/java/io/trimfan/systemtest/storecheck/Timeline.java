package io.trimfan.systemtest.storecheck;

import static io.trimfan.systemtest.storecheck.StoreHistory.ABSENT;

import io.trimfan.systemtest.blackbox.Call;
import io.trimfan.systemtest.storecheck.StoreHistory.Change;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The states that one register may have had, and the changes that certainly replaced each.
 *
 * <p>An acknowledged change <em>supersedes</em> a state if it started after that state must have taken effect.
 * Concurrent changes therefore do not supersede each other, and either order of them is accepted.
 */
final class Timeline {
    /**
     * A value that the register may have had.
     *
     * @param earliestNanos no response before this time can have used it
     * @param latestNanos if it took effect, it did so by this time
     * @param change null for the state before the first change
     */
    record State(int stamp, long earliestNanos, long latestNanos, Change change) {}

    private final Map<Integer, List<State>> statesByStamp = new HashMap<>();
    private final NavigableMap<Long, List<Change>> acknowledgedByEndNanos = new TreeMap<>();

    /** {@code firstReadNanos} has, by stamp, the end of the first response that used a write whose call failed. */
    Timeline(List<Change> changes, Map<Integer, Long> firstReadNanos) {
        addState(new State(ABSENT, Long.MIN_VALUE, Long.MIN_VALUE, null));
        for (Change change : changes.stream()
                .sorted(Comparator.comparingLong(change -> change.call().startNanos()))
                .toList()) {
            Call call = change.call();
            long latestNanos =
                    call.isSuccessful() ? call.endNanos() : firstReadNanos.getOrDefault(change.stamp(), Long.MAX_VALUE);
            addState(new State(change.stamp(), call.startNanos(), latestNanos, change));
            if (call.isSuccessful()) {
                addAcknowledged(change);
            }
        }
    }

    /** Returns the states with {@code stamp} that can have existed at {@code nanos}, the newest first. */
    Stream<State> findStates(int stamp, long nanos) {
        return statesByStamp.getOrDefault(stamp, List.of()).reversed().stream()
                .filter(state -> state.earliestNanos <= nanos);
    }

    /** Returns the changes that superseded {@code state} and were acknowledged by {@code nanos}, the oldest first. */
    Stream<Change> findSupersedingChanges(State state, long nanos) {
        return state.latestNanos >= nanos
                ? Stream.empty()
                : findChangesBetween(state.latestNanos, nanos)
                        .filter(change -> change.call().startNanos() > state.latestNanos);
    }

    /** Returns the changes that were acknowledged after {@code fromNanos} and by {@code toNanos}. */
    Stream<Change> findChangesBetween(long fromNanos, long toNanos) {
        return acknowledgedByEndNanos.subMap(fromNanos, false, toNanos, true).values().stream()
                .flatMap(List::stream);
    }

    /** Whether the register may have been in {@code state} at some time between the two. */
    boolean isPossibleBetween(State state, long fromNanos, long toNanos) {
        return state.earliestNanos <= toNanos
                && findSupersedingChanges(state, fromNanos).findAny().isEmpty();
    }

    private void addState(State state) {
        statesByStamp.computeIfAbsent(state.stamp, _ -> new ArrayList<>(1)).add(state);
    }

    private void addAcknowledged(Change change) {
        acknowledgedByEndNanos
                .computeIfAbsent(change.call().endNanos(), _ -> new ArrayList<>(1))
                .add(change);
    }
}
