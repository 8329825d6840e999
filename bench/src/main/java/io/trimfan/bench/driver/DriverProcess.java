package io.trimfan.bench.driver;

import static io.trimfan.core.TrimfanException.invalidArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.trimfan.bench.workload.Workload;
import io.trimfan.core.Json;
import io.trimfan.core.TrimfanException;
import io.trimfan.launcher.ClusterFile;
import io.trimfan.launcher.JavaCommand;
import io.trimfan.launcher.Processes;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/**
 * Controls a {@link DriverMain} process. The driver has a JVM of its own, so that the garbage and the JIT work of
 * loading, updating and checking cannot pause it, and so that the operating system accounts for its CPU.
 */
public final class DriverProcess implements AutoCloseable {
    // Almost nothing survives a young collection, so one thread is the quickest. See journal/checker.md.
    private static final List<String> JAVA_OPTIONS =
            List.of("-XX:-UseParallelGC", "-XX:+UseSerialGC", "-Xms384m", "-Xmn256m", "-XX:+AlwaysPreTouch");

    private final Process process;

    /** Starts the process, and returns once it has warmed up. */
    public DriverProcess(Workload workload) {
        List<String> command = JavaCommand.createChildCommand(DriverMain.class, JAVA_OPTIONS, List.of());
        process = Processes.startAttached(new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT));
        runCommand(workload);
    }

    public long getPid() {
        return process.pid();
    }

    /** Returns once the driver is connected to every root. */
    public void prepareTrial(DrivePlan plan, ClusterFile cluster, Path logFile) {
        if (cluster.roots().isEmpty()) {
            throw invalidArgument("the cluster file requires the key 'roots', with the HOST:PORT of each root");
        }
        runCommand(new DriverMain.Job(plan, cluster, logFile.toString()));
    }

    /** Runs the prepared trial with its warm-up ending at {@code origin}, and returns once its log is complete. */
    public void sendTraffic(double origin) {
        runCommand(origin);
    }

    private void runCommand(Object command) {
        try {
            process.getOutputStream().write(Json.toBytes(command));
            process.getOutputStream().write('\n');
            process.getOutputStream().flush();
            // Any other line is from the JVM, for example from a profiler.
            if (process.inputReader(UTF_8).lines().noneMatch(String::isEmpty)) {
                throw new EOFException("exit code " + process.onExit().join().exitValue());
            }
        } catch (IOException e) {
            throw new TrimfanException(
                    TrimfanException.Code.UNAVAILABLE, e, "the load driver failed: %s", e.getMessage());
        }
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }
}
