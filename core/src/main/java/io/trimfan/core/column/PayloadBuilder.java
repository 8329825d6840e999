package io.trimfan.core.column;

import static io.trimfan.core.TrimfanException.invalidArgument;

import io.trimfan.core.catalog.Signature;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.value.FeatureValue;
import java.io.ByteArrayOutputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;

/**
 * The reference encoder of the payload format, for JIT warm-up and tests. It is slow, and shares no code with the
 * serving path so that it can check it.
 */
public final class PayloadBuilder {
    private PayloadBuilder() {}

    /** Encodes one map of values per candidate. User and context values are those of the first map. */
    public static byte[] buildPayload(Signature signature, List<Map<String, FeatureValue>> rows) {
        BitSet presence = new BitSet();
        int presenceBitCount = 0;
        ByteArrayOutputStream values = new ByteArrayOutputStream();
        for (Feature feature : signature.getFeatures()) {
            int rowCount = feature.scope().isPerCandidate() ? rows.size() : Math.min(rows.size(), 1);
            List<FeatureValue> nonNullValues = new ArrayList<>();
            for (int row = 0; row < rowCount; row++) {
                FeatureValue value = rows.get(row).get(feature.name());
                if (value == null) {
                    throw invalidArgument("feature '%s' is absent from row %d", feature.name(), row);
                }
                value.checkAssignableTo(feature);
                if (feature.nullable()) {
                    presence.set(presenceBitCount++, !value.isNull());
                }
                if (!value.isNull()) {
                    nonNullValues.add(value);
                }
            }
            writeColumn(values, feature, nonNullValues);
        }
        int presenceSize = Math.ceilDiv(presenceBitCount, Byte.SIZE);
        byte[] payload = Arrays.copyOf(presence.toByteArray(), presenceSize + values.size());
        System.arraycopy(values.toByteArray(), 0, payload, presenceSize, values.size());
        return payload;
    }

    /** Returns the payload in garbage-collected native memory, the kind of segment that a leaf scores from. */
    public static MemorySegment buildSegment(Signature signature, List<Map<String, FeatureValue>> rows) {
        return Arena.ofAuto().allocateFrom(ValueLayout.JAVA_BYTE, buildPayload(signature, rows));
    }

    public static ColumnBatch buildBatch(Signature signature, List<Map<String, FeatureValue>> rows) {
        ColumnBatch batch = new ColumnBatch(signature, signature);
        batch.wrap(buildSegment(signature, rows), rows.size());
        return batch;
    }

    private static void writeColumn(ByteArrayOutputStream output, Feature feature, List<FeatureValue> values) {
        if (feature.isVariableLength()) {
            values.forEach(value -> writeInteger(output, value.getLength(), Integer.BYTES));
            for (FeatureValue value : values) {
                for (int index = 0; index < value.getLength(); index++) {
                    writeInteger(output, value.getEncoded(index), feature.type().getByteWidth());
                }
            }
            return;
        }
        for (int index = 0; index < feature.getElementCount(); index++) {
            for (FeatureValue value : values) {
                writeInteger(output, value.getEncoded(index), feature.type().getByteWidth());
            }
        }
    }

    private static void writeInteger(ByteArrayOutputStream output, long value, int width) {
        for (int index = 0; index < width; index++) {
            output.write((int) (value >>> (index * Byte.SIZE)));
        }
    }
}
