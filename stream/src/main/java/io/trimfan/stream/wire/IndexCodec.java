package io.trimfan.stream.wire;

import io.trimfan.resident.IndexBlock;
import io.trimfan.resident.RowShape;
import org.jspecify.annotations.Nullable;

/** A frame of a root's entries: the publisher's clock, then for each ordinal a shape and, with one, the key, the size and the expiry time. */
public final class IndexCodec {
    private IndexCodec() {}

    /** One connection's sending end. */
    public static final class Encoder {
        private final FrameSink sink;
        private final ShapeCodec.Encoder shapes;
        private final EntryWriter entries = new EntryWriter();
        private final WireWriter frame = new WireWriter();
        private long nowNanos;

        public Encoder(FrameSink sink) {
            this.sink = sink;
            shapes = new ShapeCodec.Encoder(sink);
        }

        public void startBlock(long startNanos) {
            nowNanos = startNanos;
        }

        public void addRemoval(int ordinal, int batch) {
            entries.startEntry(ordinal, batch);
            entries.getFields().writeVarint(ShapeCodec.NO_SHAPE);
        }

        public void addRow(int ordinal, int batch, long id, long revision, RowShape shape, int size, long expiryNanos) {
            entries.startEntry(ordinal, batch);
            entries.getFields().writeVarint(shapes.defineShape(shape));
            entries.writeKey(id, revision);
            entries.getFields().writeVarint(size).writeExpiry(expiryNanos, nowNanos);
        }

        public int getSize() {
            return entries.getFields().getSize();
        }

        public void sendBlock(int ordinalCount) {
            if (!entries.isEmpty()) {
                entries.moveEntries(frame.writeSigned(nowNanos), ordinalCount);
                sink.sendFrame(FrameKind.INDEX_ENTRIES, frame);
            }
        }
    }

    /** A decoded frame. */
    public record Entries(BlockHeader header, IndexBlock block) {}

    public static Entries readEntries(WireReader reader, ShapeCodec.Decoder shapes, long clockOffsetNanos) {
        long nowNanos = reader.readSigned() + clockOffsetNanos;
        EntryReader entries = new EntryReader(reader);
        int count = entries.getHeader().entryCount();
        @Nullable RowShape[] rowShapes = new RowShape[count];
        IndexBlock block = new IndexBlock(
                new int[count], new long[count], new long[count], rowShapes, new int[count], new long[count]);
        for (int index = 0; index < count; index++) {
            block.ordinals()[index] = entries.readOrdinal();
            int shapeNumber = reader.readInt();
            if (shapeNumber != ShapeCodec.NO_SHAPE) {
                rowShapes[index] = shapes.getShape(shapeNumber);
                block.ids()[index] = entries.readId();
                block.revisions()[index] = entries.readRevision();
                block.sizes()[index] = reader.readInt();
                block.expiryNanos()[index] = reader.readExpiry(nowNanos);
            }
        }
        return new Entries(entries.getHeader(), block);
    }
}
