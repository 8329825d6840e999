package io.trimfan.bench.roofline;

import static java.util.Objects.requireNonNull;

import com.google.common.net.HostAndPort;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.EpollSocketChannel;
import io.trimfan.node.CongestionControl;
import io.trimfan.node.Credentials;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** One thread of a roofline root, with its own connection to every leaf. Only its event loop touches its state. */
final class RooflineWorker implements RequestSender {
    private record Connection(Channel channel, ByteBuf payload, Queue<Runnable> unanswered) {}

    private final List<List<Connection>> replicasByPartition = new ArrayList<>();
    private final RandomGenerator random = new SplittableRandom();

    RooflineWorker(
            EventLoop eventLoop, RooflineRoot.Job job, Map<Integer, ByteBuf> payloadBySize, Credentials credentials) {
        for (RooflineRoot.Partition partition : job.partitions()) {
            RooflineHandshake handshake = new RooflineHandshake(partition.requestSize(), job.replySize(), 0);
            ByteBuf payload = requireNonNull(payloadBySize.get(partition.requestSize()));
            List<Connection> replicas = new ArrayList<>();
            for (String address : partition.leafAddresses()) {
                Queue<Runnable> unanswered = new ArrayDeque<>();
                Channel channel = openChannel(
                                eventLoop,
                                HostAndPort.fromString(address),
                                new CongestionControl(job.congestionControl()),
                                new FrameCounter(
                                        job.replySize(),
                                        () -> unanswered.remove().run()))
                        .syncUninterruptibly()
                        .channel();
                channel.writeAndFlush(handshake.encode(credentials)).syncUninterruptibly();
                replicas.add(new Connection(channel, payload, unanswered));
            }
            replicasByPartition.add(replicas);
        }
    }

    static ChannelFuture openChannel(
            EventLoop eventLoop, HostAndPort address, CongestionControl congestionControl, FrameCounter handler) {
        return new Bootstrap()
                .group(eventLoop)
                .channel(EpollSocketChannel.class)
                .option(ChannelOption.RECVBUF_ALLOCATOR, FrameCounter.READ_BUFFERS)
                .option(ChannelOption.ALLOCATOR, PooledByteBufAllocator.DEFAULT)
                .option(congestionControl.getOption(), congestionControl.encodeName())
                .handler(handler)
                .connect(address.getHost(), address.getPort());
    }

    @Override
    public void sendRequest(Runnable replyListener) {
        for (List<Connection> replicas : replicasByPartition) {
            Connection connection = replicas.get(random.nextInt(replicas.size()));
            connection.unanswered().add(replyListener);
            var _ = connection.channel().writeAndFlush(connection.payload().retainedDuplicate());
        }
    }

    @Override
    public void close() {
        replicasByPartition.stream()
                .flatMap(List::stream)
                .forEach(connection -> connection.channel().close().syncUninterruptibly());
    }
}
