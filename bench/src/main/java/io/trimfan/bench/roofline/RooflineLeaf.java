package io.trimfan.bench.roofline;

import com.google.common.net.HostAndPort;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.trimfan.bench.driver.ChildProcess;
import io.trimfan.node.Credentials;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.IntConsumer;

/** Reads each frame, spins for as long as the root asked, and replies with as many bytes as its scores would have. */
public final class RooflineLeaf {
    private RooflineLeaf() {}

    /** Serves on a free loopback port, as a {@link ChildProcess}. */
    public static void main(String[] arguments) {
        String host = InetAddress.getLoopbackAddress().getHostAddress();
        serveForever(
                HostAndPort.fromParts(host, 0),
                Credentials.NONE,
                1,
                port -> ChildProcess.sendReply(HostAndPort.fromParts(host, port).toString()));
    }

    public static void serveForever(
            HostAndPort address, Credentials credentials, int threadCount, IntConsumer portListener) {
        credentials.checkBindAddress(address.getHost());
        ChannelFuture bound = new ServerBootstrap()
                .group(new MultiThreadIoEventLoopGroup(threadCount, EpollIoHandler.newFactory()))
                .channel(EpollServerSocketChannel.class)
                .childOption(ChannelOption.RECVBUF_ALLOCATOR, FrameCounter.READ_BUFFERS)
                .childOption(ChannelOption.ALLOCATOR, PooledByteBufAllocator.DEFAULT)
                .childHandler(new ChannelInitializer<EpollSocketChannel>() {
                    @Override
                    protected void initChannel(EpollSocketChannel channel) {
                        channel.pipeline().addLast(new HandshakeDecoder(credentials));
                    }
                })
                .bind(address.getHost(), address.getPort())
                .syncUninterruptibly();
        portListener.accept(((InetSocketAddress) bound.channel().localAddress()).getPort());
        bound.channel().closeFuture().syncUninterruptibly();
    }

    private static final class HandshakeDecoder extends ByteToMessageDecoder {
        private final Credentials credentials;

        HandshakeDecoder(Credentials credentials) {
            this.credentials = credentials;
        }

        @Override
        protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
            if (input.readableBytes() < RooflineHandshake.SIZE) {
                return;
            }
            RooflineHandshake handshake = RooflineHandshake.decode(input, credentials);
            if (handshake == null) {
                input.clear();
                var _ = context.close();
                return;
            }
            ByteBuf reply = Unpooled.wrappedBuffer(ByteBuffer.allocateDirect(handshake.replySize()));
            context.pipeline().replace(this, "frames", new FrameCounter(handshake.requestSize(), () -> {
                long endNanos = System.nanoTime() + handshake.spinMicros() * 1000L;
                while (System.nanoTime() - endNanos < 0) {
                    Thread.onSpinWait();
                }
                var _ = context.channel().write(reply.retainedDuplicate());
            }));
        }
    }
}
