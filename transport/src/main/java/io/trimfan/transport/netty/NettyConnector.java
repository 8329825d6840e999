package io.trimfan.transport.netty;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.net.HostAndPort;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.unix.RawUnixChannelOption;
import io.netty.handler.ssl.SslContext;
import io.trimfan.transport.Connector;
import io.trimfan.transport.Frame;
import io.trimfan.transport.LinkListener;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Opens a root's TCP connections on one event loop. */
public final class NettyConnector implements Connector {
    private static final int CONNECT_TIMEOUT_MILLIS = 2_000;
    private static final int READ_SIZE = 32 << 10;
    private static final int IPPROTO_TCP = 6;
    private static final int TCP_CONGESTION = 13;

    private final Bootstrap bootstrap;
    private final @Nullable String congestionControl;
    private final @Nullable SslContext sslContext;

    /** {@code congestionControl} names a Linux TCP algorithm; null keeps the system's default. */
    public NettyConnector(
            EventLoopScheduler scheduler, @Nullable SslContext sslContext, @Nullable String congestionControl) {
        this.sslContext = sslContext;
        ChannelFactory<Channel> channelFactory = EventLoops::createSocketChannel;
        bootstrap = new Bootstrap()
                .group(scheduler.eventLoop())
                .channelFactory(channelFactory)
                .disableResolver()
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS);
        this.congestionControl = congestionControl;
    }

    @Override
    public void connect(String address, LinkListener listener) {
        // Name resolution blocks, so it stays off the event loop.
        Thread.startVirtualThread(() -> {
            try {
                HostAndPort peer = HostAndPort.fromString(address);
                var _ = createBootstrap(peer, listener)
                        .connect(InetAddress.getByName(peer.getHost()), peer.getPort())
                        .syncUninterruptibly();
            } catch (IOException | RuntimeException e) {
                EventLoopGroup eventLoop = bootstrap.config().group();
                if (!eventLoop.isShuttingDown()) {
                    eventLoop.execute(() -> listener.onClose(e));
                }
            }
        });
    }

    private Bootstrap createBootstrap(HostAndPort peer, LinkListener listener) {
        return bootstrap.clone().handler(new ChannelInitializer<Channel>() {
            @Override
            protected void initChannel(Channel channel) {
                if (congestionControl != null && Epoll.isAvailable()) {
                    ByteBuffer name = UTF_8.encode(congestionControl);
                    channel.config()
                            .setOption(
                                    new RawUnixChannelOption(
                                            "TCP_CONGESTION", IPPROTO_TCP, TCP_CONGESTION, name.remaining()),
                                    name);
                }
                if (sslContext != null) {
                    channel.pipeline().addLast(sslContext.newHandler(Frame.ALLOCATOR, peer.getHost(), peer.getPort()));
                }
                NettyLink.install(channel, listener, READ_SIZE);
            }
        });
    }
}
