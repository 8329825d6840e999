package io.trimfan.systemtest.blackbox;

import com.fasterxml.jackson.databind.JsonNode;
import io.trimfan.systemtest.blackbox.Commands.CommandResult;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** A local cluster, reached only through the command line, HTTP and signals. This package uses no trimfan code. */
public class BlackBoxCluster {
    private final Path executable;
    private final Path directory;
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
        Commands.sendSignal(signal, ids.stream().map(this::getPid).toList());
    }

    /** Throws if the node has exited, because its PID may then belong to another process. */
    public long getPid(String id) {
        return processes
                .get(id)
                .filter(ProcessHandle::isAlive)
                .orElseThrow(() -> new IllegalStateException(id + " is not running"))
                .pid();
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
        return JsonText.parse(Commands.runProcess(createJsonCommand(command, files)));
    }

    public CommandResult tryCommand(String command, Path... files) {
        return Commands.tryProcess(createJsonCommand(command, files));
    }

    public Path writeJsonFile(String name, Object content) {
        return JsonText.writeFile(directory.resolve(name), content);
    }

    public Call sendPost(String root, String path, String body) {
        return HttpCalls.sendRequest(root, HttpCalls.createPost(getAddress(root), path, body));
    }

    public String getAddress(String id) {
        return nodes.get(id).required("address").asText();
    }

    /** Returns the value of {@code series}, which is a metric's name and labels. */
    public double readMetric(String address, String series) {
        return HttpCalls.parseMetric(HttpCalls.sendRequest(address, HttpCalls.createGet(address, "/metrics")), series)
                .findFirst()
                .orElseThrow(() -> new IllegalStateException("%s has no metric %s".formatted(address, series)));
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
        Commands.runProcess(builder);
    }

    private ProcessBuilder createJsonCommand(String command, Path... files) {
        ProcessBuilder builder = createCommand(command, files);
        builder.command().add("--json");
        return builder;
    }

    private ProcessBuilder createCommand(String command, Path... files) {
        return Commands.createTrimfanCommand(executable, directory.resolve("cluster/cluster.yaml"), command, files);
    }
}
