package io.trimfan.transport.netty;

import com.google.common.net.HostAndPort;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslContext;
import io.trimfan.node.CongestionControl;
import io.trimfan.transport.Connector;
import io.trimfan.transport.Frame;
import io.trimfan.transport.LinkListener;
import java.io.IOException;
import java.net.InetAddress;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Opens a root's TCP connections on one event loop. */
public final class NettyConnector implements Connector {
    private static final int CONNECT_TIMEOUT_MILLIS = 2_000;
    private static final int READ_SIZE = 32 << 10;

    private final DeferredFlushes flushes = new DeferredFlushes();
    private final Runnable flushTask = flushes::flushChannels;
    private final Bootstrap bootstrap;
    private final CongestionControl congestionControl;
    private final @Nullable SslContext sslContext;

    public NettyConnector(
            EventLoopScheduler scheduler, @Nullable SslContext sslContext, CongestionControl congestionControl) {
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
        connectChannel(address, listener, _ -> listener);
    }

    @Override
    public void deferWrites(Runnable earlierSends, Runnable lastSends) {
        try {
            flushes.runDeferring(earlierSends);
            lastSends.run();
        } finally {
            flushes.flushChannels();
        }
    }

    @Override
    public void deferWritesPastDueTasks(Runnable sends) {
        try {
            flushes.runDeferring(sends);
        } finally {
            if (flushes.hasDeferredFrames()) {
                getEventLoop().execute(flushTask);
            }
        }
    }

    boolean isEncrypted() {
        return sslContext != null;
    }

    EventLoopGroup getEventLoop() {
        return bootstrap.config().group();
    }

    /** {@code listener} is notified of a failure to connect. The link's events go to what {@code decorator} returns. */
    void connectChannel(String address, LinkListener listener, Function<Channel, LinkListener> decorator) {
        // Name resolution blocks, so it stays off the event loop.
        Thread.startVirtualThread(() -> {
            try {
                HostAndPort peer = HostAndPort.fromString(address);
                var _ = createBootstrap(peer, decorator)
                        .connect(InetAddress.getByName(peer.getHost()), peer.getPort())
                        .syncUninterruptibly();
            } catch (IOException | RuntimeException e) {
                if (!getEventLoop().isShuttingDown()) {
                    getEventLoop().execute(() -> listener.onClose(e));
                }
            }
        });
    }

    private Bootstrap createBootstrap(HostAndPort peer, Function<Channel, LinkListener> decorator) {
        return bootstrap.clone().handler(new ChannelInitializer<Channel>() {
            @Override
            protected void initChannel(Channel channel) {
                congestionControl.applyTo(channel);
                if (sslContext != null) {
                    channel.pipeline().addLast(sslContext.newHandler(Frame.ALLOCATOR, peer.getHost(), peer.getPort()));
                }
                NettyLink.install(channel, decorator.apply(channel), flushes, READ_SIZE);
            }
        });
    }
}
