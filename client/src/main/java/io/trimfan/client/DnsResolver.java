package io.trimfan.client;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.net.HostAndPort;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Resolves each target to all its addresses. A target that fails to resolve keeps its last ones. Not thread-safe. */
final class DnsResolver implements Supplier<Set<InetSocketAddress>> {
    private static final System.Logger LOGGER = System.getLogger(DnsResolver.class.getName());

    private final List<HostAndPort> targets;
    private final SetMultimap<HostAndPort, InetSocketAddress> addressesByTarget = HashMultimap.create();

    DnsResolver(List<String> targets) {
        checkArgument(!targets.isEmpty(), "targets is empty, expected at least one HOST:PORT");
        this.targets = targets.stream().map(HostAndPort::fromString).toList();
        this.targets.forEach(
                target -> checkArgument(target.hasPort(), "target '%s' has no port, expected HOST:PORT", target));
    }

    @Override
    public Set<InetSocketAddress> get() {
        for (HostAndPort target : targets) {
            try {
                // Each address remembers the host name, against which TLS verifies the root.
                addressesByTarget.replaceValues(
                        target,
                        Stream.of(InetAddress.getAllByName(target.getHost()))
                                .map(address -> new InetSocketAddress(address, target.getPort()))
                                .toList());
            } catch (UnknownHostException e) {
                LOGGER.log(System.Logger.Level.WARNING, "cannot resolve target {0}: {1}", target, e.getMessage());
            }
        }
        return Set.copyOf(addressesByTarget.values());
    }
}
