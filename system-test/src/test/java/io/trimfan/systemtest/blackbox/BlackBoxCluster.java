package io.trimfan.systemtest.blackbox;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A local cluster, reached only through the command line, HTTP and signals. This package uses no trimfan code. */
public class BlackBoxCluster {
    /** Longer than any pause, so a call that times out would never have been answered. */
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(30);

    public record CommandResult(int exitCode, String output, String error) {}

    private final Path executable;
    private final Path directory;
    private final HttpClient httpClient =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final Map<String, JsonNode> nodes = new ConcurrentHashMap<>();
    private final Map<String, Optional<ProcessHandle>> processes = new ConcurrentHashMap<>();

    public BlackBoxCluster(Path executable, Path directory) {
        this.executable = executable;
        this.directory = directory;
    }

    /** Returns the environment variables of a command that restarts {@code nodeId}, or acts on all nodes if null. */
    protected Map<String, String> getEnvironment(String nodeId) {
        return Map.of();
    }

    /** Starts every node that is not running. */
    public void startNodes(List<String> options) {
        runClusterCommand("start", options, null);
        readNodes();
    }

    /** Stops the node with SIGTERM if it is running, and starts it. */
    public void restartNode(String id) {
        runClusterCommand("restart", List.of("--node", id), id);
        readNodes();
    }

    public void stopNodes() {
        runClusterCommand("stop", List.of(), null);
    }

    public void sendSignal(String signal, List<String> ids) {
        signalProcesses(signal, ids.stream().map(this::getPid).toList());
    }

    public void signalProcesses(String signal, List<Long> pids) {
        String operands = pids.stream().map(String::valueOf).collect(Collectors.joining(" "));
        checkSuccess(runProcess(new ProcessBuilder("sh", "-c", "kill -s " + signal + " " + operands)));
    }

    /** Throws if the node has exited, because its PID may then belong to another process. */
    public long getPid(String id) {
        return processes
                .get(id)
                .filter(ProcessHandle::isAlive)
                .orElseThrow(() -> new IllegalStateException(id + " is not running"))
                .pid();
    }

    public Path getDataDirectory(String id) {
        return Path.of(nodes.get(id).required("data_directory").asText());
    }

    public List<String> listNodes(String role) {
        return nodes.keySet().stream()
                .filter(id -> nodes.get(id).required("role").asText().equals(role))
                .sorted()
                .toList();
    }

    public Path getDirectory() {
        return directory;
    }

    /** Runs {@code command}, whose words are separated by spaces, on {@code files}, and returns its JSON output. */
    public JsonNode runCommand(String command, Path... files) {
        CommandResult result = tryCommand(command, files);
        checkSuccess(result);
        return JsonText.parse(result.output);
    }

    public CommandResult tryCommand(String command, Path... files) {
        ProcessBuilder builder = createCommand(command);
        Stream.of(files).map(Path::toString).forEach(builder.command()::add);
        builder.command().add("--json");
        return runProcess(builder);
    }

    public Path writeJsonFile(String name, Object content) {
        try {
            return Files.writeString(directory.resolve(name), JsonText.toText(content));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public Call sendPost(String root, String path, String body) {
        HttpRequest request = createRequest(getAddress(root), path)
                .header("Content-Type", "application/json")
                .POST(BodyPublishers.ofString(body))
                .build();
        long startNanos = System.nanoTime();
        try {
            HttpResponse<String> response = httpClient.send(request, BodyHandlers.ofString());
            return new Call(root, startNanos, System.nanoTime(), response.statusCode(), response.body());
        } catch (IOException | InterruptedException e) {
            return new Call(root, startNanos, System.nanoTime(), 0, e.toString());
        }
    }

    public String getAddress(String id) {
        return nodes.get(id).required("address").asText();
    }

    /** Returns the value of {@code series}, which is a metric's name and labels. */
    public double readMetric(String address, String series) {
        return httpClient
                .sendAsync(createRequest(address, "/metrics").build(), BodyHandlers.ofString())
                .join()
                .body()
                .lines()
                .filter(line -> line.startsWith(series + " "))
                .mapToDouble(line -> Double.parseDouble(line.substring(series.length())))
                .findFirst()
                .orElseThrow(() -> new IllegalStateException("%s has no metric %s".formatted(address, series)));
    }

    private static HttpRequest.Builder createRequest(String address, String path) {
        return HttpRequest.newBuilder(URI.create("http://" + address + path)).timeout(CALL_TIMEOUT);
    }

    private synchronized void readNodes() {
        runCommand("cluster status --directory", directory.resolve("cluster"))
                .required("nodes")
                .forEach(node -> {
                    String id = node.required("id").asText();
                    nodes.put(id, node);
                    processes.put(
                            id,
                            node.required("running").asBoolean()
                                    ? ProcessHandle.of(node.required("pid").asLong())
                                    : Optional.empty());
                });
    }

    private void runClusterCommand(String action, List<String> options, String nodeId) {
        ProcessBuilder builder = createCommand("cluster " + action + " --directory");
        builder.command().add(directory.resolve("cluster").toString());
        builder.command().addAll(options);
        builder.environment().putAll(getEnvironment(nodeId));
        checkSuccess(runProcess(builder));
    }

    private ProcessBuilder createCommand(String command) {
        ProcessBuilder builder = new ProcessBuilder(executable.toString());
        builder.command().addAll(List.of(command.split(" ")));
        builder.environment()
                .put(
                        "TRIMFAN_CLUSTER",
                        directory.resolve("cluster/cluster.yaml").toString());
        // A command's optimizing compiler would only take CPU time from the nodes.
        builder.environment().put("TRIMFAN_CLI_JAVA_OPTIONS", "-XX:TieredStopAtLevel=1");
        return builder;
    }

    public CommandResult runProcess(ProcessBuilder builder) {
        try {
            Path output = Files.createTempFile(directory, "command", ".out");
            Path error = Files.createTempFile(directory, "command", ".err");
            int exitCode = builder.redirectOutput(output.toFile())
                    .redirectError(error.toFile())
                    .start()
                    .onExit()
                    .join()
                    .exitValue();
            CommandResult result = new CommandResult(exitCode, Files.readString(output), Files.readString(error));
            Files.delete(output);
            Files.delete(error);
            return result;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void checkSuccess(CommandResult result) {
        if (result.exitCode != 0) {
            throw new IllegalStateException(
                    "the command exited with code %d: %s".formatted(result.exitCode, result.error));
        }
    }
}
