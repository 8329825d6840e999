package io.trimfan.launcher;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.MoreFiles;
import com.google.common.util.concurrent.Uninterruptibles;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.node.PortAllocator;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.apache.commons.io.FileUtils;

/** Controls the process of one node. Its only state is in files, so any launcher can control it. Thread-safe. */
final class NodeProcess {
    /** A publisher first reads every candidate, and a leaf loads its tables. */
    private static final Duration START_TIMEOUT = Duration.ofMinutes(10);

    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
    private static final int LOG_TAIL_BYTES = 16_384;
    private static final int LOG_TAIL_LINES = 15;

    private final Node node;
    private final Path pidFile;
    private final Path logFile;

    NodeProcess(Node node, ClusterDirectory directory) {
        this.node = node;
        this.pidFile = directory.getPidFile(node.id());
        this.logFile = directory.getLogFile(node.id());
    }

    Node getNode() {
        return node;
    }

    /** Runs {@code command} unless the node is already running. */
    synchronized void start(List<String> command, boolean detached) {
        FileLocks.runLocked(pidFile.resolveSibling(node.id() + ".lock"), () -> startUnlessRunning(command, detached));
    }

    private void startUnlessRunning(List<String> command, boolean detached) {
        if (isRunning()) {
            return;
        }
        // Otherwise the program that holds the port could answer the readiness probe.
        for (int port : node.ports()) {
            if (!PortAllocator.isFree(port)) {
                throw new TrimfanException(
                        Code.UNAVAILABLE, "cannot start %s: another process listens on its port %d", node.id(), port);
            }
        }
        ProcessBuilder builder = new ProcessBuilder(command)
                .redirectInput(new File("/dev/null"))
                .redirectOutput(Redirect.appendTo(logFile.toFile()))
                .redirectErrorStream(true);
        // If this launcher is killed before it writes the new PID, the old one would hide the process.
        FileUtils.deleteQuietly(pidFile.toFile());
        Process process = detached ? Processes.startDetached(builder) : Processes.startAttached(builder);
        try {
            YamlFiles.write(pidFile, ProcessIdentity.of(process.pid()));
        } catch (UncheckedIOException e) {
            process.destroyForcibly();
            throw e;
        }
    }

    void waitUntilReady(BooleanSupplier readiness) {
        ProcessIdentity identity = readIdentity().orElseThrow();
        boolean finished = waitUntil(() -> identity.findProcess().isEmpty() || readiness.getAsBoolean(), START_TIMEOUT);
        if (!finished || !isRunning()) {
            throw new TrimfanException(
                    Code.UNAVAILABLE,
                    "%s %s %s. The end of %s:%n%s",
                    node.role(),
                    node.id(),
                    finished ? "exited during start-up" : "is not ready after " + START_TIMEOUT.toSeconds() + " s",
                    logFile,
                    readLogTail());
        }
    }

    /** Sends SIGTERM, on which a node drains, and SIGKILL if it has not exited within the timeout. */
    void stop() {
        Optional<ProcessIdentity> identity = readIdentity();
        identity.flatMap(ProcessIdentity::findProcess).ifPresent(ProcessHandle::destroy);
        sendSignal(Signal.CONT);
        if (!waitUntilExited(identity)) {
            kill();
        }
    }

    /** Sends SIGKILL and returns once the process has exited. */
    synchronized void kill() {
        Optional<ProcessIdentity> identity = readIdentity();
        identity.flatMap(ProcessIdentity::findProcess).ifPresent(process -> {
            process.destroyForcibly();
            if (!waitUntilExited(identity)) {
                throw new TrimfanException(
                        Code.DEADLINE_EXCEEDED, "%s (pid %d) still runs after SIGKILL", node.id(), process.pid());
            }
        });
    }

    // Keeps one identity, because a search by log file misses an exiting process before its sockets are closed.
    private static boolean waitUntilExited(Optional<ProcessIdentity> identity) {
        return waitUntil(() -> identity.flatMap(ProcessIdentity::findProcess).isEmpty(), STOP_TIMEOUT);
    }

    /** Sends a signal that {@link ProcessHandle} cannot send. Does nothing if the process has exited. */
    void sendSignal(Signal signal) {
        findProcess().ifPresent(process -> signal.sendTo(process.pid()));
    }

    Optional<Long> findPid() {
        return readIdentity().map(ProcessIdentity::pid);
    }

    boolean isRunning() {
        return findProcess().isPresent();
    }

    /** Returns the node's latest process, which may have exited. */
    Optional<ProcessIdentity> readIdentity() {
        try {
            ProcessIdentity identity = YamlFiles.read(pidFile, ProcessIdentity.class);
            return belongsToOtherCluster(identity) ? ProcessIdentity.findByLogFile(logFile) : Optional.of(identity);
        } catch (TrimfanException | UncheckedIOException _) {
            // The PID file is missing or damaged. The node may still run, and must not be left behind or started twice.
            return ProcessIdentity.findByLogFile(logFile);
        }
    }

    /** A copy of a running cluster's directory has the original's PID files. */
    private boolean belongsToOtherCluster(ProcessIdentity identity) {
        try {
            Path output = Files.readSymbolicLink(Path.of("/proc", Long.toString(identity.pid()), "fd", "1"));
            ClusterDirectory owner =
                    new ClusterDirectory(output.resolve("../..").normalize());
            return owner.getLogFile(node.id()).equals(output)
                    && !Files.isSameFile(owner.getPidFile(node.id()), pidFile);
        } catch (IOException _) {
            return false;
        }
    }

    private Optional<ProcessHandle> findProcess() {
        return readIdentity().flatMap(ProcessIdentity::findProcess);
    }

    /** Returns the last lines, without stack frames, which would displace the messages. */
    String readLogTail() {
        try {
            long offset = Math.max(0, Files.size(logFile) - LOG_TAIL_BYTES);
            List<String> lines = MoreFiles.asByteSource(logFile)
                    .slice(offset, LOG_TAIL_BYTES)
                    .asCharSource(UTF_8)
                    .read()
                    .lines()
                    .filter(line -> !line.startsWith("\t"))
                    .toList();
            return String.join("\n", lines.subList(Math.max(0, lines.size() - LOG_TAIL_LINES), lines.size()))
                    .indent(2)
                    .stripTrailing();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static boolean waitUntil(BooleanSupplier condition, Duration timeout) {
        long startNanos = System.nanoTime();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - startNanos > timeout.toNanos()) {
                return false;
            }
            Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
        }
        return true;
    }
}
