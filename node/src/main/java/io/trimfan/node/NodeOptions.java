package io.trimfan.node;

import static io.trimfan.core.TrimfanException.invalidArgument;

import com.google.common.net.HostAndPort;
import io.trimfan.core.deployment.Names;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The configuration that roots and leaves have in common.
 *
 * @param zone the availability zone, or null for none
 * @param registry ZooKeeper's connect string
 * @param advertisedAddress where other machines reach this node, if not at {@code bindAddress}
 * @param threadCount the number of serving threads
 * @param warmUp whether to compile the request path before reporting ready
 */
public record NodeOptions(
        String id,
        @Nullable String zone,
        String registry,
        HostAndPort bindAddress,
        @Nullable HostAndPort advertisedAddress,
        int threadCount,
        boolean warmUp,
        Credentials credentials) {
    public static final int MAX_THREAD_COUNT = 256;

    public NodeOptions {
        Names.checkName("node ID", id);
        credentials.checkBindAddress(bindAddress.getHost());
        if (advertisedAddress == null && Set.of("0.0.0.0", "::").contains(bindAddress.getHost())) {
            throw invalidArgument(
                    "host=%s is not an address that other nodes can connect to; add --advertise HOST",
                    bindAddress.getHost());
        }
        if (threadCount < 1 || threadCount > MAX_THREAD_COUNT) {
            throw invalidArgument("threads=%d, expected 1 to %d", threadCount, MAX_THREAD_COUNT);
        }
    }

    /** Whether only this machine can connect to the node. */
    public boolean isLoopback() {
        return Credentials.isLoopback(bindAddress.getHost());
    }

    /** Returns the address to publish, given the port that was actually bound. */
    public HostAndPort resolveAdvertisedAddress(int boundPort) {
        return advertisedAddress == null
                ? HostAndPort.fromParts(bindAddress.getHost(), boundPort)
                : advertisedAddress.withDefaultPort(boundPort);
    }
}
