package io.trimfan.bench.fault;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.trimfan.launcher.Node;
import io.trimfan.launcher.ProxiedLink;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;

/**
 * Forwards ports of {@link ProxiedLink#PROXY_HOST} to the same ports of {@link Node#HOST}, subject to
 * {@link LinkDelays}. It uses NIO because the epoll transport reads a closed socket even when told not to.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Every failure ends in a closed connection, which its peers handle.
final class TcpProxy implements AutoCloseable {
    private static final int MAX_THREAD_COUNT = 4;
    private static final RecvByteBufAllocator READ_SIZES = new AdaptiveRecvByteBufAllocator(256, 4096, 512 << 10);
    private static final WriteBufferWaterMark WATER_MARK = new WriteBufferWaterMark(1 << 20, 2 << 20);

    private final EventLoopGroup eventLoops = new MultiThreadIoEventLoopGroup(
            Math.min(MAX_THREAD_COUNT, Runtime.getRuntime().availableProcessors()), NioIoHandler.newFactory());
    private final LinkDelays delays;

    TcpProxy(LinkDelays delays) {
        this.delays = delays;
    }

    /** Starts listening. {@code clientIdByPort} names the process behind a connection's source port, and may block. */
    void forwardPort(String serverId, int port, IntFunction<String> clientIdByPort) {
        new ServerBootstrap()
                .group(eventLoops)
                .channel(NioServerSocketChannel.class)
                .childOption(ChannelOption.AUTO_READ, false)
                .childHandler(new ChannelInitializer<SocketChannel>() {
                    @Override
                    protected void initChannel(SocketChannel client) {
                        int clientPort = client.remoteAddress().getPort();
                        CompletableFuture.supplyAsync(
                                        () -> clientIdByPort.apply(clientPort), Thread::startVirtualThread)
                                .thenAcceptAsync(
                                        clientId -> connectServer(client, new ProxiedLink(clientId, serverId), port),
                                        client.eventLoop());
                    }
                })
                .bind(ProxiedLink.PROXY_HOST, port)
                .syncUninterruptibly();
    }

    private void connectServer(Channel client, ProxiedLink link, int port) {
        // Across a blocked link, the server sees no connection and the client sees no refusal.
        if (delays.getDelayNanos(link.clientId(), link.serverId()) == Forwarder.BLOCKED) {
            client.eventLoop()
                    .schedule(
                            () -> connectServer(client, link, port),
                            Forwarder.POLL_INTERVAL_MILLIS,
                            TimeUnit.MILLISECONDS);
            return;
        }
        ChannelFuture connection = new Bootstrap()
                .group(client.eventLoop())
                .channel(NioSocketChannel.class)
                .option(ChannelOption.AUTO_READ, false)
                .handler(new ChannelInboundHandlerAdapter())
                .connect(Node.HOST, port);
        connection.addListener(_ -> {
            if (connection.isSuccess()) {
                startForwarder(client, link.clientId(), connection.channel(), link.serverId());
                startForwarder(connection.channel(), link.serverId(), client, link.clientId());
            } else {
                client.close();
            }
        });
    }

    private void startForwarder(Channel source, String senderId, Channel destination, String receiverId) {
        source.config().setRecvByteBufAllocator(READ_SIZES).setWriteBufferWaterMark(WATER_MARK);
        new Forwarder(source, destination, () -> delays.getDelayNanos(senderId, receiverId)).start();
    }

    @Override
    public void close() {
        eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    }
}
