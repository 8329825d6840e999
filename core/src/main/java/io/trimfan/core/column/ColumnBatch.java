package io.trimfan.core.column;

import static io.trimfan.core.TrimfanException.invalidArgument;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.trimfan.core.Bytes;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.value.FeatureValue;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * A reusable, validated view of a payload. Not thread-safe.
 *
 * <p>A payload starts with the presence bits of all nullable columns, without padding between columns. Then come each
 * column's non-null values in signature order: vectors element-major, lists and strings as int32 lengths followed by all
 * elements. User and context columns have one row. A payload of zero candidates is empty, and has no user or context values either.
 *
 * <p>Every {@code featureIndex} is an index into the model's signature, so a scorer cannot reach other columns.
 */
public final class ColumnBatch implements TiledBatch {
    public static final int MAX_ROW_COUNT = 1 << 20;

    private static final ValueLayout.OfInt INT = ValueLayout.JAVA_INT_UNALIGNED.withOrder(LITTLE_ENDIAN);
    private static final ValueLayout.OfLong LONG = ValueLayout.JAVA_LONG_UNALIGNED.withOrder(LITTLE_ENDIAN);
    private static final int NULLABLE = 1;
    private static final int VARIABLE_LENGTH = 2;
    private static final int PER_CANDIDATE = 4;
    private static final int READ_BY_MODEL = 8;

    private final Signature payloadSignature;
    private final Signature modelSignature;
    private final int[] columnByFeature;
    private final PresenceCount payloadPresence;
    private final PresenceCount modelPresence;
    private final PayloadTiler tiler;

    // Indexed by payload column. Primitive arrays, because wrap runs with cold CPU caches.
    private final byte[] flags;
    private final int[] valueSizes;
    private final int[] valueOffsets;
    private final int[] valueCounts;
    private final long[] firstBits;

    private MemorySegment segment = MemorySegment.NULL;
    private long[] presenceWords = new long[0];
    private int rowCount;
    private int requiredBytes;
    private Runnable progressListener = () -> {};

    /** Fails with {@code FAILED_PRECONDITION} unless {@code payloadSignature} contains {@code modelSignature}. */
    public ColumnBatch(Signature payloadSignature, Signature modelSignature) {
        this(payloadSignature, modelSignature, new ColumnTile(modelSignature));
    }

    /** Creates a batch that loads its features into {@code tile}, and leaves the tile's other features to the caller. */
    public ColumnBatch(Signature payloadSignature, Signature modelSignature, ColumnTile tile) {
        this.payloadSignature = payloadSignature;
        this.modelSignature = modelSignature;
        List<Feature> columns = payloadSignature.getFeatures();
        columnByFeature = modelSignature.getFeatures().stream()
                .mapToInt(feature -> findColumn(payloadSignature, feature))
                .toArray();
        payloadPresence = PresenceCount.of(payloadSignature.getFeatures());
        modelPresence = PresenceCount.of(modelSignature.getFeatures());
        flags = new byte[columns.size()];
        valueSizes = new int[columns.size()];
        valueOffsets = new int[columns.size() + 1];
        valueCounts = new int[columns.size()];
        firstBits = new long[columns.size() + 1];
        for (int column = 0; column < flags.length; column++) {
            Feature feature = columns.get(column);
            valueSizes[column] = feature.isVariableLength() ? Integer.BYTES : feature.getValueSize();
            flags[column] = (byte) ((feature.nullable() ? NULLABLE : 0)
                    | (feature.isVariableLength() ? VARIABLE_LENGTH : 0)
                    | (feature.scope().isPerCandidate() ? PER_CANDIDATE : 0)
                    | (modelSignature.indexOf(feature.name()) >= 0 ? READ_BY_MODEL : 0));
        }
        tiler = new PayloadTiler(this, tile);
    }

