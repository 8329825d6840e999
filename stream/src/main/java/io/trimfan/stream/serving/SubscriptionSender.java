package io.trimfan.stream.serving;

/** The sending end of one subscription. Only the link's thread uses it. */
public interface SubscriptionSender {
    /** Runs once at the start, and after each {@link SessionServer#publishChange}. */
    void handleBatch();

    void acknowledgeBytes(long byteCount);

    void setByteLimit(long byteLimit);

    /** Runs once, after the link has closed. */
    void close();
}
