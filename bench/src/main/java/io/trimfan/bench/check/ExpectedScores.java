package io.trimfan.bench.check;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Maps;
import io.trimfan.bench.check.GeneratedRowBlock.Group;
import io.trimfan.bench.check.RowRevisionIndex.RowVersion;
import io.trimfan.bench.generator.Dataset;
import io.trimfan.bench.generator.GeneratedRequest;
import io.trimfan.core.feature.Feature;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What each given model version must return for one request, at the row revisions that its response names. */
final class ExpectedScores {
    private static final class Expectation {
        final float[][] scoresByOutput;
        final float[] prefixes;
        long requiredBits;

        Expectation(int outputCount, int candidateCount) {
            scoresByOutput = new float[outputCount][candidateCount];
            prefixes = new float[outputCount];
        }
    }

    private final Dataset dataset;
    private final GeneratedRequest request;
    private final @Nullable RowVersion userRow;
    private final List<@Nullable RowVersion> candidateRows;
    private final GeneratedRowBlock block;
    private final BitSet[] absentRowsByGroup;
    private final Map<ReferenceModel, Expectation> expectations;
    private long unionBits;

    /** Overwrites {@code block}. A null row is one for which the response names no revision. */
    ExpectedScores(
            Dataset dataset,
            GeneratedRowBlock.Layout layout,
            GeneratedRowBlock block,
            Set<ReferenceModel> models,
            GeneratedRequest request,
            @Nullable RowVersion userRow,
            List<@Nullable RowVersion> candidateRows) {
        this.dataset = dataset;
        this.request = request;
        this.userRow = userRow;
        this.candidateRows = candidateRows;
        this.block = block;
        absentRowsByGroup = new BitSet[layout.getGroups().size()];
        expectations =
                Maps.toMap(models, model -> new Expectation(model.getScorers().size(), candidateRows.size()));

        Set<Integer> readGroups = models.stream()
                .flatMap(model -> model.getGroups().stream())
                .map(Group::index)
                .collect(toSet());
        List<Group> groups = layout.getGroups().stream()
                .filter(group -> group.name().equals(Feature.DEFAULT_GROUP) || readGroups.contains(group.index()))
                .toList();
        loadRows(groups, false, 0, 1);
        expectations.forEach((model, expectation) -> {
            for (int output = 0; output < expectation.prefixes.length; output++) {
                expectation.prefixes[output] = model.getScorers().get(output).computePrefix(block);
            }
            expectation.requiredBits = countRequiredBits(model, false, new BitSet());
        });
        for (int first = 0; first < candidateRows.size(); first += GeneratedRowBlock.MAX_ROW_COUNT) {
            scoreBlock(groups, first, Math.min(GeneratedRowBlock.MAX_ROW_COUNT, candidateRows.size() - first));
        }
    }

    /** Returns one score per output and candidate, which is NaN if a feature that the model reads is absent. Not a copy. */
    float[][] getScores(ReferenceModel model) {
        return requireNonNull(expectations.get(model)).scoresByOutput;
    }

    /** Returns the required bytes of the user, the context and the candidates that {@code model} can score. */
    long getRequiredBytes(ReferenceModel model) {
        return Math.ceilDiv(requireNonNull(expectations.get(model)).requiredBits, Byte.SIZE);
    }

    /** Returns the required bytes of a model that reads every feature. */
    long getUnionBytes() {
        return Math.ceilDiv(unionBits, Byte.SIZE);
    }

    private void scoreBlock(List<Group> groups, int firstIndex, int rowCount) {
        loadRows(groups, true, firstIndex, rowCount);
        float[] sums = new float[rowCount];
        expectations.forEach((model, expectation) -> {
            BitSet unscorableRows = new BitSet();
            for (Group group : model.getGroups()) {
                BitSet absentRows = absentRowsByGroup[group.index()];
                if (group.scope().isPerCandidate()) {
                    unscorableRows.or(absentRows);
                } else if (!absentRows.isEmpty()) {
                    unscorableRows.set(0, rowCount);
                }
            }
            for (int output = 0; output < expectation.prefixes.length; output++) {
                Arrays.fill(sums, expectation.prefixes[output]);
                model.getScorers().get(output).addTerms(block, sums);
                for (int row = 0; row < rowCount; row++) {
                    expectation.scoresByOutput[output][firstIndex + row] =
                            unscorableRows.get(row) ? Float.NaN : sums[row];
                }
            }
            for (int row = 0; row < rowCount; row++) {
                model.applyLink(expectation.scoresByOutput, firstIndex + row);
            }
            expectation.requiredBits += countRequiredBits(model, true, unscorableRows);
        });
    }

    private long countRequiredBits(ReferenceModel model, boolean perCandidate, BitSet excludedRows) {
        return model.getGroups().stream()
                .filter(group -> group.scope().isPerCandidate() == perCandidate)
                .mapToLong(group -> block.countRequiredBits(group.slots(), excludedRows))
                .sum();
    }

    private void loadRows(List<Group> groups, boolean perCandidate, int firstIndex, int rowCount) {
        for (Group group : groups) {
            if (group.scope().isPerCandidate() != perCandidate) {
                continue;
            }
            // An absent row gets the values of seed 0, and its score is discarded.
            long[] rowSeeds = new long[rowCount];
            BitSet absentRows = new BitSet();
            for (int row = 0; row < rowCount; row++) {
                OptionalLong rowSeed = findRowSeed(group, firstIndex + row);
                rowSeeds[row] = rowSeed.orElse(0);
                absentRows.set(row, rowSeed.isEmpty());
            }
            block.loadGroup(group, rowSeeds);
            absentRowsByGroup[group.index()] = absentRows;
            unionBits += block.countRequiredBits(group.slots(), absentRows);
        }
    }

    private OptionalLong findRowSeed(Group group, int index) {
        return switch (group.scope()) {
            case USER -> findStoredRowSeed(group, request.userId(), userRow);
            case CANDIDATE -> findStoredRowSeed(group, request.candidateIds().get(index), candidateRows.get(index));
            case CONTEXT, PAIR -> OptionalLong.of(dataset.getRowSeed(group.scope(), request.number(), index));
        };
    }

    private OptionalLong findStoredRowSeed(Group group, long id, @Nullable RowVersion row) {
        return row != null && row.mayHaveGroup(group.name())
                ? OptionalLong.of(dataset.getRowSeed(group.scope(), id, row.getGeneration(group.name())))
                : OptionalLong.empty();
    }
}