    /**
     * Points this view at {@code payload}, which must be exactly one payload of {@code newRowCount} candidates. After
     * it returns, every offset and count lies inside the segment. The elements themselves are not inspected.
     *
     * @throws TrimfanException if the payload is malformed, which leaves this view empty
     */
    public void wrap(MemorySegment payload, int newRowCount) {
        segment = MemorySegment.NULL;
        rowCount = 0;
        if (newRowCount < 0 || newRowCount > MAX_ROW_COUNT) {
            throw invalidArgument("payload has rowCount=%d, expected 0 to %d", newRowCount, MAX_ROW_COUNT);
        }
        int size = Bytes.checkSize(payload.byteSize());
        long offset = loadPresence(payload, payloadPresence.countBits(newRowCount));
        long bit = 0;
        long unreadSize = 0;
        int presenceSize = (int) offset;
        for (int column = 0; column < flags.length; column++) {
            int columnFlags = flags[column];
            int valueCount = countRows(columnFlags, newRowCount);
            firstBits[column] = bit;
            if ((columnFlags & NULLABLE) != 0) {
                bit += valueCount;
                valueCount = countPresent(bit - valueCount, bit);
            }
            long end = offset + (long) valueCount * valueSizes[column];
            if ((columnFlags & VARIABLE_LENGTH) != 0 && end <= size) {
                Feature feature = payloadSignature.getFeatures().get(column);
                end += sumLengths(feature, payload, offset, valueCount)
                        * feature.type().getByteWidth();
            }
            if (end > size) {
                throw invalidArgument(
                        "payload of %d bytes and rowCount=%d ends inside feature '%s'",
                        size,
                        newRowCount,
                        payloadSignature.getFeatures().get(column).name());
            }
            valueOffsets[column] = (int) offset;
            valueCounts[column] = valueCount;
            unreadSize += (columnFlags & READ_BY_MODEL) == 0 ? end - offset : 0;
            offset = end;
        }
        if (offset != size) {
            throw invalidArgument("payload of rowCount=%d has %d bytes, expected %d", newRowCount, size, offset);
        }
        valueOffsets[flags.length] = size;
        firstBits[flags.length] = bit;
        requiredBytes =
                PayloadWriter.computeSize(modelPresence.countBits(newRowCount), size - unreadSize - presenceSize);
        segment = payload;
        rowCount = newRowCount;
    }

    @Override
    public Signature getSignature() {
        return modelSignature;
    }

    public MemorySegment getSegment() {
        return segment;
    }

    @Override
    public int getRowCount() {
        return rowCount;
    }

    @Override
    public int getPreferredTileRowCount() {
        return ColumnTile.MAX_ROW_COUNT;
    }

    @Override
    public ColumnTile loadTile(int firstRow, int maxRowCount) {
        reportProgress();
        return tiler.loadTile(firstRow, maxRowCount);
    }

    @Override
    public void setProgressListener(Runnable listener) {
        progressListener = listener;
    }

    @Override
    public void reportProgress() {
        progressListener.run();
    }

    /** Returns the size that the payload would have with the model's features only. */
    public int getRequiredBytes() {
        return requiredBytes;
    }

    /** Returns the number of non-null values in a column. */
    public int getValueCount(int featureIndex) {
        return valueCounts[columnByFeature[featureIndex]];
    }

    /**
     * Returns the segment offset of a column. Element {@code e} of its {@code v}-th non-null value is {@code (e *
     * valueCount + v) * byteWidth} further. For a list or string, it is the offset of {@code valueCount} int32 lengths.
     */
    public int getValueOffset(int featureIndex) {
        return valueOffsets[columnByFeature[featureIndex]];
    }

    /** Returns the segment offset of the first element of a list or string column. */
    public int getFirstElementOffset(int featureIndex) {
        return getValueOffset(featureIndex) + getValueCount(featureIndex) * Integer.BYTES;
    }

    /**
     * Returns a word whose bit {@code b} is set if row {@code 64 * wordIndex + b} of any column exists and is not null.
     */
    public long getPresenceWord(int featureIndex, int wordIndex) {
        int column = columnByFeature[featureIndex];
        int remainingRowCount = countRows(flags[column], rowCount) - wordIndex * Long.SIZE;
        if (remainingRowCount <= 0) {
            return 0;
        }
        long mask = Bytes.getLowMask(remainingRowCount);
        if ((flags[column] & NULLABLE) == 0) {
            return mask;
        }
        return mask & getPresenceBits(firstBits[column] + (long) wordIndex * Long.SIZE);
    }

    /** Returns the index in the payload of a nullable column's first presence bit. */
    long getFirstPresenceBit(int featureIndex) {
        return firstBits[columnByFeature[featureIndex]];
    }

