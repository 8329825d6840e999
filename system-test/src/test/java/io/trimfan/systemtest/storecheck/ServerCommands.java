package io.trimfan.systemtest.storecheck;

import static io.trimfan.systemtest.blackbox.Threads.sleepFor;

import io.trimfan.systemtest.blackbox.BlackBoxCluster;
import io.trimfan.systemtest.blackbox.BlackBoxCluster.CommandResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What an operator does with valkey-cli or redis-cli. */
record ServerCommands(BlackBoxCluster cluster, StoreServers servers) {
    private static final Pattern SLOT_RANGE = Pattern.compile(" (\\d+)(?:-(\\d+))?");

    record Shard(String primary, List<String> replicas, Set<Integer> slots) {
        List<String> listServers() {
            return Stream.concat(Stream.of(primary), replicas.stream()).toList();
        }
    }

    /** Returns {@code valkey-SUFFIX} if it is on PATH, and otherwise {@code redis-SUFFIX}, as the launcher chooses. */
    static String findProgram(String suffix) {
        boolean hasValkey = Pattern.compile(":")
                .splitAsStream(System.getenv("PATH"))
                .anyMatch(directory -> Files.isExecutable(Path.of(directory, "valkey-" + suffix)));
        return (hasValkey ? "valkey-" : "redis-") + suffix;
    }

    /** Returns whether {@code condition} became true within {@code timeout}. */
    static boolean waitUntil(BooleanSupplier condition, Duration timeout) {
        long endNanos = System.nanoTime() + timeout.toNanos();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() > endNanos) {
                return false;
            }
            sleepFor(Duration.ofMillis(250));
        }
        return true;
    }

    /** Returns the reply to {@code command}, whose words are separated by spaces, or nothing if there was none. */
    String sendCommand(String id, String command) {
        return runClient(5, "-u redis://%s %s".formatted(servers.getAddress(id), command))
                .output()
                .strip();
    }

    /** Runs a subcommand of {@code --cluster}. */
    void manageCluster(String arguments) {
        CommandResult result = runClient(120, "--cluster " + arguments + " --cluster-yes");
        if (result.exitCode() != 0) {
            String output = result.output() + result.error();
            throw new IllegalStateException("'--cluster %s' exited with code %d: %s"
                    .formatted(arguments, result.exitCode(), output.substring(Math.max(0, output.length() - 600))));
        }
    }

    boolean isAnswering(String id) {
        return sendCommand(id, "PING").equals("PONG");
    }

    boolean isPrimary(String id) {
        return sendCommand(id, "ROLE").startsWith("master");
    }

    /** Whether every server answers and knows all the others as members of shards, and every replica is in sync. */
    boolean isStoreHealthy() {
        List<String> ids = servers.listServers();
        return ids.stream().allMatch(this::isAnswering)
                && ids.stream()
                                .filter(id ->
                                        sendCommand(id, "INFO replication").contains("master_link_status:up"))
                                .count()
                        == ids.size() - StoreServers.SHARD_COUNT
                && ids.stream().allMatch(id -> sendCommand(id, "CLUSTER INFO").contains("cluster_state:ok"))
                && ids.stream().allMatch(this::knowsAllServers)
                && listShards().stream()
                        .allMatch(shard -> shard.listServers().size() * StoreServers.SHARD_COUNT == ids.size());
    }

    List<Shard> listShards() {
        List<Shard> shards = new ArrayList<>();
        List<String> ids = servers.listServers();
        List<String> roles = ids.stream().map(id -> sendCommand(id, "ROLE")).toList();
        for (String id : ids) {
            if (roles.get(ids.indexOf(id)).startsWith("master")) {
                String replicaRole = "slave\n" + servers.getAddress(id).replace(':', '\n') + "\n";
                List<String> replicas = ids.stream()
                        .filter(other -> roles.get(ids.indexOf(other)).startsWith(replicaRole))
                        .toList();
                shards.add(new Shard(id, replicas, readSlots(id)));
            }
        }
        return shards;
    }

    private boolean knowsAllServers(String id) {
        List<String> members = sendCommand(id, "CLUSTER NODES")
                .lines()
                .filter(line -> !line.matches(".*\\bfail\\b.*") && line.contains(" connected"))
                .toList();
        return servers.listServers().stream()
                .allMatch(other ->
                        members.stream().anyMatch(line -> line.contains(" " + servers.getAddress(other) + "@")));
    }

    /** Returns the end of the server's own line of CLUSTER NODES, which lists its slots and imports. */
    String readSlotText(String id) {
        return sendCommand(id, "CLUSTER NODES")
                .lines()
                .filter(line -> line.contains("myself"))
                .map(line -> line.substring(line.indexOf("connected")))
                .collect(Collectors.joining());
    }

    private Set<Integer> readSlots(String id) {
        return SLOT_RANGE
                .matcher(readSlotText(id))
                .results()
                .flatMap(range -> IntStream.rangeClosed(
                                Integer.parseInt(range.group(1)),
                                Integer.parseInt(range.group(range.group(2) == null ? 1 : 2)))
                        .boxed())
                .collect(Collectors.toSet());
    }

    private CommandResult runClient(int timeoutSeconds, String arguments) {
        return cluster.runProcess(new ProcessBuilder("timeout %d %s %s"
                .formatted(timeoutSeconds, findProgram("cli"), arguments)
                .split(" ")));
    }
}
