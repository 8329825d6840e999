package io.trimfan.root.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.primitives.ImmutableLongArray;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.trimfan.core.Json;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.change.EntityKey;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.feature.ValueType;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.core.row.GroupWriter;
import io.trimfan.core.row.PackedGroup;
import io.trimfan.core.row.Row;
import io.trimfan.core.snapshot.ColdStartRows;
import io.trimfan.core.snapshot.FeatureSnapshot;
import io.trimfan.core.snapshot.FetchedRows;
import io.trimfan.core.snapshot.InlineFeatures;
import io.trimfan.core.snapshot.Projection;
import io.trimfan.core.snapshot.Projector;
import io.trimfan.core.snapshot.Unscored;
import io.trimfan.core.value.FeatureValue;
import io.trimfan.resident.index.ResidentIndex;
import io.trimfan.resident.payload.ResidentEncoder;
import io.trimfan.root.scoring.InputWriter;
import io.trimfan.root.scoring.ScoreResult;
import io.trimfan.root.scoring.Timeline;
import io.trimfan.store.RowRead;
import io.trimfan.transport.ManualScheduler;
import java.io.IOException;
import java.io.StringWriter;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The bits of a row's ID select the features that its write omitted, while all were retired. */
class OmissionResolverTest {
    private static final int FEATURE_COUNT = 8;
    private static final int ROW_COUNT = 1 << FEATURE_COUNT;
    private static final long[] IDS = LongStream.range(0, ROW_COUNT).toArray();

    private final List<Feature> features = IntStream.range(0, FEATURE_COUNT)
            .mapToObj(index -> {
                Feature feature =
                        Feature.of("f" + index, Scope.CANDIDATE, index % 2 == 0 ? ValueType.INT64 : ValueType.INT8);
                return index == 0 ? feature.asList() : index % 3 == 0 ? feature.withDimension(3) : feature;
            })
            .toList();
    private final Catalog catalog = Catalog.of(features)
            .withRetiredNames(features.stream().map(Feature::name).toList());
    private Signature knownFeatures = catalog.getUnionSignature();
    private final Row[] storedRows = writeRows();
    private final OmissionResolver resolver = new OmissionResolver(
            RowSource.ofScopes((_, ids) -> CompletableFuture.completedFuture(
                    Arrays.stream(ids).mapToObj(id -> storedRows[(int) id]).toArray(Row[]::new))),
            () -> knownFeatures);

    @Test
    void allSetsOfOmittedFeaturesShareOneLayout() {
        assertThat(Arrays.stream(storedRows).skip(1).map(Row::getLayouts).distinct())
                .hasSize(1);
        assertThat(fetchRows().stream().map(Row::getBytes))
                .containsExactlyElementsOf(
                        Arrays.stream(storedRows).map(Row::getBytes).toList());
    }

    @Test
    void layoutsOfIncompleteRowsAreBounded() {
        // The layout of the complete row, and the omitting one.
        assertThat(fetchRows().stream().map(Row::getLayouts).distinct()).hasSize(2);
    }

    @Test
    void featureIsReadableInEveryRowThatHasItsValueWhetherOrNotItIsRetired() {
        assertPayloadsEqualCompleteRows(fetchRows());
    }

    @Test
    void cachedRowsStayReadableWithAndWithoutTheirValues() {
        RowCacheTable table = new RowCacheTable(64 << 20);
        List<Row> fetched = fetchRows();
        for (int id = 0; id < ROW_COUNT; id++) {
            table.putEntry(id, 0, new CacheEntry(fetched.get(id), 0, CacheEntry.State.TRACKED, CacheEntry.NO_TTL), 0);
        }
        List<Row> cached = Arrays.stream(table.findEntries(IDS, new FeedCoverage(1), 0))
                .map(CacheEntry::row)
                .toList();

        assertPayloadsEqualCompleteRows(cached);
        assertThat(projectRows(cached.stream().map(Row::withoutValues).toList(), features.subList(0, 1))
                        .getUnscored())
                .extracting(Unscored::index)
                .isEqualTo(IntStream.range(0, ROW_COUNT)
                        .filter(id -> id % 2 == 1)
                        .boxed()
                        .toList());
    }

    @Test
    void featureThatOnlyALeafHasAnnouncedIsReadableAndItsRowIsFetchedAgain() {
        knownFeatures = Signature.of(features.subList(0, 1));

        assertThat(projectRows(fetchRows(), features.subList(0, 1)).getRowCount())
                .isEqualTo(ROW_COUNT / 2);
        RowCache cache = new RowCache(resolver, 64 << 20, new ManualScheduler(), new SimpleMeterRegistry());
        RequiredGroups groups = new RequiredGroups(List.of(), List.of(Feature.DEFAULT_GROUP), 0);
        Supplier<RowLookup> lookUp =
                () -> cache.lookUpRows(Scope.CANDIDATE, IDS, groups, GroupDemand.REQUIRED_GROUPS, 0);
        assertThat(lookUp.get().getMissCount()).isEqualTo(ROW_COUNT);
        assertThat(lookUp.get().getMissCount()).isZero();

        knownFeatures = catalog.getUnionSignature();

        assertPayloadsEqualCompleteRows(Arrays.asList(lookUp.get().collectRows().rows()));
        assertThat(lookUp.get().getMissCount()).isZero();
    }

