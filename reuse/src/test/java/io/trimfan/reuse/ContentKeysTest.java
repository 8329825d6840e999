package io.trimfan.reuse;

import static io.trimfan.reuse.SampleRows.SIGNATURE;
import static io.trimfan.reuse.SampleRows.createRow;
import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.core.catalog.Signature;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.feature.ValueType;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.core.row.PackedGroup;
import io.trimfan.core.row.Row;
import io.trimfan.core.snapshot.FetchedRows;
import io.trimfan.core.value.FeatureValue;
import io.trimfan.reuse.root.ContentKeys;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ContentKeysTest {
    private static final Feature QUALITY =
            Feature.of("quality", Scope.CANDIDATE, ValueType.INT64).withGroup("quality");
    private static final Signature BOTH_GROUPS = Signature.of(List.of(SampleRows.COUNT, QUALITY));
    private static final Row ROW = createRow(7, 1);

    private final ContentKeys keys = new ContentKeys(1 << 20);

    @Test
    void writeOfAnotherGroupChangesOnlyTheKeysOfItsReaders() {
        Row first = addQuality(ROW, 2, 10);
        Row second = addQuality(ROW, 3, 11);

        assertThat(getKey(keys, 7, second, SIGNATURE))
                .isEqualTo(getKey(keys, 7, first, SIGNATURE))
                .isEqualTo(getKey(new ContentKeys(0), 7, ROW, SIGNATURE));
        assertThat(getKey(keys, 7, second, BOTH_GROUPS)).isNotEqualTo(getKey(keys, 7, first, BOTH_GROUPS));
    }

    @Test
    void keyDependsOnTheEntityAndItsValuesButNotOnTheOrderOfGroups() {
        Row row = addQuality(ROW, 2, 10);

        assertThat(getKey(keys, 7, row, BOTH_GROUPS))
                .isEqualTo(getKey(keys, 7, Row.of(3, row.copyGroups().reversed()), BOTH_GROUPS))
                .doesNotContain(getKey(keys, 8, row, BOTH_GROUPS))
                .doesNotContain(getKey(keys, 7, addQuality(createRow(7, 4), 4, 10), BOTH_GROUPS));
    }

    @Test
    void rowWithoutValuesHasOnlyTheKeysThatWereComputedBefore() {
        Row row = addQuality(ROW, 2, 10);
        long[] key = getKey(keys, 7, row, SIGNATURE);

        assertThat(getKey(keys, 7, row.withoutValues(), SIGNATURE)).isEqualTo(key);
        assertThat(getKey(keys, 7, row.withoutValues(), BOTH_GROUPS)).endsWith(ReuseFormat.UNCACHEABLE);
    }

    @Test
    void threadsThatEvictEachOthersEntriesGetTheRightKeys() {
        ContentKeys oneBucket = new ContentKeys(0);
        List<Row> rows = IntStream.range(0, 12)
                .mapToObj(index -> addQuality(createRow(index / 4, index / 2 % 2), index / 2 % 2, 10))
                .toList();

        List<CompletableFuture<Void>> threads = IntStream.range(0, 4)
                .mapToObj(seed -> CompletableFuture.runAsync(
                        () -> new SplittableRandom(seed)
                                .ints(20_000, 0, rows.size())
                                .forEach(index -> {
                                    Signature signature = index % 2 == 0 ? SIGNATURE : BOTH_GROUPS;
                                    assertThat(getKey(oneBucket, index / 4, rows.get(index), signature))
                                            .isEqualTo(getKey(keys, index / 4, rows.get(index), signature));
                                }),
                        Thread.ofPlatform()::start))
                .toList();

        threads.forEach(CompletableFuture::join);
    }

    private static Row addQuality(Row row, long revision, long quality) {
        GroupLayout layout = GroupLayout.of(BOTH_GROUPS.getGroups().getLast());
        return Row.of(
                revision,
                List.of(
                        row.copyGroups().getFirst(),
                        PackedGroup.of(layout, Map.of(QUALITY.name(), FeatureValue.ofLongs(QUALITY, quality)))));
    }

    private static long[] getKey(ContentKeys keys, long id, Row row, Signature signature) {
        return keys.createSource().getKeys(FetchedRows.of(id, row), signature);
    }
}
