package io.trimfan.bench.roofline;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.trimfan.bench.driver.ChildProcess;
import io.trimfan.node.Credentials;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A {@link ChildProcess} that sends prebuilt payloads to one replica of every partition, and counts the replies. */
final class RooflineRoot {
    private static final int DRAIN_TIMEOUT_SECONDS = 120;

    record Partition(int requestSize, List<String> leafAddresses) {}

    /** Per lane: a closed loop of {@code concurrency} requests, or if that is 0, Poisson arrivals at {@code rate}. */
    record Load(double seconds, int concurrency, double rate) {}

    record Job(
            List<Partition> partitions,
            int replySize,
            int laneCount,
            Load load,
            String congestionControl,
            @Nullable Path credentials) {}

    private RooflineRoot() {}

    public static void main(String[] arguments) {
        while (true) {
            runJob(ChildProcess.readCommand(Job.class));
        }
    }

    private static void runJob(Job job) {
        EventLoopGroup eventLoops = new MultiThreadIoEventLoopGroup(
                job.laneCount(), new DefaultThreadFactory("lane", true), EpollIoHandler.newFactory());
        Credentials credentials = Credentials.load(job.credentials());
        // Partitions of one model share a payload, as they do in a real root.
        Map<Integer, ByteBuf> payloadBySize = Maps.toMap(
                Lists.transform(job.partitions(), Partition::requestSize),
                size -> Unpooled.wrappedBuffer(ByteBuffer.allocateDirect(size)));
        List<RooflineLane> lanes = Stream.generate(
                        () -> new RooflineLane(eventLoops.next(), job, payloadBySize, credentials))
                .limit(job.laneCount())
                .toList();
        ChildProcess.sendReply("connected");
        ChildProcess.readCommand(String.class);
        ChildProcess.sendReply(lanes.stream()
                .map(lane -> lane.sendLoad(job.load())
                        .orTimeout((long) job.load().seconds() + DRAIN_TIMEOUT_SECONDS, SECONDS))
                .toList()
                .stream()
                .flatMap(latencies -> latencies.join().stream())
                .toList());
        ChildProcess.readCommand(String.class);
        lanes.forEach(RooflineLane::close);
        var _ = eventLoops.shutdownGracefully();
    }
}
