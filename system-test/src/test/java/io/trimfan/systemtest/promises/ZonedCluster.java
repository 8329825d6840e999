package io.trimfan.systemtest.promises;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import io.trimfan.systemtest.blackbox.Call;
import io.trimfan.systemtest.blackbox.Commands;
import io.trimfan.systemtest.blackbox.Commands.CommandResult;
import io.trimfan.systemtest.blackbox.HttpCalls;
import io.trimfan.systemtest.blackbox.JsonText;
import io.trimfan.systemtest.blackbox.Network;
import io.trimfan.systemtest.blackbox.Network.Host;
import io.trimfan.systemtest.blackbox.NodeProcess;
import io.trimfan.systemtest.blackbox.NodeProcess.Installation;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * A cluster with each node on its own host of a {@link Network}. Each of three zones has a registry member, a store
 * voter, a publisher, a root and some of the pooled leaves. The processes end with the check's PID namespace.
 */
final class ZonedCluster implements Cluster {
    static final List<String> ZONES = List.of("a", "b", "c");
    static final List<String> ROOTS = List.of(REUSE_ROOT, PLAIN_ROOT, "r2");

    /** Two for each partition, and two more, so that the pool can replace one. */
    private static final int LEAF_COUNT = 8;

    private static final int PORT = 7100;
    private static final int ADMIN_PORT = 7103;
    private static final int STORE_PORT = 7400;
    private static final int STORE_ADMIN_PORT = 7402;

    /** Roots and leaves keep the optimizing compiler, without which the Vector API is interpreted. */
    private static final String SCORING_JAVA_OPTIONS = "-XX:ActiveProcessorCount=2 -Djava.io.tmpdir=/run -Xmx512m";

    enum Role {
        REGISTRY,
        STORE,
        PUBLISHER,
        LEAF,
        ROOT;

        String getCommand() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    private final Installation installation;
    private final Network network = new Network();
    private final Map<Role, List<NodeProcess>> nodesByRole = new ConcurrentHashMap<>();
    private final Set<NodeProcess> failedNodes = ConcurrentHashMap.newKeySet();
    private final Path clusterFile;
    private final String storeUri;
    private final JsonNode tokens;
    private final JavaClientCalls javaClient;

    /** Defines the nodes, and starts none. */
    ZonedCluster(Installation installation, List<String> leafOptions) {
        this.installation = installation;
        clusterFile = installation.directory().resolve("cluster.yaml");
        Path credentialsFile = installation.getCredentialsFile();
        Commands.runProcess(createCommand("credentials generate --directory", credentialsFile.getParent()));
        tokens = JsonText.readFile(credentialsFile).required("tokens");

        List<Host> registryHosts = addHosts(ZONES.size());
        List<Host> storeHosts = addHosts(ZONES.size());
        List<Host> publisherHosts = addHosts(ZONES.size());
        String registry = formatAddresses(registryHosts, ":" + PORT);
        String storeMembers = formatAddresses(storeHosts, ":" + STORE_PORT);
        storeUri = "trimfan://" + storeMembers;
        String memberOptions = "--id={number} --data-directory=/run/{name} --members=";
        String nodeOptions = "--id={name} --advertise={address} --port=%d --registry=%s ".formatted(PORT, registry);
        String adminOption = "--admin-port=" + ADMIN_PORT;
        addNodes(
                Role.REGISTRY,
                registryHosts,
                memberOptions + formatAddresses(registryHosts, ":7101:7102:" + ADMIN_PORT) + " --port=" + PORT);
        addNodes(Role.STORE, storeHosts, memberOptions + storeMembers);
        addNodes(
                Role.PUBLISHER,
                publisherHosts,
                nodeOptions
                        + "%s --feature-store=%s --peers=%s"
                                .formatted(adminOption, storeUri, formatAddresses(publisherHosts, ":" + PORT)));
        addNodes(Role.LEAF, addHosts(LEAF_COUNT), nodeOptions + adminOption + " " + String.join(" ", leafOptions));
        // The roots' caches are smaller than the data, so rows are evicted and fetched throughout.
        addNodes(
                Role.ROOT,
                addHosts(ROOTS.size()),
                nodeOptions + "--cache-megabytes=3 --row-reuse={reuse} --feature-store=" + storeUri);

        List<String> rootAddresses =
                listNodes(Role.ROOT).stream().map(NodeProcess::getHttpAddress).toList();
        JsonText.writeFile(
                clusterFile,
                Map.of(
                        "format_version", 1,
                        "registry", registry,
                        "feature_store", storeUri,
                        "roots", rootAddresses,
                        "credentials", credentialsFile.toString()));
        javaClient = new JavaClientCalls(rootAddresses, tokens.required("score").asText());
    }

