package io.trimfan.core.snapshot;

import static io.trimfan.core.snapshot.UnscoredReason.ENTITY_NOT_FOUND;
import static io.trimfan.core.snapshot.UnscoredReason.FEATURE_NOT_SUPPLIED;
import static io.trimfan.core.snapshot.UnscoredReason.FETCH_FAILED;
import static io.trimfan.core.snapshot.UnscoredReason.GROUP_NOT_WRITTEN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.trimfan.core.TrimfanException;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.catalog.ColdStartRow;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.column.PayloadBuilder;
import io.trimfan.core.column.RandomValues;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.feature.ValueType;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.core.row.PackedGroup;
import io.trimfan.core.row.Row;
import io.trimfan.core.value.FeatureValue;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ProjectorTest {
    private static final Feature AGE =
            Feature.of("age", Scope.USER, ValueType.INT8).asNullable();
    private static final Feature HOUR =
            Feature.of("hour", Scope.CONTEXT, ValueType.INT8).asNullable();
    private static final Feature CTR =
            Feature.of("ctr", Scope.CANDIDATE, ValueType.FLOAT32).asNullable();
    private static final Feature LIKES =
            Feature.of("likes", Scope.CANDIDATE, ValueType.INT32).withGroup("social");

    private final RandomValues values = new RandomValues(1, 0);
    private final Projector projector = new Projector();

    /** A complete row, a row without the social group, an unknown entity and a failed fetch. */
    private final FetchedRows candidates = new FetchedRows(
            new long[4],
            new Row[] {createRow(CTR, LIKES), createRow(CTR), null, null},
            BitSet.valueOf(new long[] {0b1000}));

    @Test
    void candidateIsUnscoredOnlyBySignaturesThatReadAnAbsentFeature() {
        FeatureSnapshot snapshot = createSnapshot(candidates);
        assertThat(projectFeatures(snapshot).getUnscored()).isEmpty();
        assertThat(projectFeatures(snapshot, CTR).getUnscored())
                .extracting(Unscored::index)
                .containsExactly(2, 3);
        assertThat(projectFeatures(snapshot, CTR, LIKES).getUnscored())
                .containsExactly(
                        new Unscored(1, GROUP_NOT_WRITTEN, "likes"),
                        new Unscored(2, ENTITY_NOT_FOUND, "ctr"),
                        new Unscored(3, FETCH_FAILED, "ctr"));
    }

    @Test
    void absentUserOrContextFeatureLeavesEveryCandidateUnscored() {
        FeatureSnapshot snapshot = createSnapshot(candidates);
        assertThat(projectFeatures(snapshot, AGE).getUnscored())
                .hasSize(4)
                .endsWith(new Unscored(3, ENTITY_NOT_FOUND, "age"));
        assertThat(projectFeatures(snapshot, HOUR).getUnscored())
                .hasSize(4)
                .endsWith(new Unscored(3, FEATURE_NOT_SUPPLIED, "hour"));
        assertThat(projectFeatures(snapshot, HOUR).getPayloadSize()).isZero();
    }

    @Test
    void coldStartRowNeverReplacesAFailedFetchAndIsReportedOnlyIfRead() {
        Catalog catalog = Catalog.of(List.of(AGE, LIKES));
        ColdStartRows coldStart = ColdStartRows.of(catalog.withColdStartRows(catalog.getGroups().stream()
                .map(group -> new ColdStartRow(group, values.generateValues(group.features())))
                .toList()));
        List<Signature> readers = List.of(catalog.getUnionSignature());
        FeatureSnapshot snapshot =
                new FeatureSnapshot(FetchedRows.of(1, null), candidates, InlineFeatures.NONE, coldStart);
        assertThat(projectFeatures(snapshot, AGE, LIKES).getUnscored())
                .containsExactly(new Unscored(3, FETCH_FAILED, "likes"));
        assertThat(snapshot.isColdStartUser(readers)).isTrue();
        assertThat(snapshot.findColdStartCandidates(readers).stream()).containsExactly(1, 2);
        assertThat(snapshot.findColdStartCandidates(List.of(Signature.of(List.of(CTR)))).stream())
                .isEmpty();

        FeatureSnapshot failedUser =
                new FeatureSnapshot(FetchedRows.ofFailure(1), candidates, InlineFeatures.NONE, coldStart);
        assertThat(projectFeatures(failedUser, AGE).getUnscored())
                .hasSize(4)
                .startsWith(new Unscored(0, FETCH_FAILED, "age"));
        assertThat(failedUser.isColdStartUser(readers)).isFalse();

        FetchedRows cached = new FetchedRows(
                candidates.ids(),
                candidates.rows(),
                FetchedRows.ofFailure(candidates.ids()).failedIndexes());
        assertThat(projectFeatures(
                                new FeatureSnapshot(FetchedRows.of(1, null), cached, InlineFeatures.NONE, coldStart),
                                LIKES)
                        .getUnscored())
                .extracting(Unscored::reason)
                .containsExactly(FETCH_FAILED, FETCH_FAILED, FETCH_FAILED);
    }

    @Test
    void deletedCandidateIsUnscoredByEverySignatureButADeletedUserGetsTheColdStartRow() {
        Catalog catalog = Catalog.of(List.of(AGE, LIKES));
        ColdStartRows coldStart = ColdStartRows.of(catalog.withColdStartRows(catalog.getGroups().stream()
                .map(group -> new ColdStartRow(group, values.generateValues(group.features())))
                .toList()));
        BitSet firstIndex = BitSet.valueOf(new long[] {1});
        FeatureSnapshot snapshot = new FeatureSnapshot(
                new FetchedRows(new long[1], new Row[1], new BitSet(), firstIndex),
                new FetchedRows(new long[] {1, 2}, new Row[2], new BitSet(), firstIndex),
                InlineFeatures.NONE,
                coldStart);

        Unscored deleted = new Unscored(0, UnscoredReason.ENTITY_DELETED, null);
        assertThat(projectFeatures(snapshot, AGE, LIKES).getUnscored()).containsExactly(deleted);
        assertThat(projectFeatures(snapshot, AGE).getUnscored()).containsExactly(deleted);
        assertThat(snapshot.findColdStartCandidates(List.of(catalog.getUnionSignature())).stream())
                .containsExactly(1);
        assertThat(snapshot.toValues(0)).containsOnlyKeys("age");
    }

    @Test
    void rowsOfOtherCatalogsAreReadOnlyWhereDefinitionsAreEqual() {
        Row redefined =
                createRow(Feature.of("ctr", Scope.CANDIDATE, ValueType.INT32).asNullable());
        Row wider = createRow(Feature.of("area", Scope.CANDIDATE, ValueType.FLOAT64), CTR);
        Row current = createRow(CTR);
        Projection projection = projectFeatures(
                createSnapshot(FetchedRows.of(new long[3], new Row[] {redefined, wider, current})), CTR);
        assertThat(projection.getUnscored()).containsExactly(new Unscored(0, GROUP_NOT_WRITTEN, "ctr"));
        assertThat(projection.getCandidateIndex(1)).isEqualTo(2);
        assertThat(ProjectorPropertyTest.writePayload(projection))
                .isEqualTo(PayloadBuilder.buildPayload(
                        projection.getSignature(), List.of(wider.toValues(), current.toValues())));
    }

    @Test
    void storedBytesAreEstimatedFromASample() {
        Row row = createRow(CTR);
        Row[] rows = new Row[1_000];
        Arrays.fill(rows, 0, 250, row);
        FeatureSnapshot snapshot = new FeatureSnapshot(
                FetchedRows.of(1, row),
                FetchedRows.of(new long[rows.length], rows),
                InlineFeatures.NONE,
                ColdStartRows.NONE);
        assertThat(snapshot.estimateStoredBytes()).isEqualTo(251L * row.getByteSize());
    }

    @Test
    void supersededProjectionCannotBeWritten() {
        Projection projection = projectFeatures(createSnapshot(candidates), CTR);
        assertThat(projection.getPayloadSize()).isEqualTo(9);
        projectFeatures(createSnapshot(candidates), CTR);
        assertThatThrownBy(() -> ProjectorPropertyTest.writePayload(projection))
                .isInstanceOf(IllegalStateException.class);
    }

    @Test
    void oversizedPayloadIsRefusedAndTheProjectorStaysUsable() {
        Feature embedding =
                Feature.of("embedding", Scope.CANDIDATE, ValueType.FLOAT64).withDimension(Feature.MAX_DIMENSION);
        Row row = createRow(embedding);
        FetchedRows many = FetchedRows.of(
                new long[20_000], Collections.nCopies(20_000, row).toArray(Row[]::new));
        assertThatThrownBy(projectFeatures(createSnapshot(many), embedding)::getPayloadSize)
                .isInstanceOfSatisfying(
                        TrimfanException.class,
                        e -> assertThat(e.getCode()).isEqualTo(TrimfanException.Code.TOO_LARGE));
        FetchedRows two = FetchedRows.of(new long[2], new Row[] {row, row});
        assertThat(projectFeatures(createSnapshot(two), embedding).getPayloadSize())
                .isEqualTo(2 * embedding.getValueSize());
    }

    private Projection projectFeatures(FeatureSnapshot snapshot, Feature... features) {
        return projector.project(snapshot, Signature.of(List.of(features)));
    }

    private static FeatureSnapshot createSnapshot(FetchedRows rows) {
        return new FeatureSnapshot(FetchedRows.of(1, null), rows, InlineFeatures.NONE, ColdStartRows.NONE);
    }

    private Row createRow(Feature... features) {
        Map<String, FeatureValue> rowValues = values.generateValues(List.of(features));
        return Row.of(
                1,
                Catalog.of(List.of(features)).getGroups().stream()
                        .map(group -> PackedGroup.of(GroupLayout.of(group), rowValues))
                        .toList());
    }
}