    @Test
    void manySetsOfOmissionsDoNotEmptyTheCache() {
        RowCacheTable table = new RowCacheTable(128 << 20);
        GroupLayout layout = storedRows[1].getLayout(0);
        long[] ids = LongStream.range(0, 2 * RowIndex.MAX_SHAPE_INDEX).toArray();
        long[] popularIds = {0};
        for (long id : ids) {
            long nowNanos = id * 1_000_000;
            Row row = storedRows[1].withRetainedIndexes(Map.of(layout, BitSet.valueOf(new long[] {id})));
            table.putEntry(id, 0, new CacheEntry(row, nowNanos, CacheEntry.State.TRACKED, CacheEntry.NO_TTL), nowNanos);
            assertThat(table.findEntries(popularIds, new FeedCoverage(1), nowNanos))
                    .doesNotContainNull();
        }

        CacheEntry[] entries = table.findEntries(ids, new FeedCoverage(1), ids.length * 1_000_000L);
        assertThat(Arrays.stream(entries, ids.length - 40_000, ids.length).filter(Objects::isNull))
                .isEmpty();
        // Each row has its own shape, so this bounds the shapes, and finds a row whose shape index was reused.
        assertThat(IntStream.range(0, ids.length).filter(id -> entries[id] != null))
                .hasSizeLessThanOrEqualTo(RowIndex.MAX_SHAPE_INDEX)
                .allMatch(id ->
                        entries[id].row().getRetainedIndexes().equals(Map.of(layout, BitSet.valueOf(new long[] {id})))
                                && Arrays.equals(copyBytes(entries[id].row()), storedRows[1].getBytes()));
    }

    @Test
    void debugInputsListOnlyTheOmittedFeaturesAsAbsent() throws IOException {
        ScoreResult result = new ScoreResult(
                "",
                List.of(),
                List.of(),
                projectRows(fetchRows(), features).getSnapshot(),
                new Timeline(0, 0, 0, 0, ImmutableLongArray.of()));
        StringWriter text = new StringWriter();
        try (JsonGenerator json = Json.MAPPER.createGenerator(text)) {
            json.writeStartObject();
            new InputWriter(result, catalog).writeFields(json, 0b101);
        }

        assertThat(Json.MAPPER.readTree(text.toString()).get(InputWriter.ABSENT_KEY))
                .hasToString("[\"f0\",\"f2\"]");
    }

    /** For each set of features, compares with rows in the full layout, of which those that omit one of the set do not exist. */
    private void assertPayloadsEqualCompleteRows(List<Row> rows) {
        GroupLayout layout = GroupLayout.of(catalog.getGroups().getFirst());
        for (int mask : new int[] {1, 2, 4, 8, 0x15, 0x6a, 0xff}) {
            List<Feature> readFeatures = IntStream.range(0, FEATURE_COUNT)
                    .filter(index -> (mask >> index & 1) != 0)
                    .mapToObj(features::get)
                    .toList();
            List<Row> completeRows = IntStream.range(0, ROW_COUNT)
                    .mapToObj(id -> (id & mask) != 0
                            ? null
                            : Row.of(
                                    id + 1,
                                    List.of(PackedGroup.of(
                                            layout,
                                            Maps.toMap(
                                                    Lists.transform(features, Feature::name),
                                                    name -> createValue(catalog.findFeature(name), id))))))
                    .toList();
            Projection expected = projectRows(completeRows, readFeatures);
            Projection actual = projectRows(rows, readFeatures);

            assertThat(actual.getUnscored())
                    .extracting(Unscored::index)
                    .isEqualTo(Lists.transform(expected.getUnscored(), Unscored::index));
            assertThat(writePayload(actual)).isEqualTo(writePayload(expected));
            assertThat(writeResidentPayload(actual)).isEqualTo(writeResidentPayload(expected));
        }
    }

    private static byte[] copyBytes(Row row) {
        byte[] bytes = new byte[row.getByteSize()];
        row.copyTo(bytes, 0);
        return bytes;
    }

    private static Projection projectRows(List<Row> rows, List<Feature> readFeatures) {
        return new Projector()
                .project(
                        new FeatureSnapshot(
                                FetchedRows.of(1, null),
                                FetchedRows.of(IDS, rows.toArray(Row[]::new)),
                                InlineFeatures.NONE,
                                ColdStartRows.NONE),
                        Signature.of(readFeatures));
    }

    private static byte[] writePayload(Projection projection) {
        byte[] payload = new byte[projection.getPayloadSize()];
        projection.writePayload(MemorySegment.ofArray(payload));
        return payload;
    }

    /** Every row is inline, since the index is empty. */
    private static byte[] writeResidentPayload(Projection projection) {
        ResidentIndex index = new ResidentIndex(0, 0);
        index.applyProofs(new long[1]);
        ResidentEncoder.PreparedPayload prepared =
                new ResidentEncoder().preparePayload(projection, index.lookUpRows(IDS, List.of(), 0));
        byte[] payload = new byte[(int) prepared.size()];
        prepared.writer().accept(MemorySegment.ofArray(payload));
        return payload;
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
        return fetchReads().stream().map(RowRead::row).toList();
    }

    private List<RowRead> fetchReads() {
        return resolver.startFetch(EntityKey.listKeys(Scope.CANDIDATE, IDS))
                .getFirst()
                .result()
                .join();
    }

    private static FeatureValue createValue(Feature feature, int id) {
        return FeatureValue.ofLongs(
                feature,
                LongStream.range(0, feature.isScalar() ? 1 : 3)
                        .map(index -> id / 2 - 100 + index)
                        .toArray());
    }
}
