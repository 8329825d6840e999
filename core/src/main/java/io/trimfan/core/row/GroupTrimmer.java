package io.trimfan.core.row;

import static com.google.common.base.Preconditions.checkArgument;

import io.trimfan.core.Bytes;
import io.trimfan.core.Prefetch;
import io.trimfan.core.row.GroupLayout.FixedSection;
import io.trimfan.core.row.GroupLayout.SparseSection;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Converts packed groups to the layout of a subset of their features, without decoding a value. Immutable. */
public final class GroupTrimmer implements GroupConverter {
    /*
     * Both layouts order their parts in the same way, so the output is written strictly from front to back. Every store
     * can therefore be a whole word, whose surplus bytes the next store overwrites.
     */
    private static final int MAX_PREFETCH_SIZE = 2_048;

    private final GroupLayout source;
    private final GroupLayout target;
    private final boolean[] keptFeatures;

    /** The sparse sections, then the presence bits of the variable section; and the kept bits of each. */
    private final SparseSection[] bitSections;

    private final long[][] keptBits;

    // The word copies that build the fixed sections.
    private final int[] sourceWordOffsets;
    private final int[] targetWordOffsets;

    public GroupTrimmer(GroupLayout source, GroupLayout target) {
        this.source = source;
        this.target = target;
        keptFeatures = new boolean[source.features.length];
        int[] sourceIndexes =
                Arrays.stream(target.features).mapToInt(source::indexOf).toArray();
        for (int index : sourceIndexes) {
            checkArgument(index >= 0, "%s is not a subset of %s", target, source);
            keptFeatures[index] = true;
        }
        bitSections = Arrays.copyOf(source.sparseSections, source.sparseSections.length + 1);
        bitSections[bitSections.length - 1] =
                new SparseSection(0, source.firstVariableBit, source.featureByBit.length - source.firstVariableBit);
        keptBits = Arrays.stream(bitSections).map(this::findKeptBits).toArray(long[][]::new);

        IntStream.Builder sourceOffsets = IntStream.builder();
        IntStream.Builder targetOffsets = IntStream.builder();
        int copiedEnd = 0;
        int copiedDistance = -1;
        for (FixedSection section : target.fixedSections) {
            for (int index = 0; index < sourceIndexes.length; index++) {
                int start = target.fixedOffsets[index];
                if (!section.contains(start)) {
                    continue;
                }
                int distance = source.fixedOffsets[sourceIndexes[index]] - start;
                // At an equal distance the features are adjacent in the source too, and the last word continues here.
                copiedEnd = distance == copiedDistance ? copiedEnd : start;
                copiedDistance = distance;
                for (; copiedEnd < start + target.features[index].getValueSize(); copiedEnd += Long.BYTES) {
                    sourceOffsets.add(copiedEnd + distance);
                    targetOffsets.add(copiedEnd);
                }
            }
        }
        sourceWordOffsets = sourceOffsets.build().toArray();
        targetWordOffsets = targetOffsets.build().toArray();
    }

    /** Returns how many bytes of the output {@link #trimGroup} may overwrite. */
    public static int getOutputCapacity(byte[] input, int inputOffset) {
        return RowFormat.getGroupSize(input, inputOffset) + Long.BYTES;
    }

    @Override
    public int trimGroup(byte[] input, int inputOffset, byte[] output, int outputOffset) {
        // The addresses of sparse and variable values depend on earlier loads, so their cache misses would not overlap.
        Prefetch.loadRange(
                input,
                inputOffset,
                inputOffset + Math.min(RowFormat.getGroupSize(input, inputOffset), MAX_PREFETCH_SIZE));
        int outputEnd = outputOffset;
        for (int section = 0; section < bitSections.length; section++) {
            outputEnd = copyPresence(section, input, inputOffset, output, outputEnd);
        }
        for (int word = 0; word < sourceWordOffsets.length; word++) {
            long bits = Bytes.getPaddedLong(input, inputOffset + sourceWordOffsets[word]);
            Bytes.setLong(output, outputOffset + targetWordOffsets[word], bits);
        }
        return copyValues(input, inputOffset, output, outputOffset + target.prefixSize) - outputOffset;
    }

    private int copyPresence(int section, byte[] input, int groupOffset, byte[] output, int outputOffset) {
        long[] masks = keptBits[section];
        int inputOffset = groupOffset + bitSections[section].firstBit() / Byte.SIZE;
        int offset = outputOffset;
        long pendingBits = 0;
        int pendingCount = 0;
        for (int word = 0; word < masks.length; word++) {
            long bits = Long.compress(Bytes.getPaddedLong(input, inputOffset + word * Long.BYTES), masks[word]);
            int shift = pendingCount;
            pendingBits |= bits << shift;
            pendingCount += Long.bitCount(masks[word]);
            if (pendingCount >= Long.SIZE) {
                Bytes.setLong(output, offset, pendingBits);
                offset += Long.BYTES;
                pendingBits = Bytes.getShiftedOut(bits, shift);
                pendingCount -= Long.SIZE;
            }
        }
        Bytes.setLong(output, offset, pendingBits);
        return offset + Math.ceilDiv(pendingCount, Byte.SIZE);
    }

    /** Copies the kept values of the sparse and variable sections, and returns the end of the output. */
    private int copyValues(byte[] input, int groupOffset, byte[] output, int outputOffset) {
        int from = groupOffset + source.prefixSize;
        int to = outputOffset;
        for (int index = 0; index < source.sparseSections.length; index++) {
            SparseSection section = source.sparseSections[index];
            long[] masks = keptBits[index];
            // One bit per stored value. Collecting many presence words leaves one unpredictable loop exit for all.
            long keptValues = 0;
            int valueCount = 0;
            for (int word = 0; word < masks.length; word++) {
                long present = section.getPresenceWord(input, groupOffset, word * Long.SIZE);
                if (valueCount + Long.bitCount(present) > Long.SIZE) {
                    to = copyElements(keptValues, section.width(), input, from, output, to);
                    from += valueCount * section.width();
                    keptValues = 0;
                    valueCount = 0;
                }
                keptValues |= Long.compress(masks[word], present) << valueCount;
                valueCount += Long.bitCount(present);
            }
            to = copyElements(keptValues, section.width(), input, from, output, to);
            from += valueCount * section.width();
        }
        for (int index : source.variableFeatures) {
            int size = source.isPresent(index, input, groupOffset) ? source.getVariableSize(index, input, from) : 0;
            if (keptFeatures[index]) {
                System.arraycopy(input, from, output, to, size);
                to += size;
            }
            from += size;
        }
        return to;
    }

    private static int copyElements(long indexBits, int width, byte[] input, int from, byte[] output, int to) {
        int end = to;
        for (long bits = indexBits; bits != 0; bits &= bits - 1, end += width) {
            long element = Bytes.getPaddedLong(input, from + Long.numberOfTrailingZeros(bits) * width);
            Bytes.setLong(output, end, element);
        }
        return end;
    }

    private long[] findKeptBits(SparseSection section) {
        long[] masks = new long[Math.ceilDiv(section.bitCount(), Long.SIZE)];
        for (int bit = 0; bit < section.bitCount(); bit++) {
            int index = source.featureByBit[section.firstBit() + bit];
            if (index >= 0 && keptFeatures[index]) {
                masks[bit / Long.SIZE] |= 1L << bit;
            }
        }
        return masks;
    }
}
