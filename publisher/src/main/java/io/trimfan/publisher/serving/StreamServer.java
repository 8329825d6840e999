package io.trimfan.publisher.serving;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.trimfan.node.Credentials;
import io.trimfan.publisher.table.RowTable;
import io.trimfan.stream.wire.Handshake;
import io.trimfan.stream.wire.PublisherStatus;
import io.trimfan.stream.wire.SubscriptionRequest;
import io.trimfan.transport.Link;
import io.trimfan.transport.LinkListener;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Serves a table to subscribers, each on the thread of its link. Thread-safe. */
public final class StreamServer {
    private final RowTable table;
    private final Handshake handshake;
    private final int maxBlockOrdinalCount;
    private final MeterRegistry meterRegistry;
    private final List<SubscriberSession> sessions = new CopyOnWriteArrayList<>();
    private final AtomicInteger subscriptionCount = new AtomicInteger();
    private volatile PublisherStatus status;
    private volatile String clusterId = "";

    public StreamServer(
            RowTable table,
            Credentials credentials,
            PublisherStatus status,
            int maxBlockOrdinalCount,
            MeterRegistry meterRegistry) {
        this.maxBlockOrdinalCount = maxBlockOrdinalCount;
        this.table = table;
        handshake = new Handshake(credentials);
        this.status = status;
        this.meterRegistry = meterRegistry;
        meterRegistry.gauge("trimfan.publisher.subscriptions", subscriptionCount);
    }

    public LinkListener createListener() {
        return new SubscriberSession(this);
    }

    public void setClusterId(String newClusterId) {
        clusterId = newClusterId;
    }

    public PublisherStatus getStatus() {
        return status;
    }

    /** Wakes every session, for a new batch or status. */
    public void publishChange(PublisherStatus newStatus) {
        status = newStatus;
        sessions.forEach(SubscriberSession::notifyChange);
    }

    /** Returns why {@code hello} is refused, or null. Only an authenticated peer learns the cluster's ID. */
    @Nullable
    String findRefusal(Handshake.Hello hello) {
        if (!handshake.isAuthentic(hello)) {
            return "the node token is missing or wrong";
        }
        if (hello.version() != Handshake.PROTOCOL_VERSION) {
            return "the subscriber speaks stream protocol version %d, expected %d"
                    .formatted(hello.version(), Handshake.PROTOCOL_VERSION);
        }
        String ownId = clusterId;
        // Publishers find each other without the registry, and learn the ID from each other.
        if (hello.fromPublisher() && (ownId.isEmpty() || "".equals(hello.clusterId()))) {
            return null;
        }
        if (ownId.isEmpty()) {
            return "the publisher has not read the registry yet";
        }
        return ownId.equals(hello.clusterId())
                ? null
                : "the publisher belongs to cluster %s, not %s".formatted(ownId, hello.clusterId());
    }

    Handshake.Welcome createWelcome(Handshake.Hello hello) {
        return handshake.createWelcome(hello, clusterId);
    }

    PassSender createSender(Link link, SubscriptionRequest request) {
        subscriptionCount.incrementAndGet();
        Counter sentBytes = meterRegistry.counter(
                "trimfan.publisher.sent.bytes",
                "content",
                request.content().name().toLowerCase(Locale.ROOT));
        return new PassSender(link, table, request, maxBlockOrdinalCount, sentBytes);
    }

    void addSession(SubscriberSession session) {
        sessions.add(session);
    }

    void removeSession(SubscriberSession session, boolean hadSubscription) {
        sessions.remove(session);
        subscriptionCount.addAndGet(hadSubscription ? -1 : 0);
    }
}
