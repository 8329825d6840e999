package io.trimfan.bench.driver;

import static io.trimfan.core.TrimfanException.invalidArgument;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.trimfan.bench.workload.Workload;
import io.trimfan.client.ClientCounts;
import io.trimfan.core.NativeFunctions;
import io.trimfan.launcher.ClusterFile;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/**
 * Runs a {@link LoadDriver} in a JVM of its own, so that the garbage and the JIT work of loading, updating and checking
 * cannot pause it, and so that the operating system accounts for its CPU.
 */
public final class DriverProcess implements AutoCloseable {
    private static final int CORES_PER_EVENT_LOOP = 4;
    private static final int MAX_EVENT_LOOPS = 8;
    private static final int PRIO_PROCESS = 0;
    private static final int NICENESS = -15;

    /** {@code seconds} of traffic followed the warm-up. */
    public record TrafficSummary(double seconds, ClientCounts counts) {}

    private static final RateShare END_OF_SHARES = new RateShare(Double.POSITIVE_INFINITY, 0);

    private record Job(DrivePlan plan, ClusterFile cluster, String logFile) {}

    private final ChildProcess process = new ChildProcess(
            DriverProcess.class, "-Xms768m", "-Xmn256m", "-XX:+AlwaysPreTouch", "-XX:+UseTransparentHugePages");

    // Guarded by this.
    private boolean isSending;

    /** Starts the process with {@code threadCount} event loops, and returns once it has warmed up. */
    public DriverProcess(Workload workload, int threadCount) {
        process.sendCommand(threadCount);
        runCommand(workload);
    }

    /** Leaves most cores to a cluster on the same machine. */
    public static int getDefaultThreadCount() {
        return Math.clamp(Runtime.getRuntime().availableProcessors() / CORES_PER_EVENT_LOOP, 1, MAX_EVENT_LOOPS);
    }

    /** The child's side of the constructor, {@link #prepareTrial} and {@link #sendTraffic}. */
    public static void main(String[] arguments) throws IOException, InterruptedException {
        int threadCount = ChildProcess.readCommand(Integer.class);
        EventLoopGroup eventLoops = new MultiThreadIoEventLoopGroup(
                threadCount, new DefaultThreadFactory("driver", true), EpollIoHandler.newFactory());
        DriverWarmUp.warmUp(ChildProcess.readCommand(Workload.class), eventLoops);
        // After the warm-up, which would otherwise starve a cluster that is starting on this machine.
        raisePriority();
        ChildProcess.sendReply("idle");
        while (true) {
            Job job = ChildProcess.readCommand(Job.class);
            TrafficSummary summary;
            Thread shareReader;
            try (LoadDriver driver = new LoadDriver(
                    job.plan(),
                    job.cluster().roots(),
                    job.cluster().loadCredentials(),
                    eventLoops,
                    Path.of(job.logFile()))) {
                driver.waitUntilConnected();
                // Promotes the long-lived objects now, so that no young collection under load copies them.
                System.gc();
                ChildProcess.sendReply("connected");
                double origin = ChildProcess.readCommand(Double.class);
                shareReader = Thread.ofPlatform().name("shares").daemon().start(() -> readShares(driver));
                double seconds = driver.sendTraffic(origin);
                driver.waitForResponses();
                summary = new TrafficSummary(seconds, driver.getClientCounts());
            }
            ChildProcess.sendReply(summary);
            shareReader.join();
        }
    }

    private static void readShares(LoadDriver driver) {
        Stream.generate(() -> ChildProcess.readCommand(RateShare.class))
                .takeWhile(share -> !share.equals(END_OF_SHARES))
                .forEach(driver::addShare);
    }

    /**
     * Beside an overloaded cluster's hundreds of threads, the driver would get too little CPU time to keep its schedule.
     * On Linux, niceness belongs to a thread, and new threads inherit it. Without CAP_SYS_NICE this has no effect.
     */
    private static void raisePriority() throws IOException {
        MethodHandle setPriority =
                NativeFunctions.linkFunction("setpriority", FunctionDescriptor.ofVoid(JAVA_INT, JAVA_INT, JAVA_INT));
        try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
            for (Path thread : threads) {
                try {
                    setPriority.invokeExact(
                            PRIO_PROCESS, Integer.parseInt(thread.getFileName().toString()), NICENESS);
                } catch (Throwable e) {
                    throw new LinkageError("cannot call setpriority", e);
                }
            }
        }
    }

    public long getPid() {
        return process.getHandle().pid();
    }

    /** Returns once the driver is connected to every root. */
    public void prepareTrial(DrivePlan plan, ClusterFile cluster, Path logFile) {
        if (cluster.roots().isEmpty()) {
            throw invalidArgument("the cluster file requires the key 'roots', with the HOST:PORT of each root");
        }
        runCommand(new Job(plan, cluster, logFile.toString()));
    }

    /** Runs the prepared trial with its warm-up ending at {@code origin}, and returns once its log is complete. */
    public TrafficSummary sendTraffic(double origin) {
        synchronized (this) {
            process.sendCommand(origin);
            isSending = true;
        }
        TrafficSummary summary = process.readReply(TrafficSummary.class);
        synchronized (this) {
            isSending = false;
            process.sendCommand(END_OF_SHARES);
        }
        return summary;
    }

    /** Thread-safe. Has no effect outside {@link #sendTraffic}. */
    public synchronized void addShare(RateShare share) {
        if (isSending) {
            process.sendCommand(share);
        }
    }

    private void runCommand(Object command) {
        process.sendCommand(command);
        process.readReply(String.class);
    }

    @Override
    public void close() {
        process.close();
    }
}
