package io.trimfan.core.row;

import static com.google.common.base.Preconditions.checkArgument;

import io.trimfan.core.row.GroupLayout.SparseSection;
import java.util.Arrays;

/** Reads from an {@linkplain GroupLayout#omitFeatures omitting layout}, one feature at a time. Not thread-safe. */
final class OmittingGroupConverter implements GroupConverter {
    private final GroupLayout target;
    private final GroupReader reader;
    private final int[] sourceIndexes;

    OmittingGroupConverter(GroupLayout source, GroupLayout target) {
        this.target = target;
        reader = new GroupReader(source);
        sourceIndexes = Arrays.stream(target.features)
                .mapToInt(feature -> Math.max(source.indexOf(feature), source.indexOf(feature.asNullable())))
                .toArray();
        checkArgument(
                Arrays.stream(sourceIndexes).allMatch(index -> index >= 0), "%s is not a subset of %s", target, source);
    }

    @Override
    public int trimGroup(byte[] input, int inputOffset, byte[] output, int outputOffset) {
        reader.wrap(input, inputOffset);
        Arrays.fill(output, outputOffset, outputOffset + target.presenceSize, (byte) 0);
        for (int index = 0; index < sourceIndexes.length; index++) {
            if (target.fixedOffsets[index] >= 0) {
                var _ = copyValue(index, output, outputOffset, target.fixedOffsets[index]);
            }
        }
        int size = target.prefixSize;
        for (SparseSection section : target.sparseSections) {
            for (int bit = section.firstBit(); bit < section.firstBit() + section.bitCount(); bit++) {
                size += copyValue(target.featureByBit[bit], output, outputOffset, size);
            }
        }
        for (int index : target.variableFeatures) {
            size += copyValue(index, output, outputOffset, size);
        }
        return size;
    }

    /** Also sets the value's presence bit, and returns its size. */
    private int copyValue(int index, byte[] output, int groupOffset, int valueOffset) {
        int size = reader.copyValue(sourceIndexes[index], output, groupOffset + valueOffset);
        int bit = target.presenceBits[index];
        checkArgument(size > 0 || bit >= 0, "the row omits %s", target.features[index]);
        if (size > 0 && bit >= 0) {
            output[groupOffset + bit / Byte.SIZE] |= (byte) (1 << (bit % Byte.SIZE));
        }
        return size;
    }
}
