package io.trimfan.microbench.transport;

import io.grpc.ServerServiceDefinition;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.ServerCalls;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.trimfan.bench.driver.ChildProcess;
import io.trimfan.transport.Frame;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;

/** A {@link ChildProcess} that opens a port for each design it is sent, and answers requests without scoring. */
final class ComparisonLeaf {
    private static final int READ_SIZE = 1 << 20;
    private static final InetSocketAddress BIND_ADDRESS = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

    record Listener(Design design, int rowCount) {}

    private ComparisonLeaf() {}

    public static void main(String[] arguments) throws IOException {
        Listener listener = ChildProcess.readCommand(Listener.class);
        EventLoopGroup eventLoop =
                new MultiThreadIoEventLoopGroup(1, listener.design().createIoHandlerFactory());
        while (true) {
            ChildProcess.sendReply(
                    listener.design() == Design.GRPC
                            ? serveGrpc(eventLoop, new byte[listener.rowCount() * Float.BYTES])
                            : serveFrames(eventLoop, listener.design(), new float[listener.rowCount()]));
            listener = ChildProcess.readCommand(Listener.class);
        }
    }

    private static int serveFrames(EventLoopGroup eventLoop, Design design, float[] scores) {
        ServerBootstrap bootstrap = new ServerBootstrap()
                .group(eventLoop)
                .channel(design.getServerChannelType())
                .childOption(ChannelOption.ALLOCATOR, Frame.ALLOCATOR)
                .childOption(ChannelOption.RECVBUF_ALLOCATOR, new FixedRecvByteBufAllocator(READ_SIZE))
                .childHandler(new ChannelInitializer<Channel>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        channel.pipeline().addLast(new FrameResponder(design, scores));
                    }
                });
        if (design.getSocketBufferSize() > 0) {
            // Accepted sockets inherit it, in time for the handshake's window.
            bootstrap.option(ChannelOption.SO_RCVBUF, design.getSocketBufferSize());
        }
        Channel channel = bootstrap.bind(BIND_ADDRESS).syncUninterruptibly().channel();
        return ((InetSocketAddress) channel.localAddress()).getPort();
    }

    private static int serveGrpc(EventLoopGroup eventLoop, byte[] scores) throws IOException {
        return NettyServerBuilder.forAddress(BIND_ADDRESS)
                .channelType(Design.GRPC.getServerChannelType())
                .bossEventLoopGroup(eventLoop)
                .workerEventLoopGroup(eventLoop)
                .withChildOption(ChannelOption.RECVBUF_ALLOCATOR, new FixedRecvByteBufAllocator(READ_SIZE))
                .flowControlWindow(GrpcMethod.FLOW_CONTROL_WINDOW)
                .directExecutor()
                .addService(ServerServiceDefinition.builder(GrpcMethod.SERVICE_NAME)
                        .addMethod(GrpcMethod.createDescriptor(), ServerCalls.asyncUnaryCall((_, replies) -> {
                            replies.onNext(ByteBuffer.wrap(scores));
                            replies.onCompleted();
                        }))
                        .build())
                .build()
                .start()
                .getPort();
    }
}
