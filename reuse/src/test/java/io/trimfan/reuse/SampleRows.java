package io.trimfan.reuse;

import io.trimfan.core.catalog.Signature;
import io.trimfan.core.column.RandomValues;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.feature.ValueType;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.core.row.PackedGroup;
import io.trimfan.core.row.Row;
import io.trimfan.core.snapshot.ColdStartRows;
import io.trimfan.core.snapshot.FeatureSnapshot;
import io.trimfan.core.snapshot.FetchedRows;
import io.trimfan.core.snapshot.InlineFeatures;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;

/** Candidates whose values follow from their ID and revision, and whose sizes vary. */
final class SampleRows {
    static final Feature COUNT = Feature.of("count", Scope.CANDIDATE, ValueType.INT64);
    static final Feature TAGS =
            Feature.of("tags", Scope.CANDIDATE, ValueType.INT64).asList();
    static final Signature SIGNATURE = Signature.of(List.of(COUNT, TAGS));
    static final GroupLayout LAYOUT = GroupLayout.of(SIGNATURE.getGroups().getFirst());

    private SampleRows() {}

    static Row createRow(long id, long revision) {
        RandomValues values = new RandomValues(id * 1_000_003 + revision, 0);
        return Row.of(revision, List.of(PackedGroup.of(LAYOUT, values.generateValues(LAYOUT.getFeatures()))));
    }

    static FeatureSnapshot createSnapshot(long revision, long... ids) {
        return createSnapshot(
                ids, Arrays.stream(ids).mapToObj(id -> createRow(id, revision)).toArray(Row[]::new));
    }

    static FeatureSnapshot createSnapshot(long[] ids, Row[] rows) {
        return new FeatureSnapshot(
                FetchedRows.of(0, null), FetchedRows.of(ids, rows), InlineFeatures.NONE, ColdStartRows.NONE);
    }

    static FeatureSnapshot createRange(long fromId, long toId) {
        return createSnapshot(1, LongStream.range(fromId, toId).toArray());
    }
}
