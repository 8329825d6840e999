package io.trimfan.publisher.serving;

import com.google.common.collect.MapMaker;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.trimfan.core.catalog.Signature;
import io.trimfan.node.Credentials;
import io.trimfan.publisher.table.PublishedRowTable;
import io.trimfan.stream.serving.SessionServer;
import io.trimfan.stream.serving.SubscriptionSender;
import io.trimfan.stream.wire.IndexKeys;
import io.trimfan.stream.wire.LoadReport;
import io.trimfan.stream.wire.PublisherStatus;
import io.trimfan.stream.wire.RelayOffer;
import io.trimfan.stream.wire.ReportListener;
import io.trimfan.stream.wire.SubscriptionRequest;
import io.trimfan.transport.Link;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Serves a table to subscribers, each on the thread of its link. Thread-safe. */
public final class StreamServer extends SessionServer {
    private final PublishedRowTable table;
    private final SenderSettings settings;
    private final MeterRegistry meterRegistry;
    private final AtomicInteger subscriptionCount = new AtomicInteger();
    private final ReportListener reportListener;
    private final BiConsumer<IndexKeys.Source, IndexKeys> keyListener;
    private final Map<Link, PassSender> replicaLoadByLink = Collections.synchronizedMap(new LinkedHashMap<>());
    private final LoadTracker tracker = new LoadTracker();
    private final RelayAssigner relays = new RelayAssigner();

    /** An entry ends with the last of its subscriptions. */
    private final Map<Signature, SharedBlocks> blocksByFeatures =
            new MapMaker().weakValues().makeMap();

    public StreamServer(
            PublishedRowTable table,
            Credentials credentials,
            SenderSettings settings,
            PublisherStatus status,
            ReportListener reportListener,
            BiConsumer<IndexKeys.Source, IndexKeys> keyListener,
            MeterRegistry meterRegistry) {
        super(credentials, status);
        this.settings = settings;
        this.table = table;
        this.reportListener = reportListener;
        this.keyListener = keyListener;
        this.meterRegistry = meterRegistry;
        meterRegistry.gauge("trimfan.publisher.subscriptions", subscriptionCount);
    }

    /** Wakes the standbys that copy the table while it is still arriving. */
    public void notifyReplicaLoads() {
        replicaLoadByLink.forEach((link, sender) -> link.getScheduler().execute(sender::sendBlocks));
    }

    @Override
    protected void handleKeys(IndexKeys.Source source, IndexKeys keys) {
        keyListener.accept(source, keys);
    }

    @Override
    protected ReportListener getReportListener() {
        return reportListener;
    }

    @Override
    protected SubscriptionSender createSender(Link link, SubscriptionRequest request, @Nullable RelayOffer offer) {
        subscriptionCount.incrementAndGet();
        Counter sentBytes = meterRegistry.counter(
                "trimfan.publisher.sent.bytes",
                "content",
                request.content().name().toLowerCase(Locale.ROOT));
        PassSender sender = new PassSender(
                link,
                table,
                request,
                blocksByFeatures.computeIfAbsent(request.features(), _ -> new SharedBlocks()),
                offer == null || request.content() != SubscriptionRequest.Content.ROWS
                        ? null
                        : addRelayMember(link, request, offer),
                settings,
                sentBytes,
                () -> {
                    subscriptionCount.decrementAndGet();
                    replicaLoadByLink.remove(link);
                });
        if (request.content() == SubscriptionRequest.Content.REPLICA_LOAD) {
            replicaLoadByLink.put(link, sender);
        }
        return sender;
    }

    @Override
    protected String selectSource(LoadReport report, long nowNanos) {
        return tracker.selectSource(report, nowNanos);
    }

    private RelayAssigner.Member addRelayMember(Link link, SubscriptionRequest request, RelayOffer offer) {
        // Without the table's lock the batch may be slightly out of date, which only affects whether a relay counts as
        // late.
        return relays.addMember(
                request.features().getId(),
                offer,
                request.position().baseBatch(),
                table.getBatch(),
                link.getScheduler().getNanoTime());
    }
}
