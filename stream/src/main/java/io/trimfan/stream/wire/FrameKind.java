package io.trimfan.stream.wire;

import io.trimfan.transport.Message;
import io.trimfan.transport.ProtocolException;

/** The kinds of {@link Message.StreamFrame}. The codes are part of the wire format. */
public enum FrameKind {
    /** {@link Handshake.Hello}, the subscriber's first frame. */
    HELLO(1),
    /** {@link Handshake.Welcome}. */
    WELCOME(2),
    /** The reason for which the publisher closes the connection, as JSON. */
    REFUSAL(3),
    /** {@link PublisherStatus}, after the welcome and after each change. */
    STATUS(4),
    /** The subscriber's clock. */
    PING(5),
    /** The time of a ping, and the publisher's clock. */
    PONG(6),
    /** {@link SubscriptionRequest}, at most once per connection. */
    SUBSCRIBE(7),
    /** Replaces {@link SubscriptionRequest#byteLimit}. */
    BYTE_LIMIT(8),
    /** {@link ResidentSetStatus}, after each change. */
    RESIDENT_SET(40),
    /** {@link LeafCapacity}. */
    CAPACITY(41),
    /** {@link RequestSample}. */
    REQUEST_SAMPLE(42),
    /** The number of bytes of the subscription's frames that have been consumed since the last acknowledgement. */
    ACKNOWLEDGEMENT(9),
    /** {@link Progress}. */
    PROGRESS(10),
    /** See {@link ShapeCodec}. */
    SHAPE(12),
    /** See {@link IndexCodec}. */
    INDEX_ENTRIES(13),
    /** See {@link RowCodec}. */
    ROWS(14),
    /** See {@link RowCodec}. */
    COPIES(15),
    /** Full rows for a standby. The publisher defines their format. */
    REPLICA_ENTRIES(16),
    /** {@link LoadReport}, about four times per second during a load. */
    LOAD_REPORT(20),
    /** The answer to a report: its table's ID and the address to load from, each as JSON. */
    LOAD_SOURCE(21),
    /** A relay's rows. See {@link RowCodec}. */
    CONVERTED_ROWS(22),
    /** Entries without fields: ordinals that a pass has not brought up to date, which a subscriber treats as forked. */
    FORKED_ORDINALS(23),
    /** {@link RelayOffer}. */
    RELAY_OFFER(24),
    /** The address of the relay at which the subscription continues, as JSON. It is the subscription's last frame. */
    REDIRECTION(25),
    /** The first ordinal whose key a publisher requests from a root. */
    KEY_REQUEST(30),
    /** {@link IndexKeys}: the answer, or a root's offer to a publisher that is not ready. */
    INDEX_KEYS(31);

    private static final FrameKind[] KINDS = values();

    private final int code;

    FrameKind(int code) {
        this.code = code;
    }

    public int getCode() {
        return code;
    }

    public static FrameKind of(Message message) {
        if (!(message instanceof Message.StreamFrame frame)) {
            throw new ProtocolException(
                    "expected a frame of a publisher's stream, but got %s",
                    message.getClass().getSimpleName());
        }
        for (FrameKind kind : KINDS) {
            if (kind.code == frame.kind()) {
                return kind;
            }
        }
        throw new ProtocolException("stream frame kind %d is unknown", frame.kind());
    }
}
