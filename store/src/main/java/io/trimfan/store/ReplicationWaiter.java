package io.trimfan.store;

import static io.trimfan.store.StoreFutures.awaitResult;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.Uninterruptibles;
import io.lettuce.core.RedisCommandExecutionException;
import io.lettuce.core.api.sync.RedisCommands;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.store.ValkeyShards.Shard;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Waits until a failover cannot lose a connection's writes to one shard. A primary acknowledges a write before it
 * replicates it, even just after a replica has replaced it. See journal/store-replicas.md.
 */
final class ReplicationWaiter {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    private final ValkeyShards shards;
    private final Shard shard;
    private final Duration timeout;
    private final long startNanos = System.nanoTime();

    private ReplicationWaiter(ValkeyShards shards, Shard shard, Duration timeout) {
        this.shards = shards;
        this.shard = shard;
        this.timeout = timeout;
    }

    static CompletableFuture<Void> start(ValkeyShards shards, Shard shard, Duration timeout) {
        ReplicationWaiter waiter = new ReplicationWaiter(shards, shard, timeout);
        return CompletableFuture.runAsync(() -> waiter.waitForServer(shard.primary()), Thread::startVirtualThread);
    }

    private void waitForServer(HostAndPort address) {
        RedisCommands<byte[], byte[]> server =
                awaitResult(shards.connectPrimary(address)).sync();
        ReplicationInfo info = readInfo(server);
        // The known topology may lack a new replica, and the server's connections a promoted one.
        if (info.isPrimary() && tryReplicate(server, Math.max(shard.replicas().size(), info.replicaCount()))) {
            return;
        }
        for (info = readInfo(server); info.connectedPrimary() == null; info = readInfo(server)) {
            if (info.isPrimary() && tryReplicateToElectable(server)) {
                return;
            }
            if (System.nanoTime() - startNanos >= timeout.toNanos()) {
                throw new TrimfanException(
                        Code.UNAVAILABLE,
                        "the feature store's server %s did not replicate a write within %d s; check its replicas",
                        address,
                        timeout.toSeconds());
            }
            Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
        }
        if (!info.hasPreviousId()) {
            throw new TrimfanException(
                    Code.UNAVAILABLE,
                    "the feature store's server %s discarded its latest writes in a failover",
                    address);
        }
        // The demoted server redirected some of the writes.
        waitForServer(info.connectedPrimary());
    }

    /** CLUSTER SLOTS omits replicas that have no data yet, and those that a majority has declared failed. */
    private static boolean tryReplicateToElectable(RedisCommands<byte[], byte[]> server) {
        byte[] serverId = server.clusterMyId().getBytes(UTF_8);
        for (Object element : server.clusterSlots()) {
            // The first and last slot, the primary, and then its replicas. A node is its host, port and ID.
            List<?> range = (List<?>) element;
            if (Arrays.equals((byte[]) ((List<?>) range.get(2)).get(2), serverId)) {
                return tryReplicate(server, range.size() - 3);
            }
        }
        return false;
    }

    private static boolean tryReplicate(RedisCommands<byte[], byte[]> server, int replicaCount) {
        try {
            return replicaCount == 0
                    || server.waitForReplication(replicaCount, POLL_INTERVAL.toMillis()) >= replicaCount;
        } catch (RedisCommandExecutionException e) {
            if (readInfo(server).isPrimary()) {
                throw e;
            }
            return false;
        }
    }

    private static ReplicationInfo readInfo(RedisCommands<byte[], byte[]> server) {
        return ReplicationInfo.parse(server.info(ReplicationInfo.SECTION));
    }
}
