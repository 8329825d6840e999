package io.trimfan.storeserver.wire;

import com.google.common.net.HostAndPort;
import io.trimfan.node.CongestionControl;
import io.trimfan.node.Credentials;
import io.trimfan.storeserver.state.ShardReplica;
import io.trimfan.transport.netty.EventLoops;
import io.trimfan.transport.netty.LinkServer;

/** Serves a shard replica to roots and commands. */
public final class StoreServer implements AutoCloseable {
    private static final int MAX_EVENT_LOOP_COUNT = 8;

    /** Answers to fetches are bursts. Every Linux kernel has this algorithm, and permits it to any process. */
    private static final CongestionControl CONGESTION_CONTROL = new CongestionControl("reno");

    private final EventLoops eventLoops;
    private final ReadScheduler reads;
    private final int port;

    public StoreServer(HostAndPort address, Credentials credentials, ShardReplica replica, RequestMeters meters) {
        credentials.checkBindAddress(address.getHost());
        int coreCount = Runtime.getRuntime().availableProcessors();
        eventLoops = new EventLoops("store-server", Math.clamp(coreCount, 1, MAX_EVENT_LOOP_COUNT));
        reads = new ReadScheduler(
                replica,
                Math.clamp(2L * coreCount, 4, 16),
                eventLoops.getSchedulers().getFirst().eventLoop());
        try {
            port = LinkServer.bindSocket(eventLoops, address, credentials.getTls(), channel -> {
                CONGESTION_CONTROL.applyTo(channel);
                ClientSession.install(channel, credentials, replica, reads, meters);
            });
        } catch (RuntimeException e) {
            close();
            throw e;
        }
    }

    public int getPort() {
        return port;
    }

    @Override
    public void close() {
        eventLoops.close();
        reads.close();
    }
}
