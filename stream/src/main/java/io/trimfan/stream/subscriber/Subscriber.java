package io.trimfan.stream.subscriber;

import io.trimfan.stream.wire.FrameKind;
import io.trimfan.stream.wire.Progress;
import io.trimfan.stream.wire.PublisherStatus;
import io.trimfan.stream.wire.WireReader;
import io.trimfan.stream.wire.WireWriter;
import io.trimfan.transport.ProtocolException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps one subscription connected to the publisher that its owner selects, and acknowledges what it consumes. */
public final class Subscriber {
    /** A publisher's window must be larger. */
    public static final int ACKNOWLEDGEMENT_BYTES = 128 << 10;

    private static final Logger logger = LoggerFactory.getLogger(Subscriber.class);

    /** Keeps the clock's offset recent, and the connection open while the publisher has no batch. */
    private static final int PING_TICK_COUNT = 5;

    private final PublisherDirectory directory;
    private final StreamConsumer consumer;
    private @Nullable String address;
    private @Nullable Session session;
    private @Nullable String lastFailure;

    public Subscriber(PublisherDirectory directory, StreamConsumer consumer) {
        this.directory = directory;
        this.consumer = consumer;
    }

    /** Moves the subscription to {@code newAddress}. Null suspends it. */
    public void setAddress(@Nullable String newAddress) {
        if (session == null || !Objects.equals(address, newAddress)) {
            address = newAddress;
            reconnect();
        }
    }

    /** Discards the frames in flight, and continues from the consumer's position with a new request. */
    public void reconnect() {
        if (session != null) {
            session.connection.close();
        }
        session = address == null ? null : new Session(address);
    }

    public void handleTick() {
        if (session == null) {
            reconnect();
        } else {
            session.connection.handleTick();
        }
    }

    /** Does nothing before the consumer has created the connection's request. */
    public void sendPause(boolean paused) {
        if (session != null && session.subscribed) {
            session.connection.sendFrame(FrameKind.PAUSE, new WireWriter().writeBoolean(paused));
        }
    }

    private final class Session implements PublisherConnection.Listener {
        private final PublisherConnection connection;
        private boolean subscribed;
        private long unacknowledgedBytes;

        Session(String publisherAddress) {
            connection = directory.connect(publisherAddress, PING_TICK_COUNT, this);
        }

        @Override
        public void onStatus(PublisherStatus status) {
            if (subscribed) {
                return;
            }
            if (!status.ready()) {
                connection.close();
                onFailure("it is not ready");
                return;
            }
            subscribed = true;
            WireWriter frame = new WireWriter();
            consumer.startConnection(status.history()).writeTo(frame);
            connection.sendFrame(FrameKind.SUBSCRIBE, frame);
        }

        @Override
        public void onFrame(FrameKind kind, WireReader reader, int frameLength) {
            if (!subscribed) {
                throw new ProtocolException("stream frame %s precedes the subscription", kind);
            }
            if (kind == FrameKind.PROGRESS) {
                consumer.onProgress(Progress.readFrom(reader, connection.getClockOffsetNanos()));
                lastFailure = null;
            } else {
                consumer.onFrame(kind, reader, frameLength, connection.getClockOffsetNanos());
            }
            unacknowledgedBytes += frameLength;
            if (unacknowledgedBytes >= ACKNOWLEDGEMENT_BYTES) {
                connection.sendFrame(FrameKind.ACKNOWLEDGEMENT, new WireWriter().writeVarint(unacknowledgedBytes));
                unacknowledgedBytes = 0;
            }
        }

        @Override
        public void onFailure(String reason) {
            if (!reason.equals(lastFailure)) {
                logger.info("The stream from publisher {} is interrupted: {}", address, reason);
            }
            lastFailure = reason;
            session = null;
        }
    }
}
