package io.trimfan.transport.netty;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Streams;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.List;

/** A node's I/O threads: epoll on Linux, NIO elsewhere. */
public final class EventLoops implements AutoCloseable {
    private final EventLoopGroup group;

    public EventLoops(String threadName, int threadCount) {
        group = new MultiThreadIoEventLoopGroup(
                threadCount,
                new DefaultThreadFactory(threadName, true),
                Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
    }

    public List<EventLoopScheduler> getSchedulers() {
        return Streams.stream(group)
                .map(loop -> new EventLoopScheduler((EventLoop) loop))
                .toList();
    }

    EventLoopGroup getGroup() {
        return group;
    }

    public static Channel createSocketChannel() {
        return Epoll.isAvailable() ? new EpollSocketChannel() : new NioSocketChannel();
    }

    static ServerChannel createServerChannel() {
        return Epoll.isAvailable() ? new EpollServerSocketChannel() : new NioServerSocketChannel();
    }

    /** Closes every link and stops the threads. */
    @Override
    public void close() {
        var _ = group.shutdownGracefully(0, 1, SECONDS).awaitUninterruptibly();
    }
}
