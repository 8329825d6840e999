package io.trimfan.core.change;

import static io.trimfan.core.TrimfanException.invalidArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.ByteArrayDataOutput;
import io.trimfan.core.Bytes;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.core.value.FeatureValue;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** The new value of the feature at {@code featureIndex} in {@code layout}. */
public record FeatureAssignment(GroupLayout layout, int featureIndex, FeatureValue value) {
    // Big-endian int64 layout ID, int32 feature index and int32 size, which is -1 for null. Then the stored elements.
    private static final int NULL_SIZE = -1;

    public FeatureAssignment {
        value.checkAssignableTo(layout.getFeatures().get(featureIndex));
    }

    String getFeatureName() {
        return layout.getFeatures().get(featureIndex).name();
    }

    void writeTo(ByteArrayDataOutput output) {
        byte[] elements = new byte
                [value.isNull() ? 0 : value.getLength() * value.getType().getByteWidth()];
        value.copyElements(elements, 0);
        output.writeLong(layout.getId());
        output.writeInt(featureIndex);
        output.writeInt(value.isNull() ? NULL_SIZE : elements.length);
        output.write(elements);
    }

    static GroupLayout readLayout(ByteBuffer input, LongFunction<@Nullable GroupLayout> layoutResolver) {
        long layoutId = input.getLong();
        GroupLayout layout = layoutResolver.apply(layoutId);
        if (layout == null) {
            throw invalidArgument("an update refers to unknown layout %016x", layoutId);
        }
        return layout;
    }

    static FeatureAssignment readFrom(ByteBuffer input, LongFunction<@Nullable GroupLayout> layoutResolver) {
        GroupLayout layout = readLayout(input, layoutResolver);
        int featureIndex = input.getInt();
        int size = input.getInt();
        if (size == NULL_SIZE) {
            return new FeatureAssignment(layout, featureIndex, FeatureValue.NULL);
        }
        byte[] elements = new byte[Objects.checkIndex(size, input.remaining() + 1)];
        input.get(elements);
        Feature feature = layout.getFeatures().get(featureIndex);
        int width = feature.type().getByteWidth();
        return new FeatureAssignment(
                layout,
                featureIndex,
                feature.isString()
                        ? FeatureValue.ofString(feature, new String(elements, UTF_8))
                        : FeatureValue.ofEncoded(
                                feature, size / width, index -> Bytes.getElement(elements, index * width, width)));
    }
}
