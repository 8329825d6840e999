package io.trimfan.stream.wire;

/** The receiver of a subscription's encoded frames. */
public interface FrameSink {
    /** Sends the content of {@code frame}, and clears it. */
    void sendFrame(FrameKind kind, WireWriter frame);
}
