package io.trimfan.stream.relay;

import io.trimfan.core.catalog.Signature;
import io.trimfan.node.Credentials;
import io.trimfan.stream.serving.SessionServer;
import io.trimfan.stream.serving.SubscriptionSender;
import io.trimfan.stream.wire.EpochHistory;
import io.trimfan.stream.wire.LoadReport;
import io.trimfan.stream.wire.PublisherStatus;
import io.trimfan.stream.wire.RelayOffer;
import io.trimfan.stream.wire.SubscriptionRequest;
import io.trimfan.transport.Link;
import io.trimfan.transport.ProtocolException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Serves a leaf's tables to other leaves: their first pass, also while they are still loading, or their batches. It has the status of the leaf's
 * publisher. Only the stream's thread uses it, and its links must be on that thread.
 */
public final class RelayServer extends SessionServer {
    private final IntConsumer byteListener;
    private final List<RelayedTable> tables = new ArrayList<>();
    private final List<RelaySender> senders = new CopyOnWriteArrayList<>();

    /** {@code byteListener} gets the length of each frame of a subscription. */
    public RelayServer(Credentials credentials, IntConsumer byteListener) {
        super(credentials, new PublisherStatus(0, false, false, false, EpochHistory.EMPTY, ""));
        this.byteListener = byteListener;
    }

    public void addTable(RelayedTable table) {
        tables.add(table);
    }

    public void removeTable(RelayedTable table) {
        tables.remove(table);
        sendBlocks();
    }

    /** Adopts the latest history among {@code statuses}, if any publisher is ready. */
    public void followPublishers(List<PublisherStatus> statuses) {
        statuses.stream()
                .filter(PublisherStatus::ready)
                .max(Comparator.comparing(status -> status.history().selectLatest()))
                .filter(status -> !status.history().equals(getStatus().history()))
                .ifPresent(this::publishChange);
    }

    /** Runs after a table has advanced. */
    public void sendBlocks() {
        senders.forEach(RelaySender::handleBatch);
    }

    @Override
    protected SubscriptionSender createSender(Link link, SubscriptionRequest request, @Nullable RelayOffer offer) {
        if (request.content() != SubscriptionRequest.Content.ROWS) {
            throw new ProtocolException("a relay serves only tables, not content=%s", request.content());
        }
        RelaySender sender = new RelaySender(this, link, request, byteListener);
        senders.add(sender);
        return sender;
    }

    @Override
    protected String selectSource(LoadReport report, long nowNanos) {
        throw new ProtocolException(
                "a relay got the load report of %s, expected a subscription", report.relayAddress());
    }

    @Nullable
    RelayedTable findTable(Signature features) {
        return tables.stream()
                .filter(table -> table.canRelay(features))
                .findFirst()
                .orElse(null);
    }

    void removeSender(RelaySender sender) {
        senders.remove(sender);
    }
}
