package io.trimfan.stream.subscriber;

import io.trimfan.stream.wire.FrameKind;
import io.trimfan.stream.wire.Handshake;
import io.trimfan.stream.wire.PublisherStatus;
import io.trimfan.stream.wire.ResidentSetStatus;
import io.trimfan.stream.wire.WireReader;
import io.trimfan.stream.wire.WireWriter;
import io.trimfan.transport.Link;
import io.trimfan.transport.LinkListener;
import io.trimfan.transport.Message;
import io.trimfan.transport.ProtocolException;
import org.jspecify.annotations.Nullable;

/** One attempt to talk to a publisher: the handshake, the heartbeats and the clock. */
final class PublisherConnection implements LinkListener {
    /** Timeouts count ticks, so that a process that was paused does not blame its peers. */
    private static final int TIMEOUT_TICK_COUNT = 7;

    /** A handshake may include name resolution and TLS, in a process that has just started. */
    private static final int HANDSHAKE_TIMEOUT_TICK_COUNT = 20;

    /** The owner of a connection. It gets no call after {@link #close}. */
    interface Listener {
        /** The first call ends the handshake. */
        void onStatus(PublisherStatus status);

        default void onFrame(FrameKind kind, WireReader reader, int frameLength) {
            throw new ProtocolException("unexpected stream frame %s", kind);
        }

        void onFailure(String reason);
    }

    private final Handshake handshake;
    private final Handshake.Hello hello;
    private final int pingTickCount;
    private final Listener listener;
    private final WireReader reader = new WireReader();
    private final ClockOffset clockOffset = new ClockOffset();
    private @Nullable Link link;
    private Handshake.@Nullable Welcome welcome;
    private ResidentSetStatus residentSet = ResidentSetStatus.UNLIMITED;
    private boolean closed;
    private int tickCount;
    private int silentTickCount;

    PublisherConnection(Handshake handshake, Handshake.Hello hello, int pingTickCount, Listener listener) {
        this.handshake = handshake;
        this.hello = hello;
        this.pingTickCount = pingTickCount;
        this.listener = listener;
    }

    /** Returns the publisher's cluster ID, or an empty string. */
    String getClusterId() {
        return welcome == null ? "" : welcome.clusterId();
    }

    /** Returns what converts a time of the publisher to one that is no later by the subscriber's clock. */
    long getClockOffsetNanos() {
        if (link == null || !clockOffset.hasSample()) {
            throw new ProtocolException("the publisher sent a time before it answered a ping");
        }
        return clockOffset.getOffsetNanos(link.getScheduler().getNanoTime());
    }

    ResidentSetStatus getResidentSet() {
        return residentSet;
    }

    boolean isWritable() {
        return link != null && link.isWritable();
    }

    void handleTick() {
        if (++silentTickCount > (welcome == null ? HANDSHAKE_TIMEOUT_TICK_COUNT : TIMEOUT_TICK_COUNT)) {
            failConnection("it does not answer");
        } else if (welcome != null && ++tickCount % pingTickCount == 0) {
            sendPing();
        }
    }

    void sendFrame(FrameKind kind, WireWriter frame) {
        if (link != null && !closed) {
            frame.sendFrame(link, kind);
        }
    }

    /** Takes ownership of {@code frame}. */
    void sendFrameAfter(long delayNanos, FrameKind kind, WireWriter frame) {
        if (link != null && delayNanos > 0) {
            link.getScheduler().schedule(delayNanos, () -> sendFrame(kind, frame));
        } else {
            sendFrame(kind, frame);
        }
    }

    void close() {
        closed = true;
        if (link != null) {
            link.close();
        }
    }

    @Override
    public void onOpen(Link openedLink) {
        link = openedLink;
        if (closed) {
            openedLink.close();
        } else {
            sendFrame(FrameKind.HELLO, new WireWriter().writeJson(hello));
        }
    }

    @Override
    public void onMessage(Message message, int frameLength) {
        if (closed || link == null) {
            return;
        }
        silentTickCount = 0;
        if (message instanceof Message.Refusal refusal) {
            failConnection(refusal.reason());
            return;
        }
        FrameKind kind = reader.openFrame(message);
        if (kind == FrameKind.REFUSAL) {
            failConnection(reader.readJson(String.class));
        } else if (welcome == null) {
            readWelcome(kind);
        } else if (kind == FrameKind.STATUS) {
            listener.onStatus(reader.readJson(PublisherStatus.class));
        } else if (kind == FrameKind.RESIDENT_SET) {
            residentSet = reader.readJson(ResidentSetStatus.class);
        } else if (kind == FrameKind.PONG) {
            clockOffset.addSample(
                    reader.readSigned(),
                    reader.readSigned(),
                    link.getScheduler().getNanoTime());
        } else {
            listener.onFrame(kind, reader, frameLength);
        }
    }

    @Override
    public void onPartialFrame() {
        silentTickCount = welcome == null ? silentTickCount : 0;
    }

    @Override
    public void onClose(@Nullable Throwable cause) {
        failConnection(cause == null ? "it closed the connection" : cause.toString());
    }

    private void readWelcome(FrameKind kind) {
        Handshake.Welcome candidate = kind == FrameKind.WELCOME ? reader.readJson(Handshake.Welcome.class) : null;
        if (candidate == null || !handshake.isAuthentic(candidate, hello)) {
            failConnection("it did not prove that it has the node token");
        } else {
            welcome = candidate;
            // Precedes the subscription, so the pong precedes every time that needs it.
            sendPing();
        }
    }

    private void sendPing() {
        if (link != null) {
            sendFrame(
                    FrameKind.PING,
                    new WireWriter().writeSigned(link.getScheduler().getNanoTime()));
        }
    }

    private void failConnection(String reason) {
        if (!closed) {
            close();
            listener.onFailure(reason);
        }
    }
}
