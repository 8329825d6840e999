package io.trimfan.core.row;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.catalog.FeatureGroup;
import io.trimfan.core.column.RandomValues;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.feature.ValueType;
import io.trimfan.core.testing.FeatureProviders;
import io.trimfan.core.testing.Mutations;
import io.trimfan.core.value.FeatureValue;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class RowFormatTest implements FeatureProviders {
    private static final Feature AGE = Feature.of("age", Scope.USER, ValueType.INT8);
    private static final Feature COUNTRY =
            Feature.of("country", Scope.USER, ValueType.INT32).withGroup("geo");
    private static final GroupLayout GEO = createLayout(COUNTRY);
    private static final GroupLayout LAYOUT = createLayout(
            AGE,
            Feature.of("ctr", Scope.USER, ValueType.FLOAT32).asNullable(),
            Feature.of("embedding", Scope.USER, ValueType.FLOAT16).withDimension(2),
            Feature.of("score", Scope.USER, ValueType.FLOAT32).asNullable(),
            Feature.of("tags", Scope.USER, ValueType.INT64).asList().asNullable());

    /** Users' stores hold these bytes. Any change to them requires a new format version. */
    @Test
    void storedBytesAreStable() {
        GroupWriter writer = startRow();
        writer.setText(3, "0.5");
        writer.setLongs(4, new long[] {9, 7}, 1, 1);
        String header = "01" + "0500000000000000" + "ae94ff92c7ae307d" + "17000000";
        String group = "02" + "01" + "003c00c0" + "ff" + "0000003f" + "01000000" + "0700000000000000";
        assertThat(HexFormat.of().formatHex(RowFormat.encode(5, List.of(writer.finish()))))
                .isEqualTo(header + group);
    }

    @Test
    void writerCarriesNothingOverToTheNextRow() {
        GroupWriter writer = startRow();
        writer.setDouble(1, 0.25);
        writer.setLongs(4, new long[] {7}, 0, 1);
        writer.finish();
        assertThatThrownBy(writer::finish).hasMessage("feature 'age' is missing, and is not nullable");
        writer.setLong(0, -1);
        writer.setDoubles(2, new double[] {1, -2}, 0, 2);
        writer.setDouble(3, 1);
        writer.setDouble(3, Double.NaN);
        assertThat(writer.finish()).isEqualTo(startRow().finish());
    }

    @Test
    void writerRefusesValuesOfTheWrongShapeOrRange() {
        GroupWriter writer = startRow();
        assertThatThrownBy(() -> writer.setLong(0, 128)).hasMessageContaining("does not fit");
        assertThatThrownBy(() -> writer.setNull(0)).hasMessageContaining("not nullable");
        assertThatThrownBy(() -> writer.setDouble(2, 1)).hasMessageContaining("expected an array");
        assertThatThrownBy(() -> writer.setDoubles(2, new double[3], 0, 3))
                .hasMessageContaining("3 elements, expected 2");
        assertThatThrownBy(() -> writer.setLongs(0, new long[1], 0, 1)).hasMessageContaining("expected a scalar");
        assertThatThrownBy(() -> writer.setValue(0, FeatureValue.ofLongs(COUNTRY, 1)))
                .hasMessageContaining("type int32");
    }

    @Test
    void mergeReplacesOnlyTheWrittenGroups() {
        PackedGroup kept = startRow().finish();
        PackedGroup written = PackedGroup.of(GEO, Map.of("country", FeatureValue.ofLongs(COUNTRY, 2)));
        Row existing =
                Row.of(1, List.of(PackedGroup.of(GEO, Map.of("country", FeatureValue.ofLongs(COUNTRY, 1))), kept));
        byte[] bytes = RowFormat.merge(existing, 2, List.of(written));
        Row merged = RowFormat.decode(bytes, id -> id == GEO.getId() ? GEO : LAYOUT);
        assertThat(merged.getRevision()).isEqualTo(2);
        assertThat(merged.copyGroups()).containsExactlyInAnyOrder(kept, written);
        assertThat(RowFormat.readLayoutIds(bytes)).containsExactlyInAnyOrder(LAYOUT.getId(), GEO.getId());
    }

    @Test
    void refusesUnknownVersionsAndLayouts() {
        byte[] bytes = RowFormat.encode(1, List.of(startRow().finish()));
        assertThatThrownBy(() -> RowFormat.decode(bytes, _ -> null)).hasMessageContaining("unknown layout");
        bytes[0] = 2;
        assertThatThrownBy(() -> RowFormat.decode(bytes, _ -> LAYOUT)).hasMessageContaining("format version 2");
    }

    @Property(seed = "1", tries = 200)
    void rowDecodesToItsValuesAndACorruptOneIsRefusedOrReadable(
            @ForAll("catalogs") Catalog catalog, @ForAll long seed) {
        List<GroupLayout> layouts =
                catalog.getGroups(Scope.CANDIDATE).stream().map(GroupLayout::of).toList();
        Map<String, FeatureValue> values = new HashMap<>();
        layouts.forEach(layout -> values.putAll(new RandomValues(seed, 0.5).generateValues(layout.getFeatures())));
        byte[] bytes = RowFormat.encode(
                seed,
                layouts.stream().map(layout -> PackedGroup.of(layout, values)).toList());
        Map<Long, GroupLayout> storedLayouts = Maps.uniqueIndex(
                layouts.stream()
                        .map(layout -> GroupLayout.parse(layout.toJson()))
                        .toList(),
                GroupLayout::getId);
        assertThat(RowFormat.decode(bytes, storedLayouts::get).toValues()).isEqualTo(values);

        SplittableRandom random = new SplittableRandom(seed);
        for (int attempt = 0; attempt < 100; attempt++) {
            byte[] corrupt = Mutations.mutateBytes(bytes, random);
            try {
                Row row = RowFormat.decode(corrupt, storedLayouts::get);
                List<PackedGroup> repacked = row.getLayouts().stream()
                        .map(layout -> PackedGroup.of(layout, row.toValues()))
                        .toList();
                assertThat(RowFormat.encode(row.getRevision(), repacked)).isEqualTo(corrupt);
            } catch (TrimfanException e) {
                assertThat(e.getCode()).isEqualTo(TrimfanException.Code.DATA_LOSS);
            }
        }
    }

    @Property(seed = "1", tries = 200)
    void replacingValuesGivesTheBytesOfPackingThemAgain(@ForAll("catalogs") Catalog catalog, @ForAll long seed) {
        RandomValues random = new RandomValues(seed, 0.2);
        for (FeatureGroup features : catalog.getGroups(Scope.CANDIDATE)) {
            GroupLayout layout = GroupLayout.of(features);
            Map<String, FeatureValue> values = random.generateValues(layout.getFeatures());
            PackedGroup original = PackedGroup.of(layout, values);
            for (List<Feature> replaced : Lists.partition(layout.getFeatures(), 2)) {
                Map<String, FeatureValue> newValues = random.generateValues(replaced);
                Map<String, FeatureValue> expected = new HashMap<>(values);
                expected.putAll(newValues);

                assertThat(original.withValues(newValues)).isEqualTo(PackedGroup.of(layout, expected));
            }
            assertThat(original).isEqualTo(PackedGroup.of(layout, values));
        }
    }

    private static GroupWriter startRow() {
        GroupWriter writer = new GroupWriter(LAYOUT);
        writer.setDoubles(2, new double[] {1, -2}, 0, 2);
        writer.setLong(0, -1);
        return writer;
    }

    private static GroupLayout createLayout(Feature... features) {
        return GroupLayout.of(new FeatureGroup(Scope.USER, features[0].group(), List.of(features)));
    }
}
