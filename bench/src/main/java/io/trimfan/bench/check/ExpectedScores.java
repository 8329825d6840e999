package io.trimfan.bench.check;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Maps;
import io.trimfan.bench.check.ReferenceRow.Group;
import io.trimfan.bench.check.RowIndex.RowVersion;
import io.trimfan.bench.generator.Dataset;
import io.trimfan.bench.generator.GeneratedRequest;
import io.trimfan.core.catalog.Feature;
import io.trimfan.core.catalog.Scope;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What each given model version must return for one request, at the row revisions that its response names. */
final class ExpectedScores {
    private static final class Column {
        final ReferenceModel model;
        final float[] scores;
        float prefix;
        long unscoredRowBits;

        Column(ReferenceModel model, int candidateCount) {
            this.model = model;
            scores = new float[candidateCount];
        }
    }

    private final Dataset dataset;
    private final ReferenceRow row;
    private final List<Group> groups;
    private final boolean[] presentByGroup;
    private final Map<ReferenceModel, Column> columns;

    /** A null row is one for which the response names no revision. */
    ExpectedScores(
            Dataset dataset,
            ReferenceRow.Layout layout,
            Set<ReferenceModel> models,
            GeneratedRequest request,
            @Nullable RowVersion userRow,
            List<@Nullable RowVersion> candidateRows) {
        this.dataset = dataset;
        row = new ReferenceRow(layout);
        Set<Integer> readGroups = models.stream()
                .flatMap(model -> model.getGroups().stream())
                .map(Group::index)
                .collect(toSet());
        groups = layout.getGroups().stream()
                .filter(group -> group.name().equals(Feature.DEFAULT_GROUP) || readGroups.contains(group.index()))
                .toList();
        presentByGroup = new boolean[layout.getGroups().size()];
        columns = Maps.toMap(models, model -> new Column(model, candidateRows.size()));

        loadStored(Scope.USER, request.userId(), userRow);
        loadInline(Scope.CONTEXT, request, 0);
        columns.values()
                .forEach(column -> column.prefix = column.model.getScorer().computePrefix(row));
        for (int index = 0; index < candidateRows.size(); index++) {
            loadStored(Scope.CANDIDATE, request.candidateIds().get(index), candidateRows.get(index));
            loadInline(Scope.PAIR, request, index);
            for (Column column : columns.values()) {
                scoreRow(column, index);
            }
        }
    }

    /** Returns one score per candidate, which is NaN if a feature that the model reads is absent. */
    float[] copyScores(ReferenceModel model) {
        return requireNonNull(columns.get(model)).scores.clone();
    }

    /** Returns the required bytes of the user, the context and the candidates that {@code model} can score. */
    long getRequiredBytes(ReferenceModel model) {
        long bitCount = countLoadedBits(model.getSlots()) - requireNonNull(columns.get(model)).unscoredRowBits;
        return Math.ceilDiv(bitCount, Byte.SIZE);
    }

    /** Returns the required bytes of a model that reads every feature. */
    long getUnionBytes() {
        return Math.ceilDiv(
                groups.stream()
                        .mapToLong(group -> countLoadedBits(group.slots()))
                        .sum(),
                Byte.SIZE);
    }

    private long countLoadedBits(List<ReferenceRow.Slot> slots) {
        long bitCount = 0;
        for (ReferenceRow.Slot slot : slots) {
            bitCount += row.getTotalRequiredBits(slot);
        }
        return bitCount;
    }

    private void loadStored(Scope scope, long id, @Nullable RowVersion version) {
        for (Group group : groups) {
            if (group.scope() != scope) {
                continue;
            }
            presentByGroup[group.index()] = false;
            if (version != null && version.mayHaveGroup(group.name())) {
                loadGroup(group, id, version.getGeneration(group.name()));
            }
        }
    }

    private void loadInline(Scope scope, GeneratedRequest request, int rowIndex) {
        for (Group group : groups) {
            if (group.scope() == scope) {
                loadGroup(group, request.number(), rowIndex);
            }
        }
    }

    private void loadGroup(Group group, long id, int variant) {
        row.loadGroup(group, dataset.getRowSeed(group.scope(), id, variant));
        presentByGroup[group.index()] = true;
    }

    private void scoreRow(Column column, int index) {
        boolean scorable = true;
        for (Group group : column.model.getGroups()) {
            scorable &= presentByGroup[group.index()];
        }
        if (scorable) {
            column.scores[index] = column.model.getScorer().scoreRow(row, column.prefix);
            return;
        }
        column.scores[index] = Float.NaN;
        column.unscoredRowBits += column.model.getGroups().stream()
                .filter(group -> group.scope().isPerCandidate() && presentByGroup[group.index()])
                .flatMap(group -> group.slots().stream())
                .mapToLong(row::getRequiredBits)
                .sum();
    }
}
