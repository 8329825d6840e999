package io.trimfan.publisher.serving;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.trimfan.stream.wire.FrameKind;
import io.trimfan.stream.wire.Position;
import io.trimfan.stream.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SharedBlocksTest {
    private final SharedBlocks blocks = new SharedBlocks();
    private int encodingCount;

    @Test
    void blockIsEncodedOncePerEpochAndPosition() {
        assertThat(sendBlock(1, new Position(4, 5, 0), 10)).containsExactly("ROWS 1", "COPIES 1", "next 1");
        assertThat(sendBlock(1, new Position(4, 5, 1), 10)).containsExactly("ROWS 2", "COPIES 2", "next 2");
        assertThat(sendBlock(1, new Position(3, 5, 0), 10)).containsExactly("ROWS 3", "COPIES 3", "next 3");
        assertThat(sendBlock(1, new Position(4, 5, 0), 10)).containsExactly("ROWS 1", "COPIES 1", "next 1");
        assertThat(sendBlock(2, new Position(4, 5, 0), 10)).containsExactly("ROWS 4", "COPIES 4", "next 4");
    }

    @Test
    void largeBatchIsSharedOnlyInPartAndLeavesRoomForTheNext() {
        for (int round = 0; round < 2; round++) {
            sendBlock(1, new Position(4, 5, 0), 3 << 20);
            sendBlock(1, new Position(4, 5, 1), 10);
        }
        assertThat(encodingCount).isEqualTo(3);

        assertThat(sendBlock(1, new Position(5, 6, 0), 10)).isEqualTo(sendBlock(1, new Position(5, 6, 0), 10));
    }

    /** Each frame of the block starts with the number of its encoding. */
    @CanIgnoreReturnValue
    private List<String> sendBlock(long epochId, Position position, int frameSize) {
        List<String> received = new ArrayList<>();
        int nextOrdinal = blocks.sendBlock(
                epochId,
                position,
                (kind, frame) -> {
                    received.add(kind + " " + frame.reserveBytes(0)[0]);
                    frame.setSize(0);
                },
                sink -> {
                    encodingCount++;
                    for (FrameKind kind : List.of(FrameKind.ROWS, FrameKind.COPIES)) {
                        sink.sendFrame(
                                kind,
                                new WireWriter().writeVarint(encodingCount).writeBytes(new byte[frameSize]));
                    }
                    return encodingCount;
                });
        received.add("next " + nextOrdinal);
        return received;
    }
}
