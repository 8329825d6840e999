package io.trimfan.bench.roofline;

/** One worker's connections to every leaf. */
public interface RequestSender extends AutoCloseable {
    /** Sends a payload to each partition, and runs {@code replyListener} per reply, all on the worker's event loop. */
    void sendRequest(Runnable replyListener);

    @Override
    void close();
}
