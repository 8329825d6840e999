package io.trimfan.transport;

/** Opens links whose events run on the caller's thread. */
public interface Connector {
    /** Starts connecting to {@code address}, a {@code host:port}. Never calls {@code listener} from within this call. */
    void connect(String address, LinkListener listener);
}
