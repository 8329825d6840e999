package io.trimfan.store.feed;

import com.google.common.net.HostAndPort;
import io.trimfan.store.feed.FeedSource.Shard;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/**
 * The change feed of a store of primaries and replicas. It subscribes to every server, and any one subscription of a
 * shard suffices for the proofs. So neither a lost connection nor a failover leaves a gap, after which every root would
 * have to read the whole shard again.
 */
public final class ShardedFeed implements ChangeFeed {
    private final ServerFeed.Context context;
    private final Map<HostAndPort, ServerFeed> feedByAddress = new LinkedHashMap<>();

    /** {@code executor} runs tasks on the thread that polls. */
    public ShardedFeed(FeedSource source, ChangeListener listener, Executor executor, LongSupplier clock) {
        context = new ServerFeed.Context(source, listener, executor, clock);
    }

    @Override
    public void poll() {
        for (Shard shard : context.source().getShards()) {
            List<ServerFeed> replicas = shard.replicas().stream()
                    .map(address -> joinShard(address, shard))
                    .toList();
            joinShard(shard.primary(), shard)
                    .pollPrimary(shard, checkpoint -> replicas.forEach(replica -> replica.pollReplica(checkpoint)));
        }
        feedByAddress.values().removeIf(feed -> !feed.checkTimeouts());
    }

    private ServerFeed joinShard(HostAndPort address, Shard shard) {
        ServerFeed feed = feedByAddress.computeIfAbsent(address, _ -> new ServerFeed(address, context));
        feed.joinShard(shard);
        return feed;
    }

    @Override
    public void close() {
        feedByAddress.values().forEach(ServerFeed::unsubscribe);
    }
}
