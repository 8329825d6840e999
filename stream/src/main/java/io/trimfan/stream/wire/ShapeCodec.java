package io.trimfan.stream.wire;

import io.trimfan.core.row.GroupLayout;
import io.trimfan.resident.RowShape;
import io.trimfan.transport.ProtocolException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/** Defines each shape and each layout once per connection. Entries name a shape by a number from 1, and no shape by 0. */
public final class ShapeCodec {
    public static final int NO_SHAPE = 0;

    private ShapeCodec() {}

    /** One connection's sending end. */
    public static final class Encoder {
        private final FrameSink sink;
        private final IdentityHashMap<RowShape, Integer> numberByShape = new IdentityHashMap<>();
        private final Map<GroupLayout, Integer> indexByLayout = new HashMap<>();

        public Encoder(FrameSink sink) {
            this.sink = sink;
        }

        /** Returns the number of an interned shape, after sending its definition if it is new. */
        public int defineShape(RowShape shape) {
            return numberByShape.computeIfAbsent(shape, this::sendShape);
        }

        private int sendShape(RowShape shape) {
            WireWriter frame = new WireWriter().writeVarint(shape.layouts().size());
            for (GroupLayout layout : shape.layouts()) {
                boolean isNew = indexByLayout.putIfAbsent(layout, indexByLayout.size()) == null;
                frame.writeVarint(indexByLayout.getOrDefault(layout, 0));
                if (isNew) {
                    frame.writeBytes(layout.toJson());
                }
            }
            sink.sendFrame(FrameKind.SHAPE, frame);
            return numberByShape.size() + 1;
        }
    }

    /** The receiving end. Equal shapes are the same object, also across connections. */
    public static final class Decoder {
        private final Map<RowShape, RowShape> internedShapes = new HashMap<>();
        private final List<RowShape> shapes = new ArrayList<>();
        private final List<GroupLayout> layouts = new ArrayList<>();

        public void startConnection() {
            shapes.clear();
            layouts.clear();
        }

        public void readDefinition(WireReader reader) {
            List<GroupLayout> members = new ArrayList<>();
            for (int count = reader.readCount(); count > 0; count--) {
                int index = reader.readIndex(layouts.size() + 1);
                if (index == layouts.size()) {
                    layouts.add(GroupLayout.parse(reader.readBytes()));
                }
                members.add(layouts.get(index));
            }
            shapes.add(internedShapes.computeIfAbsent(new RowShape(members), shape -> shape));
        }

        public RowShape getShape(int number) {
            if (number < 1 || number > shapes.size()) {
                throw new ProtocolException("shape %d is undefined, expected 1 to %d", number, shapes.size());
            }
            return shapes.get(number - 1);
        }
    }
}
