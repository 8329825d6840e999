package io.trimfan.stream;

import io.trimfan.stream.subscriber.PublisherDirectory;
import io.trimfan.stream.wire.FrameKind;
import io.trimfan.stream.wire.LeafCapacity;
import io.trimfan.stream.wire.RequestSample;
import io.trimfan.stream.wire.ResidentSetStatus;
import org.jspecify.annotations.Nullable;

/** Uses the connections that a node keeps to every publisher. */
record DirectoryChannel(PublisherDirectory directory) implements ResidentSetChannel {
    @Override
    public @Nullable ResidentSetStatus findStatus() {
        return directory.findResidentSet();
    }

    @Override
    public void sendCapacity(LeafCapacity capacity) {
        directory.broadcastFrame(FrameKind.CAPACITY, frame -> frame.writeJson(capacity));
    }

    @Override
    public void sendSample(RequestSample sample) {
        directory.broadcastFrame(FrameKind.REQUEST_SAMPLE, sample::writeTo);
    }
}
