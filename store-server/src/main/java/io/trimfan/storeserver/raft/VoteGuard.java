package io.trimfan.storeserver.raft;

import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.trimfan.storeserver.raft.StopWitness.StopRecord;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a node whose disk may have lost data from breaking the promises that it made before it started. Thread-safe.
 *
 * <p>Raft assumes that a node remembers its votes and the entries that it acknowledged. A node cannot tell whether its
 * disk is an old copy, so at every start it reads the term and the last entry of all other voters, and takes the
 * greatest of each as its floor. Until then it does nothing. If the other voters' disks are intact:
 *
 * <ol>
 *   <li>A candidate stores its term before it requests votes, and a voter before it grants one. So every election
 *       that this node took part in has a term at or below the floor. It votes only above, and so never twice.
 *   <li>For the same reason, any leader that it promised to ignore is below the term floor, and it rejects those.
 *   <li>An entry that is committed with this node's copy is on another voter too, so the entry floor is at or after it.
 *       This node votes only for a log that reaches the floor, which is Raft's own rule for a log that ends there.
 * </ol>
 *
 * <p>A candidate votes for itself, so the rules apply to this node's own requests too. Any complete reading after the
 * start gives valid floors, and the lowest are kept. Otherwise an uncommitted entry that its only holder loses later
 * would block every election. docs/store-operations.md states the cost.
 *
 * <p>The position that this node left with a {@link StopWitness} when it last stopped is a valid pair of floors too. The guard
 * takes it only if the disk has reached it, so an old or empty disk still waits for all voters.
 */
final class VoteGuard {
    private final int nodeId;
    private final boolean isCreationPending;
    private final Map<Integer, LogState> latestStates = new HashMap<>();
    private Set<Integer> missingVoterIds = Set.of();
    private @Nullable StopRecord previousStop;
    private boolean open;
    private boolean sealed;
    private long termFloor;
    private LogPosition entryFloor = LogPosition.NONE;

    /** @param isCreationPending whether an operator has created the store and this node has seen no commit yet, so that it may start the shard's log */
    VoteGuard(int nodeId, boolean enabled, boolean isCreationPending) {
        this.nodeId = nodeId;
        this.isCreationPending = isCreationPending;
        open = !enabled;
    }

    /**
     * Records states that were read after this node started, its own included.
     *
     * @param isOverridden whether to open without the states of some voters, which may lose writes
     * @param expectedLogIds the shard's nodes that an override waits for, since they have a log or are loading one
     */
    synchronized void recordRound(PollRound round, boolean isOverridden, Set<Integer> expectedLogIds) {
        latestStates.putAll(round.states());
        LogState ownState = latestStates.get(nodeId);
        if (previousStop != null
                && ownState != null
                && ownState.term() >= previousStop.term()
                && ownState.lastEntry().compareTo(previousStop.lastEntry()) >= 0) {
            lowerFloors(previousStop.term(), previousStop.lastEntry());
        }
        PollRound.Leader leader = round.findConfirmedLeader();
        if (leader != null && !leader.state().collectVoterIds().contains(nodeId)) {
            // A listener has promised nothing, and a former voter's promises passed to its successor. But an old or
            // empty log
            // still lists a former voter, so two of them could elect each other without the floor.
            lowerFloors(leader.state().term(), new LogPosition(leader.state().term(), leader.commitIndex()));
            return;
        }
        // This node's own list of voters may be as old as its disk.
        Optional<LogState> newest = latestStates.values().stream()
                .filter(state -> !state.voterSets().isEmpty())
                .max(Comparator.comparing(LogState::lastEntry));
        if (newest.isEmpty()) {
            return;
        }
        Set<Integer> otherVoterIds = Sets.difference(newest.get().collectVoterIds(), Set.of(nodeId));
        missingVoterIds = Sets.difference(otherVoterIds, latestStates.keySet()).immutableCopy();
        // Empty voters would start a second log, whose entries have the terms and indexes of the first one's.
        // A listener's entries do not prevent that, since the floors are the voters'.
        boolean hasEntries = newest.get().collectVoterIds().stream()
                .map(latestStates::get)
                .anyMatch(state -> state != null && !state.lastEntry().equals(LogPosition.NONE));
        boolean mayOpen = missingVoterIds.isEmpty() && (hasEntries || isCreationPending || otherVoterIds.isEmpty());
        // A new shard may lose two disks before any node has an entry.
        boolean isUnused = missingVoterIds.isEmpty() && newest.get().lastEntry().equals(LogPosition.NONE);
        if (!mayOpen && !open && isOverridden && (hasEntries || isUnused)) {
            // Any of these may be a voter whose promotion the other logs lack.
            Set<Integer> unreadIds = Sets.difference(expectedLogIds, latestStates.keySet());
            missingVoterIds = new TreeSet<>(Sets.union(missingVoterIds, unreadIds));
            mayOpen = unreadIds.isEmpty();
        }
        if (mayOpen) {
            Collection<LogState> others =
                    Maps.filterKeys(latestStates, otherVoterIds::contains).values();
            lowerFloors(
                    others.stream().mapToLong(LogState::term).max().orElse(0),
                    others.stream()
                            .map(LogState::lastEntry)
                            .max(Comparator.naturalOrder())
                            .orElse(LogPosition.NONE));
        }
    }

    /** Takes effect at the next {@link #recordRound}. */
    synchronized void recordPreviousStop(StopRecord stop) {
        previousStop = stop;
    }

    /** Rejects every later vote and leader. */
    synchronized void seal() {
        sealed = true;
    }

    /**
     * Returns floors for this node's next start, or null if this guard never had any for the promises of earlier starts.
     *
     * @param finalState read after {@link #seal} and after the last request that passed this guard
     */
    synchronized @Nullable StopRecord createStopRecord(LogState finalState) {
        return open
                ? new StopRecord(
                        Math.max(termFloor, finalState.term()), Comparators.max(entryFloor, finalState.lastEntry()))
                : null;
    }

    private void lowerFloors(long term, LogPosition entry) {
        termFloor = open ? Math.min(termFloor, term) : term;
        entryFloor = open ? Comparators.min(entryFloor, entry) : entry;
        open = true;
    }

    /** Closes the guard and forgets what it has read, so that an override also drops the floors of a voter that is gone. */
    synchronized void forgetStates() {
        latestStates.clear();
        open = false;
    }

    synchronized boolean isOpen() {
        return open;
    }

    synchronized Set<Integer> getMissingVoterIds() {
        return missingVoterIds;
    }

    synchronized boolean allowsLeader(long leaderTerm) {
        return open && !sealed && leaderTerm >= termFloor;
    }

    /** A pre-vote binds nobody, and its response is how a candidate learns of a later term. */
    synchronized boolean allowsPreVote(LogPosition candidateLastEntry) {
        return open && !sealed && candidateLastEntry.compareTo(entryFloor) >= 0;
    }

    synchronized boolean allowsVote(long candidateTerm, LogPosition candidateLastEntry) {
        return allowsPreVote(candidateLastEntry) && candidateTerm > termFloor;
    }
}
