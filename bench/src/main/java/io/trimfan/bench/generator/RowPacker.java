package io.trimfan.bench.generator;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Doubles;
import com.google.common.primitives.Longs;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.core.row.GroupWriter;
import io.trimfan.core.row.PackedGroup;
import java.util.List;

/** Packs generated values of one feature group for the feature store. Not thread-safe. */
public final class RowPacker {
    private final List<GeneratedFeature> features;
    private final GroupWriter writer;
    private long[] longs = new long[0];
    private double[] doubles = new double[0];

    /** {@code features} are all features of one group, in canonical order. */
    public RowPacker(List<GeneratedFeature> features) {
        this.features = features;
        writer = new GroupWriter(GroupLayout.of(
                Iterables.getOnlyElement(GeneratedFeature.toCatalog(features).getGroups())));
    }

    public PackedGroup packRow(long rowSeed) {
        for (int index = 0; index < features.size(); index++) {
            GeneratedFeature feature = features.get(index);
            if (feature.isNull(rowSeed)) {
                continue;
            }
            if (!feature.getDefinition().isScalar()) {
                setElements(index, feature, rowSeed);
            } else if (feature.getDefinition().type().isFloatingPoint()) {
                writer.setDouble(index, feature.getDouble(rowSeed, 0));
            } else {
                writer.setLong(index, feature.getLong(rowSeed, 0));
            }
        }
        return writer.finish();
    }

    private void setElements(int featureIndex, GeneratedFeature feature, long rowSeed) {
        int length = feature.getLength(rowSeed);
        if (feature.getDefinition().type().isFloatingPoint()) {
            doubles = Doubles.ensureCapacity(doubles, length, 0);
            for (int index = 0; index < length; index++) {
                doubles[index] = feature.getDouble(rowSeed, index);
            }
            writer.setDoubles(featureIndex, doubles, 0, length);
        } else {
            longs = Longs.ensureCapacity(longs, length, 0);
            for (int index = 0; index < length; index++) {
                longs[index] = feature.getLong(rowSeed, index);
            }
            writer.setLongs(featureIndex, longs, 0, length);
        }
    }
}
