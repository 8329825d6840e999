package io.trimfan.core.snapshot;

import io.trimfan.core.column.Column;
import io.trimfan.core.column.ColumnRun;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.row.PackedRows;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** What has been derived from one snapshot so far, shared by all of its signatures. Not thread-safe. */
final class SnapshotIndex {
    private static final int[] FIRST_INDEX = {0};

    private record GroupKey(Scope scope, String name) {}

    private final FeatureSnapshot snapshot;
    private final InlineSchema schema;
    private final Column[] inlineColumns;
    private final ColumnCache columnCache;
    private final Map<GroupKey, GroupRows> groups = new HashMap<>();
    private final Map<BitSet, Selection> selections = new HashMap<>();

    SnapshotIndex(FeatureSnapshot snapshot, InlineSchema schema, Column[] inlineColumns, ColumnCache columnCache) {
        this.schema = schema;
        this.inlineColumns = inlineColumns;
        this.snapshot = snapshot;
        this.columnCache = columnCache;
    }

    FeatureSnapshot getSnapshot() {
        return snapshot;
    }

    InlineSchema getSchema() {
        return schema;
    }

    /** Returns, in ascending order, the deleted candidates and those for which a feature of {@code storedRuns} is absent. */
    List<Unscored> findUnscored(List<FeatureRun> storedRuns) {
        Absences absences = new Absences();
        absences.addCandidates(snapshot.candidates().deletedIndexes(), _ -> UnscoredReason.ENTITY_DELETED, null);
        for (FeatureRun run : storedRuns) {
            if (!run.getScope().isStored()) {
                absences.addAllCandidates(
                        UnscoredReason.FEATURE_NOT_SUPPLIED, run.getFeatures().getFirst());
                continue;
            }
            GroupRows rows = getGroupRows(run);
            if (!rows.getAbsentEntities().isEmpty()) {
                absences.addEntities(rows.getAbsentEntities(), run.getFeatures().getFirst());
            }
            rows.findOmissions(run, absences::addEntities);
        }
        absences.unscored.sort(Comparator.comparingInt(Unscored::index));
        return List.copyOf(absences.unscored);
    }

    Selection getSelection(List<Unscored> unscored) {
        BitSet excluded = new BitSet(0);
        unscored.forEach(candidate -> excluded.set(candidate.index()));
        return selections.computeIfAbsent(
                excluded, _ -> new Selection(selections.size(), snapshot.getCandidateCount(), excluded));
    }

    /** Returns the columns of a run that is present for every candidate of the non-empty {@code selection}. */
    ColumnRun getColumns(FeatureRun run, Selection selection) {
        if (run.isInline()) {
            return selection.selectRows(inlineColumns[run.getInlineIndex()]);
        }
        boolean user = run.getScope() == Scope.USER;
        PackedRows rows = getGroupRows(run).selectRows(user ? FIRST_INDEX : selection.candidateByRow, run);
        FeatureRun.Binding binding = run.bindLayout(rows.layout());
        return ColumnRun.of(
                columnCache.getColumns(rows, user ? 0 : selection.index, binding.featureSet), binding.featureIndexes);
    }

    GroupRows getGroupRows(FeatureRun run) {
        return groups.computeIfAbsent(
                new GroupKey(run.getScope(), run.getGroupName()),
                key -> new GroupRows(snapshot, key.scope(), key.name()));
    }

    /** Keeps the first absent feature of each candidate. */
    private final class Absences {
        final List<Unscored> unscored = new ArrayList<>();
        final BitSet listedCandidates = new BitSet(0);

        void addEntities(BitSet entities, Feature feature) {
            if (feature.scope() == Scope.CANDIDATE) {
                addCandidates(entities, snapshot.candidates()::getAbsenceReason, feature);
            } else if (!entities.isEmpty()) {
                addAllCandidates(snapshot.user().getAbsenceReason(0), feature);
            }
        }

        void addAllCandidates(UnscoredReason reason, Feature feature) {
            BitSet candidates = new BitSet();
            candidates.set(0, snapshot.getCandidateCount());
            addCandidates(candidates, _ -> reason, feature);
        }

        void addCandidates(BitSet candidates, IntFunction<UnscoredReason> reasonByIndex, @Nullable Feature feature) {
            for (int index = candidates.nextSetBit(0); index >= 0; index = candidates.nextSetBit(index + 1)) {
                if (!listedCandidates.get(index)) {
                    listedCandidates.set(index);
                    unscored.add(
                            new Unscored(index, reasonByIndex.apply(index), feature == null ? null : feature.name()));
                }
            }
        }
    }
}
