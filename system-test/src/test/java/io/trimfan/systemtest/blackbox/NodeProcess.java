package io.trimfan.systemtest.blackbox;

import io.trimfan.systemtest.blackbox.Network.Host;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** One node on its own host, across its restarts. */
public final class NodeProcess {
    private static final Duration START_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(60);
    private static final Duration GET_TIMEOUT = Duration.ofSeconds(2);

    /** Nodes restart often and carry little load, so the optimizing compiler would use most of the CPU time. */
    private static final String JAVA_OPTIONS =
            "-XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2 -Xms64m -Xmx768m -Djava.io.tmpdir=/run";

    /** The executable, and the directory with the logs and {@code secrets/admin.json}. */
    public record Installation(Path executable, Path directory) {
        public Path getCredentialsFile() {
            return directory.resolve("secrets/admin.json");
        }

        /** Runs {@code admin COMMAND OPTIONS} without a cluster, unless this is an earlier release that needs no such step. */
        public void runCreationStep(String command, String options) {
            if (runAdminCommand("--help").contains(command)) {
                var _ = runAdminCommand(command + " " + options);
            }
        }

        private String runAdminCommand(String arguments) {
            ProcessBuilder builder = Commands.createTrimfanCommand(executable, directory, "admin " + arguments);
            builder.environment().remove("TRIMFAN_CLUSTER");
            return Commands.runProcess(builder);
        }
    }

    private final Installation installation;
    private final String name;
    private final Host host;
    private final int httpPort;
    private final List<String> arguments;
    private Path executable;
    private Process process;
    private boolean isPaused;
    private String zone = "";
    private String javaOptions = JAVA_OPTIONS;

    /** The words of {@code command} are separated by spaces, and the first is the role. */
    public NodeProcess(Installation installation, String name, Host host, int httpPort, String command) {
        this.installation = installation;
        executable = installation.executable;
        this.name = name;
        this.host = host;
        this.httpPort = httpPort;
        arguments = List.of(command.split(" "));
    }

    public Host getHost() {
        return host;
    }

    public String getHttpAddress() {
        return host.address() + ":" + httpPort;
    }

    /** Whether the check has started the node and not stopped it. Throws if the node has exited by itself. */
    public boolean isStarted() {
        if (hasExited()) {
            throw new IllegalStateException("%s exited by itself with code %d".formatted(name, process.exitValue()));
        }
        return process != null;
    }

    public boolean hasExited() {
        return process != null && !process.isAlive();
    }

    public boolean isRunning() {
        return isStarted() && !isPaused;
    }

    public String getZone() {
        return zone;
    }

    /** Takes effect at the next start. The zone is passed in the environment, which an earlier release ignores. */
    public void setZone(String zone) {
        this.zone = zone;
    }

    /** Takes effect at the next start, unless the check's own environment has options for the role. */
    public void setJavaOptions(String javaOptions) {
        this.javaOptions = javaOptions;
    }

    /** Takes effect at the next start. */
    public void setExecutable(Path executable) {
        this.executable = executable;
    }

    /** Starts the node with additional {@code options}, unless it is started. */
    public void start(String... options) {
        start(Map.of(), options);
    }

    /** Starts the node with libfaketime, which shifts its wall clock by {@code offset} until it exits. */
    public void startWithClockOffset(Duration offset) {
        start(Map.of(
                "LD_PRELOAD", "/usr/$LIB/faketime/libfaketime.so.1",
                "FAKETIME", "%+d".formatted(offset.toSeconds()),
                "FAKETIME_DONT_FAKE_MONOTONIC", "1",
                "FAKETIME_FORCE_MONOTONIC_FIX", "0"));
    }

    /** Whether libfaketime is loaded. A missing library is only a warning of the dynamic linker. */
    public boolean hasClockOffset() {
        return Commands.tryProcess(new ProcessBuilder(
                                "grep", "-q", "libfaketime", "/proc/%d/maps".formatted(process.pid())))
                        .exitCode()
                == 0;
    }

    private void start(Map<String, String> environment, String... options) {
        if (isStarted()) {
            return;
        }
        ProcessBuilder builder =
                new ProcessBuilder("nsenter", "--net=/run/netns/" + host.name(), executable.toString());
        builder.command().addAll(arguments);
        builder.command().addAll(List.of("--host=0.0.0.0", "--credentials=" + installation.getCredentialsFile()));
        builder.command().addAll(List.of(options));
        builder.environment()
                .putIfAbsent(
                        "TRIMFAN_%s_JAVA_OPTIONS".formatted(arguments.getFirst().toUpperCase(Locale.ROOT)),
                        javaOptions);
        builder.environment().put("TRIMFAN_ZONE", zone);
        builder.environment().putAll(environment);
        process = Commands.startProcess(builder.redirectErrorStream(true)
                .redirectOutput(Redirect.appendTo(
                        installation.directory.resolve(name + ".log").toFile())));
    }

    public void kill() {
        if (process != null) {
            process.destroyForcibly();
            waitForExit();
        }
    }

    public void terminate() {
        process.destroy();
        waitForExit();
    }

    /** Sends SIGSTOP or SIGCONT, if the node is started. */
    public void setPaused(boolean isPaused) {
        if (isStarted() && isPaused != this.isPaused) {
            Commands.sendSignal(isPaused ? "STOP" : "CONT", List.of(process.pid()));
            this.isPaused = isPaused;
        }
    }

    /** Runs {@code action} while all of the node's threads share one core. */
    public void runOnOneCore(Runnable action) {
        String pid = Long.toString(process.pid());
        String output = Commands.runProcess(new ProcessBuilder("taskset", "--cpu-list", "--pid", pid));
        String cores = output.substring(output.lastIndexOf(' ')).strip();
        Commands.runCommand("taskset --all-tasks --cpu-list --pid %s %s".formatted(cores.split("[,-]", 2)[0], pid));
        try {
            action.run();
        } finally {
            Commands.runCommand("taskset --all-tasks --cpu-list --pid %s %s".formatted(cores, pid));
        }
    }

    public Call sendGet(String path) {
        return HttpCalls.sendRequest(
                name, HttpCalls.createGet(getHttpAddress(), path).timeout(GET_TIMEOUT));
    }

    /** Waits until {@code path} answers with status 200. */
    public void waitForEndpoint(String path) {
        if (!Threads.waitUntil(() -> isStarted() && sendGet(path).isSuccessful(), START_TIMEOUT)) {
            throw new IllegalStateException(
                    "%s still fails after %d s: %s".formatted(path, START_TIMEOUT.toSeconds(), sendGet(path)));
        }
    }

    private void waitForExit() {
        try {
            if (!process.waitFor(EXIT_TIMEOUT)) {
                throw new IllegalStateException(
                        "%s did not exit within %d s".formatted(name, EXIT_TIMEOUT.toSeconds()));
            }
        } catch (InterruptedException e) {
            throw new IllegalStateException(e);
        }
        process = null;
        isPaused = false;
    }

    @Override
    public String toString() {
        return name;
    }
}
