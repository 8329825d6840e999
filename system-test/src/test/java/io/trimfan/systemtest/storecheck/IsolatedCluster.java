package io.trimfan.systemtest.storecheck;

import io.trimfan.systemtest.blackbox.Commands;
import io.trimfan.systemtest.blackbox.JsonText;
import io.trimfan.systemtest.storecheck.Network.Host;
import io.trimfan.systemtest.storecheck.NodeProcess.Installation;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * A cluster with each node on its own host of a {@link Network}. Its processes end with the check's PID namespace.
 *
 * @param foreignStore an empty, stopped store with the same node IDs and addresses as the founding voters of {@code store}
 * @param roots the processes of {@link ClusterAccess#ROOTS}
 */
record IsolatedCluster(
        Network network, StoreNodes store, StoreNodes foreignStore, List<NodeProcess> roots, ClusterAccess access) {
    private static final int PORT = 7100;
    private static final int ADMIN_PORT = 7103;

    static IsolatedCluster start(Installation installation, int shardCount, List<String> storeOptions) {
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
        foreignStore.startNodes();
        foreignStore.waitUntilHealthy();
        foreignStore.listNodes().forEach(node -> node.process().kill());

        StoreNodes store = new StoreNodes(installation, "store", hosts, storeOptions);
        for (int shard = 0; shard < shardCount; shard++) {
            store.addListener(shard, network.addHost());
        }
        store.startNodes();
        String registry = startRegistry(installation, network.addHost());
        store.waitUntilHealthy();

        List<NodeProcess> roots = startScoringNodes(installation, network, registry, store.getUri());
        List<String> rootAddresses =
                roots.stream().map(NodeProcess::getHttpAddress).toList();
        JsonText.writeFile(
                clusterFile,
                Map.ofEntries(
                        Map.entry("format_version", 1),
                        Map.entry("registry", registry),
                        Map.entry("feature_store", store.getUri()),
                        Map.entry("roots", rootAddresses),
                        Map.entry("credentials", credentialsFile.toString())));
        ClusterAccess access = new ClusterAccess(
                installation.executable(),
                clusterFile,
                installation.directory(),
                JsonText.readFile(credentialsFile),
                rootAddresses);
        return new IsolatedCluster(network, store, foreignStore, roots, access);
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

    private static String startRegistry(Installation installation, Host host) {
        String command = "registry --id=1 --port=%d --members=%s:7101:7102:%d --data-directory=/run/registry"
                .formatted(PORT, host.address(), ADMIN_PORT);
        NodeProcess registry = new NodeProcess(installation, "registry", host, ADMIN_PORT, command);
        registry.start();
        registry.waitForEndpoint("/health/ready");
        return host.address() + ":" + PORT;
    }

    /** Starts the roots and the leaves, and returns the roots. */
    private static List<NodeProcess> startScoringNodes(
            Installation installation, Network network, String registry, String storeUri) {
        String options = " --id=%s --advertise=%s --threads=1 --warm-up=off --port=" + PORT + " --registry=" + registry;
        List<NodeProcess> nodes = new ArrayList<>();
        for (String id : ClusterAccess.ROOTS) {
            Host host = network.addHost();
            String command =
                    "root --cache-megabytes=4 --feature-store=" + storeUri + options.formatted(id, host.address());
            nodes.add(new NodeProcess(installation, id, host, PORT, command));
        }
        List<NodeProcess> roots = List.copyOf(nodes);
        for (String partition : Stream.concat(Group.PARTITIONS.stream(), Stream.of(CounterEvent.PARTITION))
                .toList()) {
            Host host = network.addHost();
            String id = partition + "-0";
            String command =
                    "leaf --row-cache-megabytes=16 --partition=%s --admin-port=%d".formatted(partition, ADMIN_PORT)
                            + options.formatted(id, host.address());
            nodes.add(new NodeProcess(installation, id, host, ADMIN_PORT, command));
        }
        nodes.forEach(NodeProcess::start);
        roots.forEach(root -> root.waitForEndpoint("/health/ready"));
        return roots;
    }
}