    void createRegistryAndStore() {
        List<NodeProcess> nodes = listNodes(Role.REGISTRY, Role.STORE);
        nodes.forEach(NodeProcess::start);
        nodes.getFirst().waitForEndpoint("/health/live");
        installation.runCreationStep("create-registry", "--data-directory=/run/" + nodes.getFirst());
        installation.runCreationStep(
                "create-store",
                "--feature-store=%s --credentials=%s".formatted(storeUri, installation.getCredentialsFile()));
        startNodes(nodes);
    }

    /** Starts those of {@code nodes} that are stopped, and waits until all are ready. */
    static void startNodes(List<NodeProcess> nodes) {
        nodes.forEach(NodeProcess::start);
        nodes.forEach(node -> node.waitForEndpoint("/health/ready"));
    }

    /** Returns the nodes of {@code roles}. */
    List<NodeProcess> listNodes(Role... roles) {
        return Stream.of(roles).flatMap(role -> nodesByRole.get(role).stream()).toList();
    }

    /** Returns the nodes of {@code role} that answer, and on which the gauge {@code name} is 1. */
    List<NodeProcess> findNodes(Role role, String name) {
        return listNodes(role).stream()
                .filter(node -> !failedNodes.contains(node) && readMetric(node, name) == 1)
                .toList();
    }

    /** Returns the sum of the series of a metric, or 0 if {@code node} does not answer. */
    static double readMetric(NodeProcess node, String name) {
        return HttpCalls.parseMetric(node.sendGet("/metrics"), name).sum();
    }

    /** The nodes that a fault currently controls. The set is mutable. */
    Set<NodeProcess> getFailedNodes() {
        return failedNodes;
    }

    Network getNetwork() {
        return network;
    }

    Path getLogFile(NodeProcess node) {
        return installation.directory().resolve(node + ".log");
    }

    /** Leaves out the failed roots, because one call to those would block the only writer. */
    @Override
    public List<String> listWritableRoots() {
        return listNodes(Role.ROOT).stream()
                .filter(root -> !failedNodes.contains(root))
                .map(NodeProcess::toString)
                .toList();
    }

    @Override
    public Call sendPost(String root, String path, String body) {
        String address = listNodes(Role.ROOT).get(ROOTS.indexOf(root)).getHttpAddress();
        String token =
                tokens.required(path.equals("/v1/score") ? "score" : "write").asText();
        return HttpCalls.sendRequest(
                root, HttpCalls.createPost(address, path, body).header("Authorization", "Bearer " + token));
    }

    @Override
    public Call sendScore(String root, Request request, int deadlineMillis) {
        return root.equals(History.JAVA_CLIENT)
                ? javaClient.sendScore(request, deadlineMillis)
                : Cluster.super.sendScore(root, request, deadlineMillis);
    }

    @Override
    public JsonNode runCommand(String command, Path... files) {
        return JsonText.parse(Commands.runProcess(createCommand(command, files)));
    }

    @Override
    public CommandResult tryCommand(String command, Path... files) {
        return Commands.tryProcess(createCommand(command, files));
    }

    @Override
    public Path writeJsonFile(String name, Object content) {
        return JsonText.writeFile(installation.directory().resolve(name), content);
    }

    private ProcessBuilder createCommand(String command, Path... files) {
        ProcessBuilder builder = Commands.createTrimfanCommand(installation.executable(), clusterFile, command, files);
        builder.command().add("--json");
        return builder;
    }

    private List<Host> addHosts(int count) {
        return Stream.generate(network::addHost).limit(count).toList();
    }

    private void addNodes(Role role, List<Host> hosts, String optionTemplate) {
        List<NodeProcess> nodes = new ArrayList<>();
        for (Host host : hosts) {
            int index = nodes.size();
            String name = role == Role.ROOT ? ROOTS.get(index) : role.getCommand() + "-" + (index + 1);
            String options = optionTemplate
                    .replace("{number}", Integer.toString(index + 1))
                    .replace("{name}", name)
                    .replace("{address}", host.address())
                    .replace("{reuse}", name.equals(PLAIN_ROOT) ? "off" : "on");
            int httpPort = switch (role) {
                case ROOT -> PORT;
                case STORE -> STORE_ADMIN_PORT;
                default -> ADMIN_PORT;
            };
            NodeProcess node = new NodeProcess(installation, name, host, httpPort, role.getCommand() + " " + options);
            node.setZone(ZONES.get(index % ZONES.size()));
            if (role == Role.ROOT || role == Role.LEAF) {
                node.setJavaOptions(SCORING_JAVA_OPTIONS + (role == Role.ROOT ? " -Xms512m" : ""));
            }
            nodes.add(node);
        }
        nodesByRole.put(role, nodes);
    }

    private static String formatAddresses(List<Host> hosts, String suffix) {
        return hosts.stream().map(host -> host.address() + suffix).collect(joining(","));
    }
}
