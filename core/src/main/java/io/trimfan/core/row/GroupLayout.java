package io.trimfan.core.row;

import static io.trimfan.core.TrimfanException.invalidArgument;

import com.google.common.base.Suppliers;
import io.trimfan.core.Bytes;
import io.trimfan.core.Json;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.catalog.FeatureGroup;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.feature.Feature;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Where each feature of a group lies in a packed group. Immutable, and determined by the feature definitions alone.
 *
 * <pre>
 * presence bits      one per nullable feature; each sparse section, and the variable section, starts at a new byte
 * fixed sections     non-nullable scalars and vectors, one section per element width: 8, 4, 2, 1
 * sparse sections    the non-null values of nullable scalars, one section per width: 8, 4, 2, 1
 * variable section   non-null nullable vectors, and non-null lists and strings as an int32 length and the elements
 * </pre>
 *
 * Features are in canonical order within a section. Sections of one width let {@link GroupTransposer} move whole words
 * without looking at features. The first two parts have the same size in every row and are called the <em>prefix</em>.
 */
public final class GroupLayout {
    public static final int MAX_GROUP_SIZE = 16 << 20;

    private static final int[] WIDTHS = {8, 4, 2, 1};

    /** The non-nullable elements of one {@code width}, which take {@code size} bytes at {@code offset}. */
    public record FixedSection(int width, int offset, int size) {
        public boolean contains(int valueOffset) {
            return valueOffset >= offset && valueOffset < offset + size;
        }
    }

    /** The nullable scalars of one {@code width}, which have consecutive presence bits. */
    public record SparseSection(int width, int firstBit, int bitCount) {
        public int countValues(byte[] bytes, int groupOffset) {
            return Bytes.countBits(bytes, groupOffset + firstBit / Byte.SIZE, bitCount);
        }

        /** Returns up to 64 presence bits, from the section's {@code bit}, which is a multiple of 8. */
        public long getPresenceWord(byte[] bytes, int groupOffset, int bit) {
            return Bytes.getBits(bytes, groupOffset + ((firstBit + bit) >>> 3), bitCount - bit);
        }
    }

    private record Document(int version, @Nullable List<Feature> features) {}

    private final FeatureGroup group;
    private final Signature signature;
    private final long id;
    private final boolean isOmittingForm;
    private final Supplier<GroupLayout> nullableForm = Suppliers.memoize(this::createNullableForm);

    // Read directly by this package's codecs, which never modify the arrays.
    final Feature[] features;
    final FixedSection[] fixedSections;
    final SparseSection[] sparseSections;
    final int[] variableFeatures;
    /** By feature index; -1 for a feature outside the fixed sections. */
    final int[] fixedOffsets;
    /** By feature index; -1 for a non-nullable feature. */
    final int[] presenceBits;
    /** The inverse of {@link #presenceBits}; -1 for a padding bit. */
    final int[] featureByBit;

    final int firstVariableBit;
    final int presenceSize;
    final int prefixSize;
    final int[] paddingBits;

