package io.trimfan.core.snapshot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.trimfan.core.catalog.FeatureGroup;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.column.RandomValues;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.feature.ValueType;
import io.trimfan.core.row.GroupConverter;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.core.row.GroupTrimmer;
import io.trimfan.core.row.GroupWriter;
import io.trimfan.core.row.PackedGroup;
import io.trimfan.core.row.Row;
import io.trimfan.core.value.FeatureValue;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Rows of one group, of which some omit retired features. */
class OmittedFeatureTest {
    private static final int ROW_COUNT = 40;

    private static final List<Feature> RETIRED = List.of(
            Feature.of("b_count", Scope.CANDIDATE, ValueType.INT32),
            Feature.of("d_vector", Scope.CANDIDATE, ValueType.FLOAT64).withDimension(3),
            Feature.of("f_ids", Scope.CANDIDATE, ValueType.INT64).asList());
    private static final List<Feature> LIVE = List.of(
            Feature.of("a_count", Scope.CANDIDATE, ValueType.INT32),
            Feature.of("c_rate", Scope.CANDIDATE, ValueType.FLOAT32).asNullable(),
            Feature.of("e_vector", Scope.CANDIDATE, ValueType.FLOAT16)
                    .withDimension(5)
                    .asNullable(),
            Feature.of("g_text", Scope.CANDIDATE, ValueType.STRING),
            Feature.of("h_flag", Scope.CANDIDATE, ValueType.BOOL));

    private final GroupLayout layout = GroupLayout.of(new FeatureGroup(
            Scope.CANDIDATE,
            Feature.DEFAULT_GROUP,
            Stream.concat(RETIRED.stream(), LIVE.stream()).toList()));
    private final List<Map<String, FeatureValue>> writtenValues = new ArrayList<>();
    private final FeatureSnapshot snapshot = writeRows();

    @Test
    void omittedFeatureIsAbsent() {
        // A root's OmissionResolver makes the other retired features of such a row readable.
        int mask = (1 << RETIRED.size()) - 1;
        for (Feature feature : RETIRED) {

            assertThat(new Projector()
                            .project(snapshot, Signature.of(List.of(feature)))
                            .getUnscored())
                    .isEqualTo(IntStream.range(0, ROW_COUNT)
                            .filter(index -> (index & mask) != 0)
                            .mapToObj(index -> new Unscored(index, UnscoredReason.GROUP_NOT_WRITTEN, feature.name()))
                            .toList());
        }
    }

    @Test
    void otherFeaturesHaveTheirValuesInEveryRow() {
        Row[] uniformRows = new Row[ROW_COUNT];
        GroupLayout liveLayout = GroupLayout.of(new FeatureGroup(Scope.CANDIDATE, Feature.DEFAULT_GROUP, LIVE));
        for (int index = 0; index < ROW_COUNT; index++) {
            assertThat(snapshot.toValues(index)).containsAllEntriesOf(writtenValues.get(index));
            uniformRows[index] = Row.of(1, List.of(PackedGroup.of(liveLayout, writtenValues.get(index))));
        }

        assertThat(writePayload(snapshot)).isEqualTo(writePayload(createSnapshot(uniformRows)));
    }

    @Test
    void conversionOfAnOmittingLayoutEqualsARowThatWasWrittenInTheTargetLayout() {
        // Row 1 and every 8th after it omit only the first retired feature.
        GroupLayout target = GroupLayout.of(new FeatureGroup(
                Scope.CANDIDATE,
                Feature.DEFAULT_GROUP,
                Stream.concat(RETIRED.stream().skip(1), LIVE.stream()).toList()));
        for (int index = 1; index < ROW_COUNT; index += 8) {
            Row row = snapshot.candidates().rows()[index];
            byte[] output = new byte[3 + GroupTrimmer.getOutputCapacity(row.getBytes(), row.getGroupOffset(0))];
            Arrays.fill(output, (byte) -1);

            int size = GroupConverter.of(row.getLayout(0), target)
                    .trimGroup(row.getBytes(), row.getGroupOffset(0), output, 3);

            assertThat(Arrays.copyOfRange(output, 3, 3 + size))
                    .isEqualTo(PackedGroup.of(target, writtenValues.get(index)).bytes());
            assertThatThrownBy(() -> GroupConverter.of(row.getLayout(0), layout)
                            .trimGroup(row.getBytes(), row.getGroupOffset(0), output, 0))
                    .hasMessageContaining("b_count");
        }
    }

    /** The bits of a row's index select the features that it omits. */
    private FeatureSnapshot writeRows() {
        RandomValues random = new RandomValues(1, 0.3);
        GroupWriter writer =
                new GroupWriter(layout, RETIRED.stream().map(Feature::name).collect(Collectors.toSet()));
        Row[] rows = new Row[ROW_COUNT];
        for (int index = 0; index < ROW_COUNT; index++) {
            Map<String, FeatureValue> values = new HashMap<>(random.generateValues(layout.getFeatures()));
            for (int bit = 0; bit < RETIRED.size(); bit++) {
                if ((index & (1 << bit)) != 0) {
                    values.remove(RETIRED.get(bit).name());
                    if (index >= ROW_COUNT / 2) {
                        writer.setNull(layout.indexOf(RETIRED.get(bit)));
                    }
                }
            }
            values.forEach((name, value) -> writer.setValue(layout.indexOf(name), value));
            writtenValues.add(values);
            rows[index] = Row.of(1, List.of(writer.finish()));
        }
        return createSnapshot(rows);
    }

    private static FeatureSnapshot createSnapshot(Row[] rows) {
        return new FeatureSnapshot(
                FetchedRows.of(1, null),
                FetchedRows.of(new long[ROW_COUNT], rows),
                InlineFeatures.NONE,
                ColdStartRows.NONE);
    }

    private static byte[] writePayload(FeatureSnapshot snapshot) {
        Projection projection = new Projector().project(snapshot, Signature.of(LIVE));
        assertThat(projection.getUnscored()).isEmpty();
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment payload = arena.allocate(projection.getPayloadSize());
            projection.writePayload(payload);
            return payload.toArray(ValueLayout.JAVA_BYTE);
        }
    }
}
