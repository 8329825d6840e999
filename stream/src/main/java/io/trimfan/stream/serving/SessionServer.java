package io.trimfan.stream.serving;

import io.trimfan.node.Credentials;
import io.trimfan.stream.wire.Handshake;
import io.trimfan.stream.wire.IndexKeys;
import io.trimfan.stream.wire.LoadReport;
import io.trimfan.stream.wire.PublisherStatus;
import io.trimfan.stream.wire.RelayOffer;
import io.trimfan.stream.wire.ReportListener;
import io.trimfan.stream.wire.ResidentSetStatus;
import io.trimfan.stream.wire.SubscriptionRequest;
import io.trimfan.transport.Link;
import io.trimfan.transport.LinkListener;
import io.trimfan.transport.ProtocolException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/** Authenticates subscribers and tells them a status, each on the thread of its link. Thread-safe. */
public abstract class SessionServer {
    private final Handshake handshake;
    private final List<SubscriberSession> sessions = new CopyOnWriteArrayList<>();
    private volatile PublisherStatus status;
    private volatile ResidentSetStatus residentSet = ResidentSetStatus.UNLIMITED;
    private volatile String clusterId = "";

    protected SessionServer(Credentials credentials, PublisherStatus status) {
        handshake = new Handshake(credentials);
        this.status = status;
    }

    protected abstract SubscriptionSender createSender(
            Link link, SubscriptionRequest request, @Nullable RelayOffer offer);

    /** Returns the address from which the sender of {@code report} should load its table. */
    protected abstract String selectSource(LoadReport report, long nowNanos);

    protected ReportListener getReportListener() {
        throw new ProtocolException("only a publisher accepts reports about the resident set");
    }

    protected void handleKeys(IndexKeys.Source source, IndexKeys keys) {
        throw new ProtocolException("only a publisher accepts the keys of an index");
    }

    /** The next {@link #publishChange} sends it. */
    public final void setResidentSet(ResidentSetStatus newResidentSet) {
        residentSet = newResidentSet;
    }

    final ResidentSetStatus getResidentSet() {
        return residentSet;
    }

    public final LinkListener createListener() {
        return new SubscriberSession(this);
    }

    public final void setClusterId(String newClusterId) {
        clusterId = newClusterId;
    }

    public final PublisherStatus getStatus() {
        return status;
    }

    /** Wakes every session, for a new batch or status. */
    public final void publishChange(PublisherStatus newStatus) {
        status = newStatus;
        sessions.forEach(SubscriberSession::notifyChange);
    }

    /** Returns why {@code hello} is refused, or null. Only an authenticated peer learns the cluster's ID. */
    @Nullable
    final String findRefusal(Handshake.Hello hello) {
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

    final Handshake.Welcome createWelcome(Handshake.Hello hello) {
        return handshake.createWelcome(hello, clusterId);
    }

    final void addSession(SubscriberSession session) {
        sessions.add(session);
    }

    final void removeSession(SubscriberSession session) {
        sessions.remove(session);
    }
}
