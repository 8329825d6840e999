package io.trimfan.store.valkey;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.base.Splitter;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.trimfan.node.PortAllocator;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** A real server process on a loopback port. */
public final class ValkeyServer implements AutoCloseable {
    public static final Duration TIMEOUT = Duration.ofSeconds(60);

    private final List<String> command = new ArrayList<>();
    private final Path logFile;
    private final int port;
    private Process process;

    public ValkeyServer(Path directory, String... arguments) throws IOException {
        port = findFreePort();
        logFile = Files.createDirectories(directory).resolve("server.log");
        command.addAll(List.of(findExecutable().toString(), "--port", Integer.toString(port)));
        command.addAll(List.of("--bind", "127.0.0.1", "--dir", directory.toString(), "--save", ""));
        command.addAll(List.of("--appendonly", "yes", "--appendfsync", "always", "--repl-diskless-sync-delay", "0"));
        command.addAll(List.of(arguments));
        startProcess();
    }

    static int findFreePort() {
        return PortAllocator.reservePortUntilExit();
    }

    /** The build runs these tests once with each server. */
    static Path findExecutable() {
        String name = System.getProperty("trimfan.test.server", "redis-server");
        Optional<Path> executable = Splitter.on(File.pathSeparator)
                .splitToStream(System.getenv("PATH"))
                .map(directory -> Path.of(directory, name))
                .filter(Files::isExecutable)
                .findFirst();
        String message = name + " is not on PATH";
        if (!Boolean.parseBoolean(System.getenv("TRIMFAN_REQUIRE_VALKEY"))) {
            assumeTrue(executable.isPresent(), message);
        }
        return executable.orElseThrow(() -> new AssertionError("TRIMFAN_REQUIRE_VALKEY=true, but " + message));
    }

    int getPort() {
        return port;
    }

    public String getUri() {
        return "valkey://127.0.0.1:" + port;
    }

    /** Takes effect at the next start. */
    void addArguments(String arguments) {
        command.addAll(Splitter.on(' ').splitToList(arguments));
    }

    void startProcess() throws IOException {
        process = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(logFile.toFile())
                .start();
        await().atMost(TIMEOUT)
                .pollInterval(Duration.ofMillis(20))
                .failFast(() -> assertThat(process.isAlive())
                        .as(Files.readString(logFile))
                        .isTrue())
                .until(() -> Files.readString(logFile).contains("Ready to accept connections"));
    }

    void killProcess() {
        process.destroyForcibly().onExit().join();
    }

    /** Returns the directory of a copy of the append-only files. */
    Path copyData() throws IOException {
        Path backup = Files.createTempDirectory(logFile.getParent(), "backup");
        copyFiles(logFile.resolveSibling("appendonlydir"), backup);
        return backup;
    }

    /** Kills the server, and starts it with the append-only files in {@code backup}. */
    void restartWithData(Path backup) throws IOException {
        killProcess();
        Path data = logFile.resolveSibling("appendonlydir");
        MoreFiles.deleteDirectoryContents(data, RecursiveDeleteOption.ALLOW_INSECURE);
        copyFiles(backup, data);
        startProcess();
    }

    private static void copyFiles(Path source, Path target) throws IOException {
        for (Path file : MoreFiles.listFiles(source)) {
            Files.copy(file, target.resolve(file.getFileName()));
        }
    }

    void stopReplication() throws IOException {
        runOkCommand("ACL SETUSER default -psync -sync");
        assertThat(runCommand("CLIENT KILL TYPE replica")).isEqualTo(":1");
    }

    /** SYNC stays denied, because a replica that falls back on it has no replication offset. */
    void resumeReplication() throws IOException {
        runOkCommand("ACL SETUSER default +psync");
    }

    void runOkCommand(String inlineCommand) throws IOException {
        assertThat(runCommand(inlineCommand)).isEqualTo("+OK");
    }

    void waitUntilReplyContains(String inlineCommand, String expectedText) {
        await().atMost(TIMEOUT).until(() -> runCommand(inlineCommand), reply -> reply.contains(expectedText));
    }

    void sendSignal(String signal) throws IOException {
        new ProcessBuilder("sh", "-c", "kill -%s %d".formatted(signal, process.pid()))
                .start()
                .onExit()
                .join();
    }

    /** Runs an inline command, and returns its reply's bulk string, or else its first line. */
    String runCommand(String inlineCommand) throws IOException {
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
            socket.getOutputStream().write((inlineCommand + "\r\n").getBytes(UTF_8));
            InputStream reply = socket.getInputStream();
            StringBuilder header = new StringBuilder();
            for (int character = reply.read(); character != '\n' && character != -1; character = reply.read()) {
                header.append((char) character);
            }
            String line = header.toString().strip();
            if (!line.matches("\\$\\d+")) {
                return line;
            }
            return new String(reply.readNBytes(Integer.parseInt(line.substring(1))), UTF_8);
        }
    }

    void waitForReply(String inlineCommand, String expectedPrefix) {
        await().atMost(TIMEOUT).until(() -> runCommand(inlineCommand), reply -> reply.startsWith(expectedPrefix));
    }

    @Override
    public void close() {
        killProcess();
    }
}
