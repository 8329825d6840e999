package io.trimfan.bench.driver;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.net.HostAndPort;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.trimfan.bench.workload.Workload;
import io.trimfan.core.Json;
import io.trimfan.launcher.ClusterFile;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Path;
import java.util.List;

/**
 * The driver process. It reads a {@link Workload} to warm up with, and then for each trial a {@link Job} and the
 * trial's origin, each as one line of JSON. It writes an empty line after carrying out each.
 */
public final class DriverMain {
    private static final int CORES_PER_EVENT_LOOP = 4;
    private static final int MAX_EVENT_LOOPS = 8;

    record Job(DrivePlan plan, ClusterFile cluster, String logFile) {}

    private DriverMain() {}

    public static void main(String[] arguments) throws IOException {
        int threadCount =
                Math.clamp(Runtime.getRuntime().availableProcessors() / CORES_PER_EVENT_LOOP, 1, MAX_EVENT_LOOPS);
        EventLoopGroup eventLoops = new MultiThreadIoEventLoopGroup(
                threadCount, new DefaultThreadFactory("driver", true), EpollIoHandler.newFactory());
        BufferedReader input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
        DriverWarmUp.warmUp(Json.MAPPER.readValue(input.readLine(), Workload.class), eventLoops);
        System.out.println();
        for (String line = input.readLine(); line != null; line = input.readLine()) {
            Job job = Json.MAPPER.readValue(line, Job.class);
            List<HostAndPort> roots =
                    job.cluster().roots().stream().map(HostAndPort::fromString).toList();
            try (LoadDriver driver = new LoadDriver(
                    job.plan(), roots, job.cluster().loadCredentials(), eventLoops, Path.of(job.logFile()))) {
                driver.waitUntilConnected();
                // Promotes the long-lived objects now, so that no young collection under load copies them.
                System.gc();
                System.out.println();
                driver.sendTraffic(Double.parseDouble(input.readLine()));
            }
            System.out.println();
        }
    }
}
