package io.trimfan.bench.check;

import com.google.common.collect.Sets;
import io.trimfan.bench.history.RowWrite;
import io.trimfan.bench.workload.Workload;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds the content of the row revision that a response names. Immutable. */
final class RowRevisionIndex {
    /** One revision of one entity's row. */
    static final class RowVersion {
        private final Scope scope;
        private final int id;
        private final long revision;
        private final int generation;
        private final WrittenGroups groups;
        private final @Nullable RowVersion previous;
        private double supersededAt = Double.POSITIVE_INFINITY;

        private RowVersion(
                Scope scope,
                int id,
                long revision,
                int generation,
                WrittenGroups groups,
                @Nullable RowVersion previous) {
            this.scope = scope;
            this.id = id;
            this.revision = revision;
            this.generation = generation;
            this.groups = groups;
            this.previous = previous;
        }

        /** Returns the generation of a group's values. Updates rewrite only the default group. */
        int getGeneration(String group) {
            return group.equals(Feature.DEFAULT_GROUP) ? generation : 0;
        }

        boolean mayHaveGroup(String group) {
            return groups.attempted().contains(group);
        }

        boolean mustHaveGroup(String group) {
            return groups.acknowledged().contains(group);
        }

        /** Returns when the first later write that was acknowledged took effect, or by when the row had expired, or infinity. */
        double getSupersededAt() {
            return supersededAt;
        }
    }

    /** The two sets differ after a failed write, which the store may or may not have applied. */
    private record WrittenGroups(Set<String> attempted, Set<String> acknowledged) {
        static final WrittenGroups INITIAL =
                new WrittenGroups(Set.of(Feature.DEFAULT_GROUP), Set.of(Feature.DEFAULT_GROUP));

        WrittenGroups applyWrite(RowWrite write) {
            String group = write.addedGroup();
            if (group == null) {
                return this;
            }
            return new WrittenGroups(
                    Sets.union(attempted, Set.of(group)).immutableCopy(),
                    Double.isFinite(write.appliedAt())
                            ? Sets.union(acknowledged, Set.of(group)).immutableCopy()
                            : acknowledged);
        }
    }

    /**
     * The latest rows of one scope, by ID. Most of millions of rows are written once, and need no object.
     *
     * @param loadedRevisions 0 unless the entity has only its first write
     * @param rewrittenRows set for the other entities
     */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record LatestRows(
            long[] loadedRevisions, @Nullable RowVersion[] rewrittenRows) {
        LatestRows(int entityCount) {
            this(new long[entityCount], new RowVersion[entityCount]);
        }
    }

    /** The content of every row that has only its first write. */
    private static final RowVersion LOADED_ROW = new RowVersion(Scope.CANDIDATE, -1, 0, 0, WrittenGroups.INITIAL, null);

    private final LatestRows latestUsers;
    private final LatestRows latestCandidates;
    private final Map<Long, RowVersion> otherRowByRevision = new HashMap<>();
    private final Map<Long, RowWrite> creationById = new HashMap<>();

    RowRevisionIndex(Workload workload, List<RowWrite> writes) {
        latestUsers = new LatestRows(workload.userCount());
        latestCandidates = new LatestRows(workload.candidateCount());
        for (RowWrite write : writes) {
            if (write.expiry() == null) {
                addWrite(write, getLatestRows(write.scope()));
            } else {
                addCreation(write, write.expiry());
            }
        }
    }

    /** Returns null if the benchmark never gave the entity that revision. */
    @Nullable
    RowVersion findRow(Scope scope, long id, long revision) {
        LatestRows latestRows = getLatestRows(scope);
        boolean isLoaded = id >= 0 && id < latestRows.loadedRevisions.length;
        if (isLoaded && revision != 0 && latestRows.loadedRevisions[(int) id] == revision) {
            return LOADED_ROW;
        }
        RowVersion latest = isLoaded ? latestRows.rewrittenRows[(int) id] : null;
        RowVersion row = latest != null && latest.revision == revision ? latest : otherRowByRevision.get(revision);
        return row != null && row.scope == scope && row.id == id ? row : null;
    }

    /** Returns the write that created a new candidate, or null for any other ID. */
    @Nullable
    RowWrite findCreation(long candidateId) {
        return creationById.get(candidateId);
    }

    private void addCreation(RowWrite write, RowWrite.Expiry expiry) {
        for (int index = 0; index < write.ids().length; index++) {
            RowVersion row = new RowVersion(
                    write.scope(), write.ids()[index], write.firstRevision() + index, 0, WrittenGroups.INITIAL, null);
            row.supersededAt = write.appliedAt() + expiry.ttlSeconds();
            otherRowByRevision.put(row.revision, row);
            creationById.put((long) row.id, write);
        }
    }

    private LatestRows getLatestRows(Scope scope) {
        return scope == Scope.USER ? latestUsers : latestCandidates;
    }

    private void addWrite(RowWrite write, LatestRows latestRows) {
        Map<WrittenGroups, WrittenGroups> transitions = new HashMap<>();
        for (int index = 0; index < write.ids().length; index++) {
            int id = write.ids()[index];
            RowVersion previous = latestRows.rewrittenRows[id];
            if (latestRows.loadedRevisions[id] != 0) {
                previous = new RowVersion(
                        write.scope(), id, latestRows.loadedRevisions[id], 0, WrittenGroups.INITIAL, null);
                latestRows.loadedRevisions[id] = 0;
            } else if (previous == null && write.generations()[index] == 0 && write.addedGroup() == null) {
                latestRows.loadedRevisions[id] = write.firstRevision() + index;
                continue;
            }
            for (RowVersion row = previous; row != null && row.supersededAt > write.appliedAt(); row = row.previous) {
                row.supersededAt = write.appliedAt();
            }
            WrittenGroups groups = transitions.computeIfAbsent(
                    previous == null ? WrittenGroups.INITIAL : previous.groups, before -> before.applyWrite(write));
            latestRows.rewrittenRows[id] = new RowVersion(
                    write.scope(), id, write.firstRevision() + index, write.generations()[index], groups, previous);
            if (previous != null) {
                otherRowByRevision.put(previous.revision, previous);
            }
        }
    }
}
