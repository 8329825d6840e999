package io.trimfan.transport;

import java.lang.foreign.MemorySegment;
import java.util.function.Consumer;

/** Opens links whose events run on the caller's thread. */
public interface Connector {
    /** Starts connecting to {@code address}, a {@code host:port}. Never calls {@code listener} from within this call. */
    void connect(String address, LinkListener listener);

    /** Like {@link Payload#create}, in the memory from which this connector's links send fastest. */
    default Payload createPayload(int size, Consumer<MemorySegment> writer) {
        return Payload.create(size, writer);
    }

    /** Runs both. The frames of {@code earlierSends} leave in the same writes as those of {@code lastSends}, or after them. */
    default void deferWrites(Runnable earlierSends, Runnable lastSends) {
        earlierSends.run();
        lastSends.run();
    }

    /** Runs {@code sends}. Its frames leave after the thread's other tasks that are due, in the same writes as theirs. */
    default void deferWritesPastDueTasks(Runnable sends) {
        sends.run();
    }

    /** Runs {@code sends}, and returns once its frames are sent or queued. Other threads may write them meanwhile. */
    default void sendConcurrently(Runnable sends) {
        sends.run();
    }
}
