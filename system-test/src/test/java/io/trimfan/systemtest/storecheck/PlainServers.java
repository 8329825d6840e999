package io.trimfan.systemtest.storecheck;

import static io.trimfan.systemtest.blackbox.Threads.sleepFor;

import io.trimfan.systemtest.blackbox.BlackBoxCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A Cluster of unsupervised servers that sync every write, as a user would run it. It loses acknowledged writes when a
 * primary returns with an old disk, so it shows that the check can fail.
 */
final class PlainServers implements StoreServers {
    private static final String OPTIONS = "--bind 127.0.0.1 --cluster-enabled yes --cluster-node-timeout 5000"
            + " --cluster-require-full-coverage no --appendonly yes --appendfsync always --repl-diskless-sync-delay 0"
            + " --repl-ping-replica-period 1";

    /** The Cluster bus listens on a server's port plus this. */
    private static final int BUS_PORT_OFFSET = 10_000;

    private final BlackBoxCluster cluster;
    private final int replicaCount;
    private final String uriQuery;
    private final Map<String, Integer> ports = new ConcurrentHashMap<>();
    private final Map<String, Process> processes = new ConcurrentHashMap<>();

    PlainServers(BlackBoxCluster cluster, int replicaCount, String uriQuery) {
        this.cluster = cluster;
        this.replicaCount = replicaCount;
        this.uriQuery = uriQuery;
    }

    @Override
    public List<String> prepareStore() {
        Runtime.getRuntime().addShutdownHook(new Thread(() -> processes.values().forEach(Process::destroyForcibly)));
        ServerCommands commands = new ServerCommands(cluster, this);
        List<String> arguments = new ArrayList<>(List.of("create"));
        for (String id : listServers()) {
            ports.put(id, findFreePort());
            restartServer(id);
            while (!commands.isAnswering(id) && processes.get(id).isAlive()) {
                sleepFor(Duration.ofMillis(100));
            }
            arguments.add(getAddress(id));
        }
        arguments.add("--cluster-replicas " + replicaCount);
        commands.manageCluster(String.join(" ", arguments));
        return List.of("--feature-store=redis://"
                + listServers().stream().map(this::getAddress).collect(Collectors.joining(","))
                + (uriQuery.isEmpty() ? "" : "?" + uriQuery));
    }

    @Override
    public List<String> listServers() {
        return IntStream.range(0, SHARD_COUNT * (1 + replicaCount))
                .mapToObj(index -> "store-" + index)
                .toList();
    }

    @Override
    public String getAddress(String id) {
        return "127.0.0.1:" + ports.get(id);
    }

    @Override
    public long getPid(String id) {
        Process process = processes.get(id);
        if (!process.isAlive()) {
            throw new IllegalStateException(id + " is not running");
        }
        return process.pid();
    }

    @Override
    public List<Long> listPids(String id) {
        return List.of(getPid(id));
    }

    // Leaves out nodes.conf, without which a plain server would never rejoin its Cluster.
    @Override
    public Path getDataDirectory(String id) {
        return cluster.getDirectory().resolve(id).resolve("appendonlydir");
    }

    @Override
    public void restartServer(String id) {
        Process previous = processes.get(id);
        if (previous != null) {
            previous.destroy();
            previous.onExit().join();
        }
        Path directory = getDataDirectory(id).getParent();
        String command = "%s --port %d %s".formatted(ServerCommands.findProgram("server"), ports.get(id), OPTIONS);
        try {
            processes.put(
                    id,
                    new ProcessBuilder(command.split(" "))
                            .directory(Files.createDirectories(directory).toFile())
                            .redirectErrorStream(true)
                            .redirectOutput(Redirect.appendTo(
                                    directory.resolve("server.log").toFile()))
                            .start());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Stays below the ephemeral ports, so that no connection takes a port while its server is down. */
    private static int findFreePort() {
        while (true) {
            int port = ThreadLocalRandom.current().nextInt(5000, 10_000);
            try (var _ = new ServerSocket(port);
                    var _ = new ServerSocket(port + BUS_PORT_OFFSET)) {
                return port;
            } catch (IOException _) {
                // In use: try another.
            }
        }
    }
}
