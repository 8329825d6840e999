package io.trimfan.systemtest.storecheck;

import static io.trimfan.systemtest.blackbox.Threads.waitUntil;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.trimfan.systemtest.blackbox.Network.Host;
import io.trimfan.systemtest.blackbox.NodeProcess;
import io.trimfan.systemtest.blackbox.NodeProcess.Installation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The members of one store, and their health. */
final class StoreNodes {
    static final int VOTERS_PER_SHARD = 3;

    private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(90);

    private final Installation installation;
    private final String name;
    private final List<Host> initialVoterHosts;
    private final IntFunction<String> optionsByShard;
    private final List<StoreNode> voters = new ArrayList<>();
    private final List<StoreNode> listeners = new ArrayList<>();
    private int lastId;

    /** Defines a voter on each of {@code initialVoterHosts}, and starts none. */
    StoreNodes(
            Installation installation, String name, List<Host> initialVoterHosts, IntFunction<String> optionsByShard) {
        this.installation = installation;
        this.name = name;
        this.initialVoterHosts = initialVoterHosts;
        this.optionsByShard = optionsByShard;
        initialVoterHosts.forEach(host -> voters.add(createNode(voters.size() / VOTERS_PER_SHARD, host, "")));
    }

    int getShardCount() {
        return initialVoterHosts.size() / VOTERS_PER_SHARD;
    }

    String getUri() {
        return "trimfan://" + formatMembers();
    }

    /** Defines a listener with a new ID, without starting it. */
    void addListener(int shard, Host host) {
        listeners.add(createNode(shard, host, " --shard=%d --advertise=%s".formatted(shard, formatMember(host))));
    }

    void recordReplacement(StoreNode voter, StoreNode listener) {
        voters.set(voters.indexOf(voter), listener);
        listeners.remove(listener);
    }

    List<StoreNode> listNodes() {
        return Stream.concat(voters.stream(), listeners.stream()).toList();
    }

    List<StoreNode> listNodes(int shard) {
        return listNodes().stream().filter(node -> node.shard() == shard).toList();
    }

    List<StoreNode> listVoters(int shard) {
        return listNodes(shard).stream().filter(voters::contains).toList();
    }

    StoreNode getListener(int shard) {
        return listNodes(shard).getLast();
    }

    StoreNode findLeader(int shard) {
        List<StoreNode> leaders = new ArrayList<>();
        if (!waitUntil(() -> leaders.addAll(listLeaders(shard)), RECOVERY_TIMEOUT)) {
            throw new IllegalStateException("shard %d has no leader:%s".formatted(shard, describeNodes()));
        }
        return leaders.getFirst();
    }

    /** Resumes the paused nodes, and starts the stopped ones. */
    void startNodes() {
        for (StoreNode node : listNodes()) {
            node.process().setPaused(false);
            node.process().start();
        }
    }

    /** Starts the nodes for the first time. */
    void createStore() {
        startNodes();
        installation.runCreationStep(
                "create-store",
                "--feature-store=%s --credentials=%s".formatted(getUri(), installation.getCredentialsFile()));
    }

    void waitUntilHealthy() {
        if (!waitUntil(
                () -> listNodes().stream().allMatch(this::isHealthy)
                        && IntStream.range(0, getShardCount()).allMatch(this::reportsRedundancy),
                RECOVERY_TIMEOUT)) {
            throw new IllegalStateException(
                    "%s is not healthy after %d s:%s".formatted(name, RECOVERY_TIMEOUT.toSeconds(), describeNodes()));
        }
    }

    /** Whether the metrics keep the alert for lost redundancy from firing. */
    boolean reportsRedundancy(int shard) {
        return listVoters(shard).stream()
                .anyMatch(node -> node.readMetric("trimfan_store_healthy_voters") >= VOTERS_PER_SHARD);
    }

    String describeNodes() {
        return listNodes().stream()
                .map(node -> "%n      %s %s"
                        .formatted(
                                node,
                                node.readStatus() instanceof ObjectNode status
                                        ? status.remove(List.of("members", "store_id"))
                                        : "gives no status"))
                .collect(joining());
    }

    private List<StoreNode> listLeaders(int shard) {
        return listVoters(shard).stream()
                .filter(node -> node.readStatus().path("role").asText().equals("leader"))
                .toList();
    }

    private boolean isHealthy(StoreNode node) {
        JsonNode status = node.readStatus();
        return status.path("readable").asBoolean()
                && status.path("writable").asBoolean()
                && status.path("proof_age_ms").asLong(Long.MAX_VALUE) < 1000
                && status.path("voting").asBoolean() == voters.contains(node);
    }

    private StoreNode createNode(int shard, Host host, String listenerOptions) {
        int id = ++lastId;
        String nodeName = name + "-" + id;
        Disk disk = new Disk(nodeName);
        String command = "store --id=%d --members=%s --data-directory=%s%s %s"
                .formatted(id, formatMembers(), disk.getDataDirectory(), listenerOptions, optionsByShard.apply(shard));
        NodeProcess process = new NodeProcess(installation, nodeName, host, StoreNode.ADMIN_PORT, command);
        // Each listener has a zone of its own, so it can replace any voter.
        process.setZone("zone-" + (listenerOptions.isEmpty() ? id % VOTERS_PER_SHARD : id));
        return new StoreNode(id, shard, process, disk);
    }

    private String formatMembers() {
        return initialVoterHosts.stream().map(StoreNodes::formatMember).collect(joining(","));
    }

    private static String formatMember(Host host) {
        return host.address() + ":" + StoreNode.CLIENT_PORT;
    }
}
