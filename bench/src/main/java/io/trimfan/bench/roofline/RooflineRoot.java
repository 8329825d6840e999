package io.trimfan.bench.roofline;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.trimfan.bench.driver.ChildProcess;
import io.trimfan.node.Credentials;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A {@link ChildProcess} that sends prebuilt payloads to one replica of every partition, and counts the replies. */
public final class RooflineRoot {
    private static final int DRAIN_TIMEOUT_SECONDS = 120;

    record Partition(int requestSize, List<String> leafAddresses) {}

    record Job(
            List<Partition> partitions,
            int replySize,
            int workerCount,
            String congestionControl,
            @Nullable Path credentials) {}

    private RooflineRoot() {}

    public static void main(String[] arguments) {
        while (true) {
            runJob(ChildProcess.readCommand(Job.class));
        }
    }

    private static void runJob(Job job) {
        Credentials credentials = Credentials.load(job.credentials());
        // Partitions of one model share a payload, as they do in a real root.
        Map<Integer, ByteBuf> payloadBySize = Maps.toMap(
                Lists.transform(job.partitions(), Partition::requestSize),
                size -> Unpooled.wrappedBuffer(ByteBuffer.allocateDirect(size)));
        runWorkers(
                EpollIoHandler.newFactory(),
                job.workerCount(),
                job.partitions().size(),
                eventLoop -> new RooflineWorker(eventLoop, job, payloadBySize, credentials));
    }

    /** Connects the workers, and sends the loads of one {@link MeasuredProcesses#measureLoads} call. */
    public static void runWorkers(
            IoHandlerFactory ioHandlers,
            int workerCount,
            int partitionCount,
            Function<EventLoop, RequestSender> workerFactory) {
        EventLoopGroup eventLoops =
                new MultiThreadIoEventLoopGroup(workerCount, new DefaultThreadFactory("worker", true), ioHandlers);
        Map<EventLoop, RequestSender> workers =
                Maps.toMap(Stream.generate(eventLoops::next).limit(workerCount).toList(), workerFactory::apply);
        ChildProcess.sendReply("connected");
        int loadCount = ChildProcess.readCommand(Integer.class);
        for (int index = 0; index < loadCount; index++) {
            Load load = ChildProcess.readCommand(Load.class);
            List<CompletableFuture<List<Double>>> results = workers.entrySet().stream()
                    .map(worker -> new LoadLoop(worker.getKey(), worker.getValue(), partitionCount, load)
                            .sendLoad()
                            .orTimeout((long) load.seconds() + DRAIN_TIMEOUT_SECONDS, SECONDS))
                    .toList();
            ChildProcess.sendReply(
                    results.stream().flatMap(result -> result.join().stream()).toList());
        }
        ChildProcess.readCommand(String.class);
        workers.values().forEach(RequestSender::close);
        var _ = eventLoops.shutdownGracefully();
    }
}
