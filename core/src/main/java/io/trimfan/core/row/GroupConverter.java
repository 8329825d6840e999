package io.trimfan.core.row;

/** Converts packed groups to the layout of some of their features, as a model defines them. Not thread-safe. */
public interface GroupConverter {
    /** {@code source} must have each feature of {@code target}, as it is or in its nullable form. */
    static GroupConverter of(GroupLayout source, GroupLayout target) {
        return target.getFeatures().stream().allMatch(feature -> source.indexOf(feature) >= 0)
                ? new GroupTrimmer(source, target)
                : new OmittingGroupConverter(source, target);
    }

    /**
     * Writes the converted copy of a well-formed group at {@code outputOffset}, and returns its size. The output needs {@link
     * GroupTrimmer#getOutputCapacity} bytes.
     */
    int trimGroup(byte[] input, int inputOffset, byte[] output, int outputOffset);
}