    private GroupLayout(FeatureGroup group, boolean isOmittingForm) {
        this.group = group;
        this.isOmittingForm = isOmittingForm;
        signature = Signature.of(group.features());
        id = signature.getId().high();
        features = signature.getFeatures().toArray(Feature[]::new);
        variableFeatures = findFeatures(feature -> !isFixed(feature) && !isSparse(feature));
        presenceBits = createUnassigned(features.length);
        fixedOffsets = createUnassigned(features.length);

        List<SparseSection> sparse = new ArrayList<>();
        int bit = 0;
        for (int width : WIDTHS) {
            int[] members = findFeatures(feature -> isSparse(feature) && hasWidth(feature, width));
            if (members.length > 0) {
                sparse.add(new SparseSection(width, bit, members.length));
                bit = assignPresenceBits(members, bit);
            }
        }
        sparseSections = sparse.toArray(SparseSection[]::new);
        firstVariableBit = bit;
        presenceSize = assignPresenceBits(variableFeatures, bit) / Byte.SIZE;
        featureByBit = createUnassigned(presenceSize * Byte.SIZE);
        for (int index : findFeatures(Feature::nullable)) {
            featureByBit[presenceBits[index]] = index;
        }
        paddingBits = IntStream.range(0, featureByBit.length)
                .filter(index -> featureByBit[index] < 0)
                .toArray();

        List<FixedSection> fixed = new ArrayList<>();
        int offset = presenceSize;
        for (int width : WIDTHS) {
            int sectionOffset = offset;
            for (int index : findFeatures(feature -> isFixed(feature) && hasWidth(feature, width))) {
                fixedOffsets[index] = offset;
                offset = checkGroupSize((long) offset + features[index].getValueSize());
            }
            if (offset > sectionOffset) {
                fixed.add(new FixedSection(width, sectionOffset, offset - sectionOffset));
            }
        }
        fixedSections = fixed.toArray(FixedSection[]::new);
        prefixSize = offset;
    }

    public static GroupLayout of(FeatureGroup group) {
        if (group.features().isEmpty()) {
            throw invalidArgument("%s group '%s' has no features", group.scope(), group.name());
        }
        for (Feature feature : group.features()) {
            if (feature.scope() != group.scope() || !feature.group().equals(group.name())) {
                throw invalidArgument("%s does not belong to %s group '%s'", feature, group.scope(), group.name());
            }
        }
        return new GroupLayout(group, false);
    }

    public static GroupLayout parse(byte[] json) {
        Document document = Json.parse(json, Document.class, "group layout");
        RowFormat.checkVersion("group layout", document.version());
        List<Feature> features = document.features();
        if (features == null || features.isEmpty() || features.contains(null)) {
            throw invalidArgument("group layout requires the key 'features' with an array of feature definitions");
        }
        return of(new FeatureGroup(
                features.getFirst().scope(), features.getFirst().group(), features));
    }

    public byte[] toJson() {
        return Json.toBytes(new Document(RowFormat.VERSION, getFeatures()));
    }

    /** Returns the first 64 bits of the signature ID of the group's features. */
    public long getId() {
        return id;
    }

    public FeatureGroup getGroup() {
        return group;
    }

    /** Returns the layout of {@link FeatureGroup#omitFeatures}. */
    public GroupLayout omitFeatures(BitSet indexes) {
        return new GroupLayout(group.omitFeatures(indexes), !indexes.isEmpty());
    }

    /** Whether {@link #omitFeatures} has created this object. A stored layout does not record that. */
    public boolean isOmittingForm() {
        return isOmittingForm;
    }

    /** Returns a layout that is equal for all {@linkplain FeatureGroup#omitFeatures forms} of a group. No store holds it. */
    public GroupLayout getNullableForm() {
        return nullableForm.get();
    }

    private GroupLayout createNullableForm() {
        BitSet indexes = new BitSet();
        indexes.set(0, features.length);
        return omitFeatures(indexes);
    }

    /** Returns the features in canonical order, which feature indexes refer to. */
    public List<Feature> getFeatures() {
        return signature.getFeatures();
    }

    /** Returns the index of the named feature, or -1. */
    public int indexOf(String featureName) {
        return signature.indexOf(featureName);
    }

    /** Returns the index of the feature with an equal definition, or -1. */
    public int indexOf(Feature feature) {
        return feature.equals(signature.findFeature(feature.name())) ? indexOf(feature.name()) : -1;
    }

    /**
     * Whether the range is exactly one packed group, so that every read stays inside it. Elements are not inspected.
     */
    public boolean isWellFormed(byte[] bytes, int offset, int size) {
        return size >= 0 && measureGroup(bytes, offset, size) == size;
    }

