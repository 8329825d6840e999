package io.trimfan.store.valkey;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The latest durable commit of each recent epoch of each shard. Adding commits in any order and any number of times
 * gives the same result, so processes and servers can exchange them freely. Thread-safe.
 */
final class KnownCommits {
    private static final int MAX_EPOCH_COUNT = 8;

    @GuardedBy("this")
    private final Map<Integer, NavigableMap<Long, CommitPosition>> commitsBySlotAndEpoch = new HashMap<>();

    synchronized void addCommits(Collection<CommitPosition> commits) {
        for (CommitPosition commit : commits) {
            var commitsByEpoch = commitsBySlotAndEpoch.computeIfAbsent(commit.anchorSlot(), _ -> new TreeMap<>());
            commitsByEpoch.merge(commit.epoch(), commit, (a, b) -> a.number() > b.number() ? a : b);
            if (commitsByEpoch.size() > MAX_EPOCH_COUNT) {
                commitsByEpoch.pollFirstEntry();
            }
        }
    }

    synchronized List<CommitPosition> getCommits() {
        return commitsBySlotAndEpoch.values().stream()
                .flatMap(commitsByEpoch -> commitsByEpoch.values().stream())
                .toList();
    }

    /** Returns the commits that the owner of {@code slots} must have. */
    List<CommitPosition> getCommits(BitSet slots) {
        return getCommits().stream()
                .filter(commit -> slots.get(commit.anchorSlot()))
                .toList();
    }

    /** Returns the known number of {@code commit}'s epoch, or 0. */
    synchronized long getNumber(CommitPosition commit) {
        var commitsByEpoch = commitsBySlotAndEpoch.get(commit.anchorSlot());
        CommitPosition known = commitsByEpoch == null ? null : commitsByEpoch.get(commit.epoch());
        return known == null ? 0 : known.number();
    }
}
