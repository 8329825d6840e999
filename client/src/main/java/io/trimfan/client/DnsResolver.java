package io.trimfan.client;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.Uninterruptibles;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioDatagramChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.resolver.HostsFileEntriesResolver;
import io.netty.resolver.dns.DnsNameResolver;
import io.netty.resolver.dns.DnsNameResolverBuilder;
import io.netty.resolver.dns.DnsServerAddressStreamProvider;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;

/** Resolves each target to all its addresses. A target that fails to resolve keeps its last ones. Not thread-safe. */
final class DnsResolver implements Supplier<Set<InetSocketAddress>> {
    /*
     * InetAddress caches each answer for 30 s whatever its TTL, and only a setting of the whole JVM changes that. So this class
     * asks the name servers through Netty, which also reads the hosts file and the search domains.
     */

    private static final System.Logger LOGGER = System.getLogger(DnsResolver.class.getName());

    /** All clients share one daemon thread. */
    private static final EventLoopGroup EVENT_LOOPS = new MultiThreadIoEventLoopGroup(
            1, new DefaultThreadFactory("trimfan-dns", true), NioIoHandler.newFactory());

    private final List<HostAndPort> targets;
    private final DnsServerAddressStreamProvider nameServers;
    private final Supplier<HostsFileEntriesResolver> hostsFileReader;
    private final SetMultimap<HostAndPort, InetSocketAddress> addressesByTarget = HashMultimap.create();

    DnsResolver(
            List<String> targets,
            DnsServerAddressStreamProvider nameServers,
            Supplier<HostsFileEntriesResolver> hostsFileReader) {
        this.hostsFileReader = hostsFileReader;
        this.nameServers = nameServers;
        checkArgument(!targets.isEmpty(), "targets is empty, expected at least one HOST:PORT");
        this.targets = targets.stream().map(HostAndPort::fromString).toList();
        this.targets.forEach(
                target -> checkArgument(target.hasPort(), "target '%s' has no port, expected HOST:PORT", target));
    }

    @Override
    public Set<InetSocketAddress> get() {
        // Netty's default reads the hosts file once per JVM.
        try (DnsNameResolver resolver = new DnsNameResolverBuilder(EVENT_LOOPS.next())
                .datagramChannelType(NioDatagramChannel.class)
                .socketChannelType(NioSocketChannel.class)
                .nameServerProvider(nameServers)
                .hostsFileEntriesResolver(hostsFileReader.get())
                .build()) {
            targets.forEach(target -> resolveTarget(resolver, target));
        }
        return Set.copyOf(addressesByTarget.values());
    }

    private void resolveTarget(DnsNameResolver resolver, HostAndPort target) {
        try {
            List<InetSocketAddress> addresses = new ArrayList<>();
            for (InetAddress address : Uninterruptibles.getUninterruptibly(resolver.resolveAll(target.getHost()))) {
                // TLS verifies the root against this host name, so it must not gain a search domain.
                addresses.add(new InetSocketAddress(
                        InetAddress.getByAddress(target.getHost(), address.getAddress()), target.getPort()));
            }
            addressesByTarget.replaceValues(target, addresses);
        } catch (ExecutionException | UnknownHostException e) {
            LOGGER.log(System.Logger.Level.WARNING, "cannot resolve target {0}: {1}", target, e.getMessage());
        }
    }
}