    /** Returns the size of the packed group at {@code offset}, or -1 unless it is well-formed and at most {@code maxSize}. */
    public int measureGroup(byte[] bytes, int offset, int maxSize) {
        int size = Math.min(maxSize, Math.min(MAX_GROUP_SIZE, bytes.length - offset));
        if (size < prefixSize) {
            return -1;
        }
        for (int bit : paddingBits) {
            if (Bytes.isBitSet(bytes, offset, bit)) {
                return -1;
            }
        }
        long position = prefixSize;
        for (SparseSection section : sparseSections) {
            position += (long) section.countValues(bytes, offset) * section.width();
        }
        for (int index : variableFeatures) {
            if (!isPresent(index, bytes, offset)) {
                continue;
            }
            if (features[index].isVariableLength()
                    && (position + Integer.BYTES > size
                            || Integer.toUnsignedLong(Bytes.getInt(bytes, offset + (int) position))
                                    > features[index].getMaxLength())) {
                return -1;
            }
            position += getVariableSize(index, bytes, offset + (int) position);
        }
        return position <= size ? (int) position : -1;
    }

    public List<FixedSection> getFixedSections() {
        return List.of(fixedSections);
    }

    public List<SparseSection> getSparseSections() {
        return List.of(sparseSections);
    }

    /** Returns the indexes of the features in the variable section. */
    public int[] getVariableFeatures() {
        return variableFeatures.clone();
    }

    /** Returns the offset of a feature in a packed group, or -1 if it is outside the fixed sections. */
    public int getFixedOffset(int featureIndex) {
        return fixedOffsets[featureIndex];
    }

    /** Returns the index of the feature that has presence bit {@code bit}. */
    public int getFeatureOfBit(int bit) {
        return featureByBit[bit];
    }

    /** Returns the number of bits in a packed group that belong to no feature. */
    public int getPaddingBitCount() {
        return paddingBits.length;
    }

    public int getPrefixSize() {
        return prefixSize;
    }

    public boolean isPresent(int featureIndex, byte[] bytes, int groupOffset) {
        int bit = presenceBits[featureIndex];
        return bit < 0 || Bytes.isBitSet(bytes, groupOffset, bit);
    }

    /** Returns the size of the non-null value at {@code valueOffset}, including the length of a list or string. */
    public int getVariableSize(int featureIndex, byte[] bytes, int valueOffset) {
        Feature feature = features[featureIndex];
        return feature.isVariableLength()
                ? Integer.BYTES
                        + Bytes.getInt(bytes, valueOffset) * feature.type().getByteWidth()
                : feature.getValueSize();
    }

    int checkGroupSize(long size) {
        if (size > MAX_GROUP_SIZE) {
            throw new TrimfanException(
                    Code.TOO_LARGE, "a row of %s has %d bytes, above the limit of %d", this, size, MAX_GROUP_SIZE);
        }
        return (int) size;
    }

    static boolean isFixed(Feature feature) {
        return !feature.nullable() && !feature.isVariableLength();
    }

    static boolean isSparse(Feature feature) {
        return feature.nullable() && feature.isScalar();
    }

    int[] findFeatures(Predicate<Feature> predicate) {
        return IntStream.range(0, features.length)
                .filter(index -> predicate.test(features[index]))
                .toArray();
    }

    /** Returns the first bit of the byte after the assigned bits. */
    private int assignPresenceBits(int[] members, int firstBit) {
        int bit = firstBit;
        for (int index : members) {
            if (features[index].nullable()) {
                presenceBits[index] = bit++;
            }
        }
        return Math.ceilDiv(bit, Byte.SIZE) * Byte.SIZE;
    }

    private static boolean hasWidth(Feature feature, int width) {
        return feature.type().getByteWidth() == width;
    }

    private static int[] createUnassigned(int length) {
        int[] array = new int[length];
        Arrays.fill(array, -1);
        return array;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof GroupLayout layout && id == layout.id;
    }

    @Override
    public int hashCode() {
        return Long.hashCode(id);
    }

    @Override
    public String toString() {
        return "%s group '%s' (layout %016x)".formatted(group.scope(), group.name(), id);
    }
}
