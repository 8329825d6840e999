package io.trimfan.systemtest.storecheck;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import io.trimfan.systemtest.blackbox.Commands;
import io.trimfan.systemtest.blackbox.JsonText;
import io.trimfan.systemtest.blackbox.Network;
import io.trimfan.systemtest.blackbox.Network.Host;
import io.trimfan.systemtest.blackbox.NodeProcess;
import io.trimfan.systemtest.blackbox.NodeProcess.Installation;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * A cluster with each node on its own host of a {@link Network}. Its processes end with the check's PID namespace.
 *
 * @param foreignStore an empty, stopped store with the same node IDs and addresses as the initial voters of {@code store}
 * @param roots the processes of {@link ClusterAccess#ROOTS}
 */
record IsolatedCluster(
        Network network,
        StoreNodes store,
        StoreNodes foreignStore,
        List<NodeProcess> registryMembers,
        List<NodeProcess> roots,
        List<NodeProcess> leaves,
        ClusterAccess access) {
    private static final int PORT = 7100;
    private static final int ADMIN_PORT = 7103;

    /**
     * With {@code isRedundant}, any one leaf or registry member may stop.
     *
     * @param uriSelector returns the URI of the cluster's store, given that of {@code store}
     */
    static IsolatedCluster start(
            Installation installation,
            int shardCount,
            IntFunction<String> storeOptions,
            boolean isRedundant,
            UnaryOperator<String> uriSelector) {
        Network network = new Network();
        Path clusterFile = installation.directory().resolve("cluster.yaml");
        Path credentialsFile = installation.getCredentialsFile();
        Commands.runProcess(Commands.createTrimfanCommand(
                installation.executable(),
                clusterFile,
                "credentials generate --directory",
                credentialsFile.getParent()));

        List<Host> hosts = Stream.generate(network::addHost)
                .limit((long) shardCount * StoreNodes.VOTERS_PER_SHARD)
                .toList();
        StoreNodes foreignStore = new StoreNodes(installation, "foreign-store", hosts, storeOptions);
        foreignStore.createStore();
        foreignStore.waitUntilHealthy();
        foreignStore.listNodes().forEach(node -> node.process().kill());

        StoreNodes store = new StoreNodes(installation, "store", hosts, storeOptions);
        for (int shard = 0; shard < shardCount; shard++) {
            store.addListener(shard, network.addHost());
        }
        store.createStore();
        List<NodeProcess> registryMembers = startRegistry(
                installation,
                Stream.generate(network::addHost).limit(isRedundant ? 3 : 1).toList());
        String registry = registryMembers.stream()
                .map(member -> member.getHost().address() + ":" + PORT)
                .collect(joining(","));
        store.waitUntilHealthy();

        String storeUri = uriSelector.apply(store.getUri());
        List<NodeProcess> scoringNodes =
                startScoringNodes(installation, network, registry, storeUri, isRedundant ? 2 : 1);
        List<NodeProcess> roots = scoringNodes.subList(0, ClusterAccess.ROOTS.size());
        List<NodeProcess> leaves = scoringNodes.subList(roots.size(), scoringNodes.size());
        List<String> rootAddresses =
                roots.stream().map(NodeProcess::getHttpAddress).toList();
        JsonText.writeFile(
                clusterFile,
                Map.ofEntries(
                        Map.entry("format_version", 1),
                        Map.entry("registry", registry),
                        Map.entry("feature_store", storeUri),
                        Map.entry("roots", rootAddresses),
                        Map.entry("credentials", credentialsFile.toString())));
        ClusterAccess access = new ClusterAccess(
                installation.executable(),
                clusterFile,
                installation.directory(),
                JsonText.readFile(credentialsFile),
                rootAddresses);
        return new IsolatedCluster(network, store, foreignStore, registryMembers, roots, leaves, access);
    }

    /** Starts a publisher on the store of {@code cluster.yaml}, so that the leaves hold the rows. */
    NodeProcess startPublisher(Installation installation) {
        JsonNode clusterFile = JsonText.readFile(access.clusterFile());
        Host host = network.addHost();
        String command =
                "publisher --id=publisher --advertise=%s --threads=1 --port=%d --admin-port=%d --registry=%s --feature-store=%s"
                        .formatted(
                                host.address(),
                                PORT,
                                ADMIN_PORT,
                                clusterFile.required("registry").asText(),
                                clusterFile.required("feature_store").asText());
        NodeProcess publisher = new NodeProcess(installation, "publisher", host, ADMIN_PORT, command);
        publisher.start();
        publisher.waitForEndpoint("/health/ready");
        return publisher;
    }

    /** Restarts the audit root, and lets it reach only the replica with {@code replicaIndex} of each shard. */
    void pinAuditRoot(int replicaIndex) {
        NodeProcess root = roots.getLast();
        root.kill();
        network.healPartitions();
        root.start();
        root.waitForEndpoint("/health/ready");
        network.disconnectHost(
                root.getHost(),
                store.listNodes().stream()
                        .filter(node -> store.listNodes(node.shard()).indexOf(node) != replicaIndex)
                        .map(StoreNode::getHost)
                        .toList());
    }

    /** Stops the store, and copies its data out of memory into the output directory. */
    void saveDisks() {
        store.listNodes().forEach(node -> node.process().kill());
        for (StoreNode node : store.listNodes()) {
            Path data = node.disk().getDataDirectory();
            if (data.toFile().exists()) {
                Commands.runCommand("cp -a", data, access.outputDirectory().resolve(node.toString()));
            }
        }
    }

    private static List<NodeProcess> startRegistry(Installation installation, List<Host> hosts) {
        String addresses = hosts.stream()
                .map(host -> host.address() + ":7101:7102:" + ADMIN_PORT)
                .collect(joining(","));
        List<NodeProcess> members = new ArrayList<>();
        for (Host host : hosts) {
            int id = members.size() + 1;
            String command = "registry --id=%d --port=%d --members=%s --data-directory=/run/registry-%d"
                    .formatted(id, PORT, addresses, id);
            members.add(new NodeProcess(installation, "registry-" + id, host, ADMIN_PORT, command));
        }
        members.forEach(NodeProcess::start);
        members.getFirst().waitForEndpoint("/health/live");
        installation.runCreationStep("create-registry", "--data-directory=/run/registry-1");
        members.forEach(member -> member.waitForEndpoint("/health/ready"));
        return members;
    }

    /** Starts and returns the roots, followed by the leaves. */
    private static List<NodeProcess> startScoringNodes(
            Installation installation, Network network, String registry, String storeUri, int leavesPerPartition) {
        String options = " --id=%s --advertise=%s --threads=1 --warm-up=off --port=" + PORT + " --registry=" + registry;
        List<NodeProcess> nodes = new ArrayList<>();
        for (String id : ClusterAccess.ROOTS) {
            Host host = network.addHost();
            String command =
                    "root --cache-megabytes=4 --feature-store=" + storeUri + options.formatted(id, host.address());
            NodeProcess root = new NodeProcess(installation, id, host, PORT, command);
            root.setZone("zone-" + nodes.size());
            nodes.add(root);
        }
        List<NodeProcess> roots = List.copyOf(nodes);
        for (String partition : Stream.concat(Group.PARTITIONS.stream(), Stream.of(CounterEvent.PARTITION))
                .toList()) {
            for (int replica = 0; replica < leavesPerPartition; replica++) {
                Host host = network.addHost();
                String id = partition + "-" + replica;
                String command =
                        "leaf --row-cache-megabytes=16 --partition=%s --admin-port=%d".formatted(partition, ADMIN_PORT)
                                + options.formatted(id, host.address());
                nodes.add(new NodeProcess(installation, id, host, ADMIN_PORT, command));
            }
        }
        nodes.forEach(NodeProcess::start);
        roots.forEach(root -> root.waitForEndpoint("/health/ready"));
        return nodes;
    }
}
