package io.trimfan.launcher;

import com.google.common.net.HostAndPort;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One process of a local cluster. Its ID and ports survive restarts.
 *
 * @param ports the service port first and the admin port last. A root has one port for both. A registry member has its
 *     quorum and election ports between them. A store node has its peer port between them.
 */
public record Node(String id, NodeRole role, @Nullable String partition, List<Integer> ports) {
    public static final String HOST = "127.0.0.1";

    public HostAndPort address() {
        return HostAndPort.fromParts(HOST, ports.getFirst());
    }

    /** Returns the address of {@code /metrics} and {@code /health/ready}. */
    public HostAndPort adminAddress() {
        return HostAndPort.fromParts(HOST, ports.getLast());
    }
}