    /** Returns a copy of the value that candidate {@code row} sees. It takes time linear in {@code row}. */
    public FeatureValue getValue(int featureIndex, int row) {
        Objects.checkIndex(row, rowCount);
        Feature feature = modelSignature.getFeatures().get(featureIndex);
        int columnRow = feature.scope().isPerCandidate() ? row : 0;
        if ((getPresenceWord(featureIndex, columnRow >>> 6) & (1L << columnRow)) == 0) {
            return FeatureValue.NULL;
        }
        long firstBit = firstBits[columnByFeature[featureIndex]];
        int valueIndex = feature.nullable() ? countPresent(firstBit, firstBit + columnRow) : columnRow;
        long offset = getValueOffset(featureIndex);
        long width = feature.type().getByteWidth();
        if (feature.isVariableLength()) {
            int length = segment.get(INT, offset + (long) valueIndex * Integer.BYTES);
            long firstElement = sumLengths(feature, segment, offset, valueIndex);
            return readValue(feature, length, getFirstElementOffset(featureIndex) + firstElement * width, width);
        }
        long stride = getValueCount(featureIndex) * width;
        return readValue(feature, feature.getElementCount(), offset + valueIndex * width, stride);
    }

    /** Returns a copy of every value that the model reads for candidate {@code row}. */
    public Map<String, FeatureValue> toValues(int row) {
        Map<String, FeatureValue> values = new LinkedHashMap<>();
        for (Feature feature : modelSignature.getFeatures()) {
            values.put(feature.name(), getValue(values.size(), row));
        }
        return values;
    }

    private long getPresenceBits(long firstBit) {
        int index = (int) (firstBit >>> 6);
        int shift = (int) (firstBit & 63);
        return (presenceWords[index] >>> shift) | ((presenceWords[index + 1] << 1) << (63 - shift));
    }

    private FeatureValue readValue(Feature feature, int length, long offset, long stride) {
        int width = feature.type().getByteWidth();
        return FeatureValue.ofEncoded(feature, length, index -> readUnsigned(segment, offset + index * stride, width));
    }

    // The copy is followed by two words, so that reads at any bit offset need no special case at the end.
    private int loadPresence(MemorySegment payload, long bitCount) {
        long size = Math.ceilDiv(bitCount, Byte.SIZE);
        if (size > payload.byteSize()) {
            throw invalidArgument(
                    "payload of %d bytes is shorter than its %d presence bits", payload.byteSize(), bitCount);
        }
        int wordCount = (int) (bitCount >>> 6);
        if (presenceWords.length < wordCount + 2) {
            presenceWords = new long[wordCount + 2];
        }
        MemorySegment.copy(payload, LONG, 0, presenceWords, 0, wordCount);
        long tailOffset = (long) wordCount * Long.BYTES;
        presenceWords[wordCount] = readUnsigned(payload, tailOffset, (int) (size - tailOffset));
        if (presenceWords[wordCount] >>> (bitCount & 63) != 0) {
            throw invalidArgument("payload has a padding bit set after its %d presence bits", bitCount);
        }
        return (int) size;
    }

    int countPresent(long fromBit, long toBit) {
        int firstWord = (int) (fromBit >>> 6);
        int lastWord = (int) (toBit >>> 6);
        int count = Long.bitCount(presenceWords[lastWord] & ((1L << toBit) - 1))
                - Long.bitCount(presenceWords[firstWord] & ((1L << fromBit) - 1));
        for (int word = firstWord; word < lastWord; word++) {
            count += Long.bitCount(presenceWords[word]);
        }
        return count;
    }

    private static int countRows(int columnFlags, int candidateCount) {
        return (columnFlags & PER_CANDIDATE) != 0 ? candidateCount : Math.min(candidateCount, 1);
    }

    private static long sumLengths(Feature feature, MemorySegment payload, long offset, int valueCount) {
        int maxLength = feature.getMaxLength();
        long sum = 0;
        for (int index = 0; index < valueCount; index++) {
            int length = payload.get(INT, offset + (long) index * Integer.BYTES);
            if (length < 0 || length > maxLength) {
                throw invalidArgument(
                        "payload has a value of length=%d for feature '%s', expected 0 to %d",
                        length, feature.name(), maxLength);
            }
            sum += length;
        }
        return sum;
    }

    private static long readUnsigned(MemorySegment payload, long offset, int width) {
        long value = 0;
        for (int index = 0; index < width; index++) {
            value |= Byte.toUnsignedLong(payload.get(JAVA_BYTE, offset + index)) << (index * Byte.SIZE);
        }
        return value;
    }

    private static int findColumn(Signature payloadSignature, Feature feature) {
        if (!feature.equals(payloadSignature.findFeature(feature.name()))) {
            throw new TrimfanException(
                    Code.FAILED_PRECONDITION, "payload signature %s lacks the model's %s", payloadSignature, feature);
        }
        return payloadSignature.indexOf(feature.name());
    }
}
