package io.trimfan.transport;

import com.google.errorprone.annotations.CanIgnoreReturnValue;

/** One end of an ordered connection between a root and a leaf. Only the link's own thread may use it. */
public interface Link {
    /** Encodes and queues {@code message}, and returns its length on the wire. A failed write closes the link. */
    @CanIgnoreReturnValue
    int send(Message message);

    /** Writes the queued messages now. Those sent during {@link LinkListener#onMessage} may otherwise wait for its end. */
    default void flush() {}

    /** Whether the send queue is below its limit. */
    boolean isWritable();

    /** Lets this end compress the signatures that it sends. The peer must speak {@link Message#COMPRESSION_PROTOCOL_VERSION}. */
    default void enableCompression() {}

    /** Whether both ends are on one machine. */
    boolean isLocal();

    /** Returns the scheduler of the link's thread. */
    Scheduler getScheduler();

    /** Stops the delivery of messages. {@link LinkListener#onClose} follows later, never from within this call. */
    void close();
}
