package io.trimfan.transport.netty;

import com.google.common.net.HostAndPort;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.ServerChannel;
import io.netty.handler.ssl.SslContext;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.node.TlsFiles;
import io.trimfan.transport.Frame;
import io.trimfan.transport.LinkListener;
import io.trimfan.transport.MovableLinkListener;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A node's listening socket. It closes with its event loops. */
public final class LinkServer {
    private static final int READ_SIZE = 1 << 20;

    private LinkServer() {}

    /** Starts listening, with a new listener for each connection, and returns the bound port. */
    public static int listen(
            EventLoops eventLoops,
            HostAndPort address,
            @Nullable TlsFiles tls,
            Supplier<LinkListener> listenerFactory) {
        List<EventLoop> loops = eventLoops.getSchedulers().stream()
                .map(EventLoopScheduler::eventLoop)
                .toList();
        LinkBalancer<EventLoop> balancer = new LinkBalancer<>(loops);
        if (loops.size() > 1) {
            balancer.start(loops.getFirst());
        }
        return bindSocket(eventLoops, address, tls, channel -> {
            LinkListener listener = listenerFactory.get();
            NettyLink link = NettyLink.install(channel, listener, new DeferredFlushes(), READ_SIZE);
            if (listener instanceof MovableLinkListener) {
                balancer.addMember(link);
                var _ = channel.closeFuture().addListener(_ -> balancer.removeMember(link));
            }
        });
    }

    /** Like {@link #listen}, for another protocol: {@code initializer} adds the handlers of each connection. */
    public static int bindSocket(
            EventLoops eventLoops, HostAndPort address, @Nullable TlsFiles tls, Consumer<Channel> initializer) {
        SslContext sslContext = tls == null ? null : tls.createServerContext();
        ChannelFactory<ServerChannel> channelFactory = EventLoops::createServerChannel;
        ChannelFuture binding = new ServerBootstrap()
                .group(eventLoops.getGroup())
                .channelFactory(channelFactory)
                .option(ChannelOption.SO_REUSEADDR, true)
                .childHandler(new ChannelInitializer<Channel>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        if (sslContext != null) {
                            channel.pipeline().addLast(sslContext.newHandler(Frame.ALLOCATOR));
                        }
                        initializer.accept(channel);
                    }
                })
                .bind(address.getHost(), address.getPort())
                .awaitUninterruptibly();
        if (!binding.isSuccess()) {
            throw new TrimfanException(
                    Code.UNAVAILABLE,
                    binding.cause(),
                    "cannot listen on %s: %s",
                    address,
                    binding.cause().getMessage());
        }
        return ((InetSocketAddress) binding.channel().localAddress()).getPort();
    }
}
