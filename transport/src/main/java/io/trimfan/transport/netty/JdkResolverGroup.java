package io.trimfan.transport.netty;

import io.netty.resolver.AddressResolver;
import io.netty.resolver.AddressResolverGroup;
import io.netty.resolver.InetNameResolver;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Promise;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.Callable;

/**
 * Resolves host names through {@link InetAddress}, off the event loop. Netty's own DNS resolver ignores the process's {@code
 * networkaddress.cache.ttl} and reads the hosts file only once, so it does not follow a name that moves.
 */
public final class JdkResolverGroup extends AddressResolverGroup<InetSocketAddress> {
    @Override
    protected AddressResolver<InetSocketAddress> newResolver(EventExecutor executor) {
        return new InetNameResolver(executor) {
            @Override
            protected void doResolve(String host, Promise<InetAddress> result) {
                startLookup(() -> InetAddress.getByName(host), result);
            }

            @Override
            protected void doResolveAll(String host, Promise<List<InetAddress>> result) {
                startLookup(() -> List.of(InetAddress.getAllByName(host)), result);
            }
        }.asAddressResolver();
    }

    private static <T> void startLookup(Callable<T> lookup, Promise<T> result) {
        Thread.startVirtualThread(() -> {
            try {
                result.trySuccess(lookup.call());
            } catch (Exception e) {
                result.tryFailure(e);
            }
        });
    }
}
