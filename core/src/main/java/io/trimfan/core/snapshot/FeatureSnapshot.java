package io.trimfan.core.snapshot;

import static com.google.common.base.Preconditions.checkArgument;

import io.trimfan.core.catalog.Signature;
import io.trimfan.core.column.Column;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.core.row.PackedGroup;
import io.trimfan.core.row.Row;
import io.trimfan.core.value.FeatureValue;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Every input of one request. It is immutable, so all partitions, resends and hedges see the same row revisions. A
 * feature's value is the inline one, else the stored one, else that of its group's cold-start row, else absent. A deleted
 * candidate gets no cold-start row.
 */
public record FeatureSnapshot(
        FetchedRows user, FetchedRows candidates, InlineFeatures inline, ColdStartRows coldStart) {
    public FeatureSnapshot {
        checkArgument(user.getCount() == 1, "a snapshot requires 1 user, got %s", user.getCount());
        checkArgument(
                inline.matchesCandidateCount(candidates.getCount()),
                "inline features do not have candidateCount=%s rows",
                candidates.getCount());
    }

    public int getCandidateCount() {
        return candidates.getCount();
    }

    /** Returns a copy in which the fetch of the candidates at {@code indexes} has failed. */
    public FeatureSnapshot withoutCandidates(BitSet indexes) {
        return new FeatureSnapshot(user, candidates.withFailures(indexes), inline, coldStart);
    }

    /** Returns the size of the rows as stored, which is close to that of an untrimmed payload. */
    public long estimateStoredBytes() {
        return user.sumByteSizes() + candidates.sumByteSizes();
    }

    /** Returns a copy of the values of all four scopes that a model sees for one candidate. */
    public Map<String, FeatureValue> toValues(int candidateIndex) {
        Map<String, FeatureValue> values = new LinkedHashMap<>();
        putStoredValues(values, Scope.USER, 0);
        putStoredValues(values, Scope.CANDIDATE, candidateIndex);
        for (Column column : inline.getColumns()) {
            int row = column.getFeature().scope().isPerCandidate() ? candidateIndex : 0;
            values.put(column.getFeature().name(), column.getValue(row));
        }
        return values;
    }

    /** Whether any row has {@linkplain Row#getStaleGroups stale groups}. */
    public boolean hasStaleGroups() {
        return user.hasStaleGroups() || candidates.hasStaleGroups();
    }

    /** Whether any of {@code signatures} reads a user value from a cold-start row. */
    public boolean isColdStartUser(Collection<Signature> signatures) {
        return !findColdStartEntities(Scope.USER, signatures).isEmpty();
    }

    /** Returns the indexes of the candidates for which any of {@code signatures} reads a cold-start row. */
    public BitSet findColdStartCandidates(Collection<Signature> signatures) {
        return findColdStartEntities(Scope.CANDIDATE, signatures);
    }

    FetchedRows getRows(Scope scope) {
        return scope == Scope.USER ? user : candidates;
    }

    /** Returns the stored or cold-start row that holds an entity's group, or null if the group is absent or stale. */
    public @Nullable Row findRow(Scope scope, int index, String groupName) {
        FetchedRows fetched = getRows(scope);
        Row stored = fetched.rows()[index];
        if (stored != null && stored.getStaleGroups().contains(groupName)) {
            return null;
        }
        if (stored != null && stored.hasGroup(groupName)) {
            return stored;
        }
        return usesColdStart(scope, index, groupName) ? coldStart.getRow(scope) : null;
    }

    private boolean usesColdStart(Scope scope, int index, String groupName) {
        FetchedRows fetched = getRows(scope);
        Row stored = fetched.rows()[index];
        boolean knownToLack = (stored == null
                        || (!stored.hasGroup(groupName)
                                && !stored.getStaleGroups().contains(groupName)))
                && !fetched.failedIndexes().get(index);
        boolean isDeleted = scope == Scope.CANDIDATE && fetched.deletedIndexes().get(index);
        return knownToLack && !isDeleted && coldStart.getRow(scope).hasGroup(groupName);
    }

    private BitSet findColdStartEntities(Scope scope, Collection<Signature> signatures) {
        BitSet indexes = new BitSet();
        for (GroupLayout layout : coldStart.getRow(scope).getLayouts()) {
            BitSet groupIndexes = new BitSet();
            for (int index = 0; index < getRows(scope).getCount(); index++) {
                groupIndexes.set(
                        index, usesColdStart(scope, index, layout.getGroup().name()));
            }
            if (!groupIndexes.isEmpty() && signatures.stream().anyMatch(signature -> readsRow(signature, layout))) {
                indexes.or(groupIndexes);
            }
        }
        return indexes;
    }

    private boolean readsRow(Signature signature, GroupLayout layout) {
        return layout.getFeatures().stream()
                .anyMatch(feature ->
                        feature.equals(signature.findFeature(feature.name())) && inline.findColumn(feature) == null);
    }

    private void putStoredValues(Map<String, FeatureValue> values, Scope scope, int index) {
        Row stored = getRows(scope).rows()[index];
        if (stored != null) {
            values.putAll(stored.toValues());
        }
        for (PackedGroup group : coldStart.getRow(scope).copyGroups()) {
            if (usesColdStart(scope, index, group.layout().getGroup().name())) {
                values.putAll(group.toValues());
            }
        }
    }
}
