package io.trimfan.root.warmup;

import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.Uninterruptibles;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.change.EntityKey;
import io.trimfan.core.deployment.ClusterState;
import io.trimfan.core.deployment.LeafEndpoint;
import io.trimfan.core.deployment.Revision;
import io.trimfan.core.deployment.Topology;
import io.trimfan.core.row.Row;
import io.trimfan.node.Credentials;
import io.trimfan.node.Metrics;
import io.trimfan.root.api.ApiWarmUp;
import io.trimfan.root.engine.EngineSettings;
import io.trimfan.root.engine.LaneRuntime;
import io.trimfan.root.engine.RowReuse;
import io.trimfan.root.engine.ScoringEngine;
import io.trimfan.root.fetch.RowSource;
import io.trimfan.store.backend.FetchPart;
import io.trimfan.store.backend.StoreFutures;
import io.trimfan.transport.Message.Announcement;
import io.trimfan.transport.netty.CongestionControl;
import io.trimfan.transport.netty.EventLoops;
import io.trimfan.transport.netty.LinkServer;
import io.trimfan.transport.netty.NettyConnector;
import io.trimfan.transport.netty.SenderPool;
import io.trimfan.transport.netty.ZeroCopyConnector;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs requests through a private API server and engine, whose leaves and rows are synthetic. */
public final class RootWarmUp {
    static final String NAME = "warm-up";

    private static final int PARTITION_COUNT = 6;
    private static final int QUERY_COUNT = 128;
    /** Smaller than the rows that the queries name, so that misses and evictions are compiled too. */
    private static final long CACHE_BYTES = 4 << 20;

    private RootWarmUp() {}

    /** Also reads from {@code realStore}, to compile its client, and discards the rows. */
    public static void warmUp(
            EngineSettings settings, boolean expectsRowReuse, RowSource realStore, SenderPool senders) {
        RowReuse rowReuse = expectsRowReuse ? RowReuse.ON : RowReuse.OFF;
        WarmUpData data = new WarmUpData();
        try (EventLoops eventLoops = new EventLoops(NAME, 2)) {
            List<LaneRuntime> runtimes = eventLoops.getSchedulers().stream()
                    .map(scheduler -> new LaneRuntime(
                            scheduler,
                            ZeroCopyConnector.wrapIfSupported(
                                    new NettyConnector(scheduler, null, CongestionControl.SYSTEM), senders)))
                    .toList();
            RowSource store = RowSource.ofScopes((scope, ids) -> StoreFutures.combineAll(
                            realStore.startFetch(EntityKey.listKeys(scope, ids)).stream()
                                    .map(FetchPart::result))
                    .<@Nullable Row[]>handle((_, _) -> data.findRows(scope, ids)));
            ScoringEngine engine = new ScoringEngine(
                    new EngineSettings(NAME, Credentials.NONE, CACHE_BYTES, settings.trimming(), rowReuse, 0),
                    runtimes,
                    store,
                    () -> true,
                    Metrics.createRegistry());
            engine.updateClusterState(startLeaves(eventLoops, data));
            while (!engine.isReady()) {
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10));
            }
            ApiWarmUp.warmUp(
                    engine,
                    Stream.generate(data::generateQuery).limit(QUERY_COUNT).toList());
        }
    }

    private static ClusterState startLeaves(EventLoops eventLoops, WarmUpData data) {
        List<Signature> signatures = Stream.generate(data::generateSignature)
                .limit(PARTITION_COUNT / 2)
                .toList();
        Map<String, Announcement> announcements = new TreeMap<>();
        for (int index = 0; index < PARTITION_COUNT; index++) {
            announcements.put("p" + index, new Announcement(1, NAME, NAME, signatures.get(index % signatures.size())));
        }
        int port = LinkServer.listen(
                eventLoops, HostAndPort.fromParts("127.0.0.1", 0), null, () -> new WarmUpLeaf(announcements));
        List<String> partitions = List.copyOf(announcements.keySet());
        List<LeafEndpoint> leaves = partitions.stream()
                .flatMap(partition -> Stream.of("-0", "-1")
                        .map(suffix -> new LeafEndpoint(partition + suffix, partition, "127.0.0.1:" + port)))
                .toList();
        Topology topology = new Topology(
                Revision.ZERO.incrementNumber(),
                partitions,
                partitions.stream().collect(Collectors.toMap(partition -> partition, _ -> NAME)));
        return new ClusterState(NAME, data.getCatalog(), topology, Map.of(), leaves);
    }
}
