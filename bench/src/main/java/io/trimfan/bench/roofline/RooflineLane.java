package io.trimfan.bench.roofline;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.net.HostAndPort;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.RawUnixChannelOption;
import io.trimfan.node.Credentials;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/** One thread of a roofline root, with its own connection to every leaf. Only its event loop touches its state. */
final class RooflineLane implements AutoCloseable {
    private static final int IPPROTO_TCP = 6;
    private static final int TCP_CONGESTION = 13;

    private static final class Request {
        final long startNanos = System.nanoTime();
        int unansweredCount;
    }

    private record Connection(Channel channel, ByteBuf payload, Queue<Request> unanswered) {}

    private final EventLoop eventLoop;
    private final List<List<Connection>> replicasByPartition = new ArrayList<>();
    private final RandomGenerator random = new SplittableRandom();
    private final CompletableFuture<List<Double>> result = new CompletableFuture<>();
    private final List<Double> latencyMillis = new ArrayList<>();
    private boolean closedLoop;
    private boolean ended;
    private int openCount;

    RooflineLane(
            EventLoop eventLoop, RooflineRoot.Job job, Map<Integer, ByteBuf> payloadBySize, Credentials credentials) {
        this.eventLoop = eventLoop;
        for (RooflineRoot.Partition partition : job.partitions()) {
            Handshake handshake = new Handshake(partition.requestSize(), job.replySize());
            ByteBuf payload = requireNonNull(payloadBySize.get(partition.requestSize()));
            List<Connection> replicas = new ArrayList<>();
            for (String address : partition.leafAddresses()) {
                Queue<Request> unanswered = new ArrayDeque<>();
                Channel channel = openChannel(
                        HostAndPort.fromString(address),
                        job.congestionControl(),
                        new FrameCounter(job.replySize(), () -> onReply(unanswered.remove())));
                channel.writeAndFlush(handshake.encode(credentials)).syncUninterruptibly();
                replicas.add(new Connection(channel, payload, unanswered));
            }
            replicasByPartition.add(replicas);
        }
    }

    /** Sends {@code load}, and returns the latency in milliseconds of each request that completed within its duration. */
    CompletableFuture<List<Double>> sendLoad(RooflineRoot.Load load) {
        var _ = eventLoop.schedule(
                () -> {
                    ended = true;
                    completeIfDrained();
                },
                (long) (load.seconds() * 1e9),
                NANOSECONDS);
        eventLoop.execute(() -> {
            closedLoop = load.concurrency() > 0;
            for (int index = 0; index < load.concurrency(); index++) {
                sendRequest();
            }
            if (!closedLoop) {
                scheduleArrival(System.nanoTime(), 1e9 / load.rate());
            }
        });
        return result;
    }

    private Channel openChannel(HostAndPort address, String congestionControl, FrameCounter handler) {
        Bootstrap bootstrap = new Bootstrap()
                .group(eventLoop)
                .channel(EpollSocketChannel.class)
                .option(ChannelOption.RECVBUF_ALLOCATOR, FrameCounter.READ_BUFFERS)
                .option(ChannelOption.ALLOCATOR, PooledByteBufAllocator.DEFAULT)
                .handler(handler);

        ByteBuffer name = ByteBuffer.wrap(congestionControl.getBytes(UTF_8));
        bootstrap.option(
                new RawUnixChannelOption("TCP_CONGESTION", IPPROTO_TCP, TCP_CONGESTION, name.remaining()), name);
        return bootstrap
                .connect(address.getHost(), address.getPort())
                .syncUninterruptibly()
                .channel();
    }

    private void scheduleArrival(long previousNanos, double meanGapNanos) {
        long arrivalNanos = previousNanos + (long) (meanGapNanos * random.nextExponential());
        var _ = eventLoop.schedule(
                () -> {
                    if (!ended) {
                        sendRequest();
                        scheduleArrival(arrivalNanos, meanGapNanos);
                    }
                },
                arrivalNanos - System.nanoTime(),
                NANOSECONDS);
    }

    private void sendRequest() {
        Request request = new Request();
        request.unansweredCount = replicasByPartition.size();
        openCount++;
        for (List<Connection> replicas : replicasByPartition) {
            Connection connection = replicas.get(random.nextInt(replicas.size()));
            connection.unanswered().add(request);
            var _ = connection.channel().writeAndFlush(connection.payload().retainedDuplicate());
        }
    }

    private void onReply(Request request) {
        if (--request.unansweredCount > 0) {
            return;
        }
        openCount--;
        if (ended) {
            completeIfDrained();
            return;
        }
        latencyMillis.add((System.nanoTime() - request.startNanos) / 1e6);
        if (closedLoop) {
            sendRequest();
        }
    }

    private void completeIfDrained() {
        if (openCount == 0) {
            result.complete(latencyMillis);
        }
    }

    @Override
    public void close() {
        replicasByPartition.stream()
                .flatMap(List::stream)
                .forEach(connection -> connection.channel().close().syncUninterruptibly());
    }
}
