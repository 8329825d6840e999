package io.trimfan.publisher.serving;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.trimfan.stream.wire.FrameKind;
import io.trimfan.stream.wire.FrameSink;
import io.trimfan.stream.wire.Position;
import io.trimfan.stream.wire.WireWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;

/**
 * The blocks of the latest batch for one set of features, so that all tables with those features cost one trimming of each
 * changed row. Thread-safe.
 */
final class SharedBlocks {
    /** The rest of a larger batch is encoded for each table. */
    private static final int MAX_BYTES = 4 << 20;

    private record Frame(FrameKind kind, int offset, int length) {}

    private record Block(List<Frame> frames, int nextOrdinal) {}

    /** Reused for each batch, because blocks that outlive a young collection would fill the old generation. */
    @GuardedBy("this")
    private final WireWriter content = new WireWriter();

    @GuardedBy("this")
    private final WireWriter scratch = new WireWriter();

    @GuardedBy("this")
    private final Map<Position, Block> blockByPosition = new HashMap<>();

    @GuardedBy("this")
    private long epochId;

    @GuardedBy("this")
    private int batch;

    /**
     * Sends the block at {@code position} to {@code sink}, and returns the ordinal that follows it. {@code encoder} does the same
     * for the sink that it is given, and runs only if no other table has had that block.
     */
    synchronized int sendBlock(
            long positionEpochId, Position position, FrameSink sink, ToIntFunction<FrameSink> encoder) {
        if (positionEpochId != epochId || position.passBatch() > batch) {
            epochId = positionEpochId;
            batch = position.passBatch();
            blockByPosition.clear();
            content.setSize(0);
        }
        Block block = blockByPosition.get(position);
        if (block == null) {
            if (content.getSize() > MAX_BYTES) {
                return encoder.applyAsInt(sink);
            }
            block = encodeBlock(content, encoder);
            blockByPosition.put(position, block);
        }
        for (Frame frame : block.frames) {
            sink.sendFrame(frame.kind, scratch.copyFields(content, frame.offset, frame.length));
        }
        return block.nextOrdinal;
    }

    private static Block encodeBlock(WireWriter output, ToIntFunction<FrameSink> encoder) {
        List<Frame> frames = new ArrayList<>();
        int nextOrdinal = encoder.applyAsInt((kind, frame) -> {
            frames.add(new Frame(kind, output.getSize(), frame.getSize()));
            output.moveFields(frame);
        });
        return new Block(frames, nextOrdinal);
    }
}
