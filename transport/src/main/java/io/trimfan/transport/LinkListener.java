package io.trimfan.transport;

import org.jspecify.annotations.Nullable;

/** Receives the events of one link, on that link's thread. An exception from any method closes the link. */
public interface LinkListener {
    void onOpen(Link link);

    /** Handles one message. A payload in it is valid only during this call. */
    void onMessage(Message message, int frameLength);

    /** Called when a read has ended inside a frame. */
    default void onPartialFrame() {}

    /** Called exactly once, also if the connection attempt failed and the link never opened. */
    void onClose(@Nullable Throwable cause);
}
