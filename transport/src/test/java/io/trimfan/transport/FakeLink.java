package io.trimfan.transport;

import java.util.ArrayList;
import java.util.List;

/** Records the messages that a root's or a leaf's state machine sends. */
public final class FakeLink implements Link {
    private final Scheduler scheduler;
    private final List<Message> messages = new ArrayList<>();
    private boolean writable = true;
    private boolean closed;
    private boolean compressionEnabled;

    public FakeLink(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    public List<Message> getMessages() {
        return messages;
    }

    public <M extends Message> M getLatest(Class<M> type) {
        return messages.reversed().stream()
                .filter(type::isInstance)
                .map(type::cast)
                .findFirst()
                .orElseThrow();
    }

    public boolean isClosed() {
        return closed;
    }

    public boolean isCompressionEnabled() {
        return compressionEnabled;
    }

    @Override
    public void enableCompression() {
        compressionEnabled = true;
    }

    public void setWritable(boolean writable) {
        this.writable = writable;
    }

    @Override
    public int send(Message message) {
        messages.add(message);
        return 1;
    }

    @Override
    public boolean isLocal() {
        return false;
    }

    @Override
    public boolean isWritable() {
        return writable;
    }

    @Override
    public Scheduler getScheduler() {
        return scheduler;
    }

    @Override
    public void close() {
        closed = true;
    }
}
