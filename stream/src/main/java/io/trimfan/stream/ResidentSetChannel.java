package io.trimfan.stream;

import io.trimfan.stream.wire.LeafCapacity;
import io.trimfan.stream.wire.RequestSample;
import io.trimfan.stream.wire.ResidentSetStatus;
import org.jspecify.annotations.Nullable;

/**
 * A node's part in the choice of the resident set. A report goes to every reachable publisher, so that a standby can take over with
 * the same knowledge, and may be lost. Only the thread of the stream's scheduler may use it.
 */
public interface ResidentSetChannel {
    /** Returns the active publisher's status, or null if none is reachable. */
    @Nullable
    ResidentSetStatus findStatus();

    void sendCapacity(LeafCapacity capacity);

    void sendSample(RequestSample sample);
}
