package io.trimfan.stream.subscriber;

import io.trimfan.stream.wire.FrameKind;
import io.trimfan.stream.wire.Progress;
import io.trimfan.stream.wire.PublisherStatus;
import io.trimfan.stream.wire.RelayOffer;
import io.trimfan.stream.wire.SubscriptionRequest;
import io.trimfan.stream.wire.WireReader;
import io.trimfan.stream.wire.WireWriter;
import io.trimfan.transport.ProtocolException;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps one subscription connected to the publisher that its owner selects, and acknowledges what it consumes. */
public final class Subscriber {
    /** A publisher's window must be larger. */
    public static final int ACKNOWLEDGEMENT_BYTES = 128 << 10;

    /** Keeps 0.7 GB/s flowing over a round trip of 10 ms. On a node that serves, so many queued bytes would delay frames. */
    public static final int IDLE_LOAD_WINDOW_BYTES = 6 << 20;

    private static final Logger logger = LoggerFactory.getLogger(Subscriber.class);

    /** Keeps the clock's offset recent, and the connection open while the publisher has no batch. */
    private static final int PING_TICK_COUNT = 5;

    /** The age of a revoked proof. No root uses its rows, and no feed reaches back to it, so a takeover compares every row. */
    private static final long REVOKED_AGE_NANOS = TimeUnit.DAYS.toNanos(3650);

    private final PublisherDirectory directory;
    private final Predicate<String> storeFilter;
    private final LongSupplier clock;
    private final StreamConsumer consumer;
    private @Nullable String address;
    private @Nullable Session session;
    private @Nullable String lastFailure;
    private Runnable failureListener = () -> {};

    /** The proofs of a publisher whose store's ID fails {@code storeFilter} are revoked: its rows may be outdated by any amount. */
    public Subscriber(
            PublisherDirectory directory, StreamConsumer consumer, Predicate<String> storeFilter, LongSupplier clock) {
        this.storeFilter = storeFilter;
        this.clock = clock;
        this.directory = directory;
        this.consumer = consumer;
    }

    /** {@code listener} runs after each connection that has failed. */
    public void setFailureListener(Runnable listener) {
        failureListener = listener;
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
    public void sendByteLimit(long byteLimit) {
        if (session != null && session.subscribed) {
            session.connection.sendFrame(FrameKind.BYTE_LIMIT, new WireWriter().writeVarint(byteLimit));
        }
    }

    private final class Session implements PublisherConnection.Listener {
        private final PublisherConnection connection;
        private boolean subscribed;
        private String storeId = "";
        private boolean isRevoked;
        private long unacknowledgedBytes;
        private int extraWindowBytes;

        Session(String publisherAddress) {
            connection = directory.connect(publisherAddress, PING_TICK_COUNT, this);
        }

        @Override
        public void onStatus(PublisherStatus status) {
            storeId = status.storeId();
            if (subscribed) {
                return;
            }
            if (!consumer.acceptsSource(status)) {
                connection.close();
                onFailure("it is not ready");
                return;
            }
            subscribed = true;
            SubscriptionRequest request = consumer.startConnection(status.history());
            RelayOffer offer = consumer.takeRelayOffer();
            WireWriter frame = new WireWriter();
            if (offer != null) {
                connection.sendFrame(FrameKind.RELAY_OFFER, frame.writeJson(offer));
            }
            request.writeTo(frame);
            connection.sendFrame(FrameKind.SUBSCRIBE, frame);
        }

        @Override
        public void onFrame(FrameKind kind, WireReader reader, int frameLength) {
            if (!subscribed) {
                throw new ProtocolException("stream frame %s precedes the subscription", kind);
            }
            checkStore();
            if (kind == FrameKind.PROGRESS) {
                Progress progress = Progress.readFrom(reader, connection.getClockOffsetNanos());
                if (isRevoked) {
                    Arrays.fill(progress.provenNanos(), computeRevokedNanos());
                }
                consumer.onProgress(progress);
                lastFailure = null;
            } else {
                consumer.onFrame(kind, reader, frameLength, connection.getClockOffsetNanos());
            }
            // Acknowledging bytes in advance widens the window.
            int newExtraWindowBytes = consumer.getExtraWindowBytes();
            unacknowledgedBytes += (long) frameLength + newExtraWindowBytes - extraWindowBytes;
            extraWindowBytes = newExtraWindowBytes;
            if (unacknowledgedBytes >= ACKNOWLEDGEMENT_BYTES) {
                connection.sendFrameAfter(
                        consumer.getAcknowledgementDelayNanos(),
                        FrameKind.ACKNOWLEDGEMENT,
                        new WireWriter().writeVarint(unacknowledgedBytes));
                unacknowledgedBytes = 0;
            }
        }

        /** Precedes each frame, so that no earlier proof covers another store's rows. */
        private void checkStore() {
            boolean wasRevoked = isRevoked;
            isRevoked = !storeFilter.test(storeId);
            if (isRevoked && !wasRevoked) {
                logger.warn(
                        "Not using the rows of publisher {}, because its feature store {} is not this node's. Give both the same"
                                + " --feature-store, or if they are one store, record it with 'trimfan admin switch-store'",
                        address,
                        storeId);
                consumer.revokeProofs(computeRevokedNanos());
            }
        }

        private long computeRevokedNanos() {
            return clock.getAsLong() - REVOKED_AGE_NANOS;
        }

        @Override
        public void onFailure(String reason) {
            if (!reason.equals(lastFailure)) {
                logger.info("The stream from publisher {} is interrupted: {}", address, reason);
            }
            lastFailure = reason;
            session = null;
            failureListener.run();
        }
    }
}
