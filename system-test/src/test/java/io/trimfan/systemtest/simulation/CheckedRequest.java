package io.trimfan.systemtest.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.catalog.ColdStartRow;
import io.trimfan.core.column.RandomValues;
import io.trimfan.core.deployment.ClusterState;
import io.trimfan.core.deployment.ModelVersion;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.row.Row;
import io.trimfan.core.snapshot.FeatureSnapshot;
import io.trimfan.core.snapshot.InlineFeatures;
import io.trimfan.core.snapshot.Unscored;
import io.trimfan.core.snapshot.UnscoredReason;
import io.trimfan.core.value.FeatureValue;
import io.trimfan.model.Model;
import io.trimfan.model.ReferenceScorer;
import io.trimfan.root.scoring.MissingPartition;
import io.trimfan.root.scoring.PartitionResult;
import io.trimfan.root.scoring.ScoreQuery;
import io.trimfan.root.scoring.ScoreResult;
import io.trimfan.root.scoring.Timeline;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** A random request, and the check of promises 1 to 3 against values that never passed through a root. */
final class CheckedRequest {
    private final SimulatedCluster cluster;
    private final ScoreQuery query;
    private final List<String> expectedPartitions;
    private final List<ColdStartRow> coldStartRows;
    private final Map<Feature, List<FeatureValue>> inlineValues = new LinkedHashMap<>();

    CheckedRequest(SimulatedCluster cluster, Duration timeout) {
        this(
                cluster,
                timeout,
                cluster.hasLargeRequests && cluster.random.nextInt(3) == 0 ? 32 : cluster.random.nextInt(1, 12));
    }

    CheckedRequest(SimulatedCluster cluster, Duration timeout, int candidateCount) {
        // The highest ID is not in the store.
        this(
                cluster,
                timeout,
                cluster.random
                        .longs(candidateCount, 0, SimulatedStore.ENTITY_COUNT + 1)
                        .toArray(),
                List.of(),
                false);
    }

    /** {@code overriddenFeatures} are stored ones, for which the request has inline values. */
    CheckedRequest(
            SimulatedCluster cluster,
            Duration timeout,
            long[] candidateIds,
            List<Feature> overriddenFeatures,
            boolean keepsValues) {
        this.cluster = cluster;
        RandomGenerator random = cluster.random;
        ClusterState state = cluster.registry.getState();
        expectedPartitions = state.topology().partitions();
        coldStartRows = state.catalog().getColdStartRows();
        RandomValues values = new RandomValues(random.nextLong(), 0);
        InlineFeatures.Builder inline = new InlineFeatures.Builder(candidateIds.length);
        for (Feature feature : state.catalog().getFeatures()) {
            if (!feature.scope().isStored() || overriddenFeatures.contains(feature)) {
                inlineValues.put(
                        feature,
                        Stream.generate(() -> values.generateValue(feature))
                                .limit(inline.getRowCount(feature))
                                .toList());
            }
        }
        inlineValues.forEach(inline::addValues);
        query = new ScoreQuery(
                random.nextInt(SimulatedStore.ENTITY_COUNT),
                candidateIds,
                inline.build(),
                timeout,
                List.of(),
                List.of(),
                List.of(),
                keepsValues);
    }

    /** Whether every partition scored every candidate that is in the store. */
    static boolean isComplete(ScoreResult result) {
        return result.missingPartitions().isEmpty()
                && result.results().stream()
                        .flatMap(partition -> partition.unscored().stream())
                        .allMatch(unscored ->
                                result.snapshot().candidates().ids()[unscored.index()] == SimulatedStore.ENTITY_COUNT);
    }

    ScoreQuery getQuery() {
        return query;
    }

    void checkResult(ScoreResult result) {
        Stream<String> coveredPartitions = Stream.concat(
                result.results().stream().map(PartitionResult::partition),
                result.missingPartitions().stream().map(MissingPartition::partition));
        assertThat(coveredPartitions).containsExactlyInAnyOrderElementsOf(expectedPartitions);
        Timeline timeline = result.timeline();
        assertThat(timeline.lastSendNanos() - timeline.fanOutNanos())
                .isBetween(0L, timeline.endNanos() - timeline.fanOutNanos());
        for (PartitionResult partition : result.results()) {
            assertThat(cluster.registry.partitionsByLeaf.get(partition.leafId()))
                    .contains(partition.partition());
            assertThat(partition.model())
                    .isEqualTo(cluster.registry.getState().topology().findModel(partition.partition()));
            checkScores(partition, result);
        }
        for (int index = 0; query.keepsValues() && index < query.candidateIds().length; index++) {
            Map<String, FeatureValue> expectedValues = collectValues(result.snapshot(), index);
            // If this fetch has failed, the inputs lack the groups that a cached row has skipped.
            if (result.timeline().fetchError() != null) {
                removeStaleValues(expectedValues, result.snapshot().candidates().rows()[index]);
            }
            // The inputs show a retired feature that its write has omitted as null.
            Catalog catalog = cluster.registry.getState().catalog();
            assertThat(Maps.filterEntries(
                            result.snapshot().toValues(index),
                            entry -> !entry.getValue().isNull()
                                    || catalog.findFeature(entry.getKey()).nullable()))
                    .containsExactlyInAnyOrderEntriesOf(expectedValues);
        }
    }

