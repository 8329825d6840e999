package io.trimfan.stream.wire;

import io.trimfan.core.Bytes;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.feature.Feature;
import io.trimfan.resident.ConvertedRows;
import io.trimfan.resident.RowBlock;
import io.trimfan.resident.RowCopies;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * The frames of a leaf's table. One of rows has the keys, the subscribed features that these rows lack, and the values. One of
 * copies has each key with its source's ordinal and revision. One of converted rows has only ordinals as keys.
 */
public final class RowCodec {
    private RowCodec() {}

    /** Returns the indexes in {@code features} of those that {@code rowFeatures} lacks. */
    public static BitSet findMissingFeatures(Signature features, Signature rowFeatures) {
        List<Feature> allFeatures = features.getFeatures();
        BitSet missingFeatures = new BitSet();
        for (int index = 0; index < allFeatures.size(); index++) {
            missingFeatures.set(
                    index, rowFeatures.indexOf(allFeatures.get(index).name()) < 0);
        }
        return missingFeatures;
    }

    /** Collects rows that have the same features. */
    public static final class RowEncoder {
        private final BitSet missingFeatures;
        private final EntryWriter entries = new EntryWriter();
        private final WireWriter values = new WireWriter();

        /** {@code missingFeatures} are indexes in the subscription's signature. */
        public RowEncoder(BitSet missingFeatures) {
            this.missingFeatures = missingFeatures;
        }

        /** Returns the writer to which the caller appends each row's values. */
        public WireWriter getValues() {
            return values;
        }

        public void addKey(int ordinal, int batch, long id, long revision) {
            entries.startEntry(ordinal, batch);
            entries.writeKey(id, revision);
        }

        public int getSize() {
            return entries.getFields().getSize() + values.getSize();
        }

        public void sendBlock(int ordinalCount, WireWriter frame, FrameSink sink) {
            if (!entries.isEmpty()) {
                entries.moveEntries(frame, ordinalCount);
                sink.sendFrame(
                        FrameKind.ROWS, frame.writeBitSet(missingFeatures).moveBytes(values));
            }
        }
    }

    /** Collects copies. */
    public static final class CopyEncoder {
        private final EntryWriter entries = new EntryWriter();
        private int previousSourceOrdinal;
        private long previousSourceRevision;

        public void addCopy(int ordinal, int batch, long id, long revision, int sourceOrdinal, long sourceRevision) {
            entries.startEntry(ordinal, batch);
            entries.writeKey(id, revision);
            entries.getFields()
                    .writeSigned(sourceOrdinal - previousSourceOrdinal)
                    .writeSigned(sourceRevision - previousSourceRevision);
            previousSourceOrdinal = sourceOrdinal;
            previousSourceRevision = sourceRevision;
        }

        public int getSize() {
            return entries.getFields().getSize();
        }

        public void sendBlock(int ordinalCount, WireWriter frame, FrameSink sink) {
            if (!entries.isEmpty()) {
                entries.moveEntries(frame, ordinalCount);
                sink.sendFrame(FrameKind.COPIES, frame);
                previousSourceOrdinal = 0;
                previousSourceRevision = 0;
            }
        }
    }

    /** The receiving end of a subscription. Its results share their arrays. */
    public static final class Decoder {
        private final Signature features;
        private final Map<BitSet, Signature> featuresByMissing = new HashMap<>();
        private int[] ordinals = {};
        private long[] ids = {};
        private long[] revisions = {};
        private int[] sourceOrdinals = {};
        private long[] sourceRevisions = {};
        private byte[] values = {};

        public Decoder(Signature features) {
            this.features = features;
            featuresByMissing.put(new BitSet(), features);
        }

        public Signature getFeatures() {
            return features;
        }

        public RowBlock readRows(EntryReader entries, WireReader reader) {
            int count = reserveEntries(entries);
            for (int index = 0; index < count; index++) {
                readKey(entries, index);
            }
            Signature rowFeatures = featuresByMissing.computeIfAbsent(reader.readBitSet(), this::omitFeatures);
            int valueSize = reader.readCount();
            values = Bytes.ensureCapacity(values, valueSize + RowBlock.PADDING_SIZE);
            System.arraycopy(reader.getBytes(), reader.skipBytes(valueSize), values, 0, valueSize);
            return new RowBlock(rowFeatures, count, ordinals, ids, revisions, values, valueSize);
        }

        /** The result shares the array of {@code reader}. */
        public ConvertedRows readConvertedRows(EntryReader entries, WireReader reader) {
            int count = reserveEntries(entries);
            for (int index = 0; index < count; index++) {
                ordinals[index] = entries.readOrdinal();
            }
            Signature rowFeatures = featuresByMissing.computeIfAbsent(reader.readBitSet(), this::omitFeatures);
            int size = reader.readCount();
            return new ConvertedRows(rowFeatures, count, ordinals, reader.getBytes(), reader.skipBytes(size), size);
        }

        public RowCopies readCopies(EntryReader entries, WireReader reader) {
            int count = reserveEntries(entries);
            long sourceOrdinal = 0;
            long sourceRevision = 0;
            for (int index = 0; index < count; index++) {
                readKey(entries, index);
                sourceOrdinal += reader.readSigned();
                sourceRevision += reader.readSigned();
                sourceOrdinals[index] = (int)
                        Objects.checkIndex(sourceOrdinal, entries.getHeader().ordinalCount());
                sourceRevisions[index] = sourceRevision;
            }
            return new RowCopies(count, ordinals, ids, revisions, sourceOrdinals, sourceRevisions);
        }

        private void readKey(EntryReader entries, int index) {
            ordinals[index] = entries.readOrdinal();
            ids[index] = entries.readId();
            revisions[index] = entries.readRevision();
        }

        private int reserveEntries(EntryReader entries) {
            int count = entries.getHeader().entryCount();
            if (count > ordinals.length) {
                ordinals = new int[count];
                ids = new long[count];
                revisions = new long[count];
                sourceOrdinals = new int[count];
                sourceRevisions = new long[count];
            }
            return count;
        }

        private Signature omitFeatures(BitSet missingFeatures) {
            List<Feature> allFeatures = features.getFeatures();
            return Signature.of(IntStream.range(0, allFeatures.size())
                    .filter(index -> !missingFeatures.get(index))
                    .mapToObj(allFeatures::get)
                    .toList());
        }
    }
}
