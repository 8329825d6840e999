package io.trimfan.stream.subscriber;

import io.trimfan.stream.wire.EpochHistory;
import io.trimfan.stream.wire.FrameKind;
import io.trimfan.stream.wire.Progress;
import io.trimfan.stream.wire.PublisherStatus;
import io.trimfan.stream.wire.RelayOffer;
import io.trimfan.stream.wire.SubscriptionRequest;
import io.trimfan.stream.wire.WireReader;
import org.jspecify.annotations.Nullable;

/** Decodes and applies one kind of subscription. */
public interface StreamConsumer {
    /** Whether it can continue at a publisher that has {@code status}. */
    default boolean acceptsSource(PublisherStatus status) {
        return status.ready();
    }

    /** Begins a connection to a publisher that has {@code history}. */
    SubscriptionRequest startConnection(EpochHistory history);

    /** {@code clockOffsetNanos} converts the publisher's times. */
    void onFrame(FrameKind kind, WireReader reader, int frameLength, long clockOffsetNanos);

    /** The proofs are by the subscriber's clock. */
    void onProgress(Progress progress);

    /** Returns how many bytes beyond the sender's window may be in flight at present. */
    default int getExtraWindowBytes() {
        return 0;
    }

    /** Returns what to tell the publisher of the connection that has just been started, if the subscription can use relays. */
    default @Nullable RelayOffer takeRelayOffer() {
        return null;
    }

    /** Returns how long an acknowledgement should wait at present, which paces the sender. */
    default long getAcknowledgementDelayNanos() {
        return 0;
    }

    /** Replaces the proofs so far by the earlier time {@code nanos}, if the consumer has any. */
    default void revokeProofs(long nanos) {}
}
