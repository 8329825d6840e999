package io.trimfan.cli.rollout;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.feature.ValueType;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.core.row.PackedGroup;
import io.trimfan.core.row.Row;
import io.trimfan.core.value.FeatureValue;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BackfillCheckTest {
    private static final Feature CTR =
            Feature.of("ctr", Scope.CANDIDATE, ValueType.FLOAT32).asNullable();
    private static final Feature LIKES =
            Feature.of("likes", Scope.CANDIDATE, ValueType.INT32).asNullable().withGroup("social");
    private static final Feature HOUR = Feature.of("hour", Scope.CONTEXT, ValueType.INT8);
    private static final Catalog CATALOG = Catalog.of(List.of(CTR, LIKES, HOUR));
    private static final BackfillCheck ADDS_LIKES = createCheck(List.of(CTR), List.of(CTR, LIKES));

    @Test
    void emptyStoreWarnsOnFirstDeploymentButRefusesChange() {
        assertThat(createCheck(List.of(), List.of(CTR)).checkCoverage(createSample()))
                .singleElement()
                .asString()
                .contains("no candidate rows");
        assertThatThrownBy(() -> ADDS_LIKES.checkCoverage(createSample())).hasMessageContaining("0 of 0");
    }

    @Test
    void inlineFeaturesNeedNoBackfill() {
        assertThat(createCheck(List.of(CTR), List.of(CTR, HOUR)).listNewGroups())
                .isEmpty();
    }

    @Test
    void rowsThatStableVersionCannotScoreAreIgnored() {
        assertThat(ADDS_LIKES.checkCoverage(createSample(createRow(CTR, LIKES), createRow())))
                .isEmpty();
        assertThatThrownBy(() -> ADDS_LIKES.checkCoverage(createSample(createRow(CTR, LIKES), createRow(CTR))))
                .hasMessageContaining("1 of 2");
    }

    @Test
    void sizeEstimateCountsNullAsOneBit() {
        Signature signature = Signature.of(List.of(CTR, LIKES, HOUR));
        assertThat(createSample(createRow(CTR)).estimateSize(signature, true)).isEqualTo(0.125 + 4.125);
    }

    private static BackfillCheck createCheck(List<Feature> stable, List<Feature> proposed) {
        return new BackfillCheck(CATALOG, Signature.of(stable), Signature.of(proposed));
    }

    private static StoreSample createSample(Row... rows) {
        return new StoreSample(Map.of(Scope.CANDIDATE, List.of(rows)));
    }

    private static Row createRow(Feature... features) {
        return Row.of(
                1,
                Stream.of(features)
                        .map(feature -> PackedGroup.of(
                                GroupLayout.of(CATALOG.findGroup(feature.scope(), feature.group())),
                                Map.of(feature.name(), FeatureValue.NULL)))
                        .toList());
    }
}