    /** Returns the size of the values that each answering leaf has scored, as docs/guarantees.md defines it. */
    Map<String, Double> computeRequiredBytes(ScoreResult result) {
        Map<String, Double> bytesByLeaf = new HashMap<>();
        for (int index = 0; index < query.candidateIds().length; index++) {
            Map<String, FeatureValue> values = collectValues(result.snapshot(), index);
            for (PartitionResult partition : result.results()) {
                if (!Float.isNaN(partition.scores()[index])) {
                    boolean firstRow = !bytesByLeaf.containsKey(partition.leafId());
                    double bytes = partition.signature().getFeatures().stream()
                            .filter(feature -> firstRow || feature.scope().isPerCandidate())
                            .mapToDouble(feature -> computeValueSize(feature, values.get(feature.name())))
                            .sum();
                    bytesByLeaf.merge(partition.leafId(), bytes, Double::sum);
                }
            }
        }
        return bytesByLeaf;
    }

    private static double computeValueSize(Feature feature, FeatureValue value) {
        return value.getLength() * feature.type().getByteWidth()
                + (feature.nullable() ? 1.0 / Byte.SIZE : 0)
                + (feature.isVariableLength() && !value.isNull() ? Integer.BYTES : 0);
    }

    /** A resident row whose fetch has failed is unscored in a plain frame, and scored in a resident one. */
    private boolean lacksResidentValues(PartitionResult partition, ScoreResult result, int index) {
        return cluster.store.hasFailedFetch
                && result.timeline().fetchError() != null
                && !result.snapshot().candidates().hasValues(index)
                && partition.unscored().stream()
                        .anyMatch(unscored ->
                                unscored.index() == index && unscored.reason() == UnscoredReason.FETCH_FAILED);
    }

    private void checkScores(PartitionResult partition, ScoreResult result) {
        FeatureSnapshot snapshot = result.snapshot();
        Model model = cluster.registry.getArtifact(new ModelVersion(partition.model(), partition.version()));
        float[] expectedScores = new float[query.candidateIds().length];
        List<Integer> expectedUnscored = new ArrayList<>();
        for (int index = 0; index < expectedScores.length; index++) {
            Map<String, FeatureValue> values = collectValues(snapshot, index);
            if (!snapshot.candidates().deletedIndexes().get(index)
                    && !lacksResidentValues(partition, result, index)
                    && model.getSignature().getFeatures().stream()
                            .allMatch(feature -> values.containsKey(feature.name()))) {
                expectedScores[index] = ReferenceScorer.scoreRow(model, values);
            } else {
                expectedScores[index] = Float.NaN;
                expectedUnscored.add(index);
            }
        }
        assertThat(partition.signature()).isEqualTo(model.getSignature());
        assertThat(partition.scores()).isEqualTo(expectedScores);
        assertThat(partition.unscored().stream().map(Unscored::index).toList()).isEqualTo(expectedUnscored);
    }

    private Map<String, FeatureValue> collectValues(FeatureSnapshot snapshot, int index) {
        Map<String, FeatureValue> values = new HashMap<>();
        if (!snapshot.candidates().failedIndexes().get(index)
                && !snapshot.candidates().deletedIndexes().get(index)) {
            coldStartRows.forEach(row -> values.putAll(row.values()));
        }
        values.putAll(
                getStoredValues(Scope.USER, query.userId(), snapshot.user().getRevision(0), null));
        Row row = snapshot.candidates().rows()[index];
        values.putAll(getStoredValues(
                Scope.CANDIDATE,
                query.candidateIds()[index],
                snapshot.candidates().getRevision(index),
                row));
        if (snapshot.candidates().failedIndexes().get(index)) {
            removeStaleValues(values, row);
        }
        inlineValues.forEach((feature, column) ->
                values.put(feature.name(), column.get(feature.scope().isPerCandidate() ? index : 0)));
        return values;
    }

    /** Only the store has the values of the changes that a cached row has skipped. */
    private void removeStaleValues(Map<String, FeatureValue> values, Row row) {
        if (row != null && cluster.store.hasFailedFetch) {
            Catalog catalog = cluster.registry.getState().catalog();
            row.getStaleGroups().stream()
                    .flatMap(group -> catalog.findGroup(Scope.CANDIDATE, group).features().stream())
                    .filter(feature -> !inlineValues.containsKey(feature))
                    .forEach(feature -> values.remove(feature.name()));
        }
    }

    private Map<String, FeatureValue> getStoredValues(Scope scope, long id, long revision, Row candidateRow) {
        if (revision == 0) {
            return Map.of();
        }
        long ageNanos = candidateRow == null
                ? cluster.store.getStalenessNanos(revision)
                : cluster.store.getRowStalenessNanos(id, revision, candidateRow);
        SimulatedStore.Write write = cluster.store.getWrite(revision);
        if (write.scope() != scope || write.id() != id || ageNanos > SECONDS.toNanos(30)) {
            throw new AssertionError("revision %d is stale, or not one of %s %d".formatted(revision, scope, id));
        }
        return write.values();
    }
}
