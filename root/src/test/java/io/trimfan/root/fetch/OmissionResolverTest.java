package io.trimfan.root.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.change.EntityKey;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.feature.ValueType;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.core.row.GroupWriter;
import io.trimfan.core.row.Row;
import io.trimfan.core.value.FeatureValue;
import io.trimfan.store.RowRead;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The bits of a row's ID select the features that its write omitted, while all were retired. */
class OmissionResolverTest {
    private static final int FEATURE_COUNT = 8;
    private static final int ROW_COUNT = 1 << FEATURE_COUNT;

    private final List<Feature> features = IntStream.range(0, FEATURE_COUNT)
            .mapToObj(index -> {
                Feature feature =
                        Feature.of("f" + index, Scope.CANDIDATE, index % 2 == 0 ? ValueType.INT64 : ValueType.INT8);
                return index == 0 ? feature.asList() : index % 3 == 0 ? feature.withDimension(3) : feature;
            })
            .toList();
    private Catalog catalog = retireFeaturesFrom(0);
    private final Row[] storedRows = writeRows();
    private final OmissionResolver resolver = new OmissionResolver(
            RowSource.ofScopes((_, _) -> CompletableFuture.completedFuture(storedRows)), () -> catalog);

    @Test
    void allSetsOfOmittedFeaturesShareOneLayout() {
        assertThat(Arrays.stream(storedRows).skip(1).map(Row::getLayouts).distinct())
                .hasSize(1);
        assertThat(fetchRows()).containsExactly(storedRows);
    }

    @Test
    void featureThatIsNoLongerRetiredIsReadableWhereARowHasItsValue() {
        int restoredCount = 4;
        var _ = fetchRows();
        assertThat(resolver.pollInvalidation()).isFalse();

        catalog = retireFeaturesFrom(restoredCount);

        assertThat(resolver.pollInvalidation()).isTrue();
        assertThat(resolver.pollInvalidation()).isFalse();
        List<Row> rows = fetchRows();
        for (int id = 0; id < ROW_COUNT; id++) {
            Row row = rows.get(id);
            assertThat(row.getRevision()).isEqualTo(id + 1);
            for (int index = 0; index < restoredCount; index++) {
                Feature feature = features.get(index);
                boolean isOmitted = (id & (1 << index)) != 0;
                assertThat(row.getLayout(0).indexOf(feature)).isEqualTo(isOmitted ? -1 : index);
                assertThat(row.toValues())
                        .containsEntry(feature.name(), isOmitted ? FeatureValue.NULL : createValue(feature, id));
            }
        }
    }

    @Test
    void layoutsOfIncompleteRowsAreBounded() {
        catalog = retireFeaturesFrom(FEATURE_COUNT);

        assertThat(fetchRows().stream().map(Row::getLayouts).distinct()).hasSizeBetween(64, 66);
    }

    private Catalog retireFeaturesFrom(int firstIndex) {
        return Catalog.of(features)
                .withRetiredNames(
                        features.stream().skip(firstIndex).map(Feature::name).toList());
    }

    private Row[] writeRows() {
        GroupWriter writer = new GroupWriter(GroupLayout.of(catalog.getGroups().getFirst()), catalog.getRetiredNames());
        Row[] rows = new Row[ROW_COUNT];
        for (int id = 0; id < ROW_COUNT; id++) {
            for (int index = 0; index < FEATURE_COUNT; index++) {
                if ((id & (1 << index)) == 0) {
                    writer.setValue(index, createValue(features.get(index), id));
                }
            }
            rows[id] = Row.of(id + 1, List.of(writer.finish()));
        }
        return rows;
    }

    private List<Row> fetchRows() {
        return resolver
                .startFetch(EntityKey.listKeys(
                        Scope.CANDIDATE, LongStream.range(0, ROW_COUNT).toArray()))
                .getFirst()
                .result()
                .join()
                .stream()
                .map(RowRead::row)
                .toList();
    }

    private static FeatureValue createValue(Feature feature, int id) {
        return FeatureValue.ofLongs(
                feature,
                LongStream.range(0, feature.isScalar() ? 1 : 3)
                        .map(index -> id / 2 - 100 + index)
                        .toArray());
    }
}
