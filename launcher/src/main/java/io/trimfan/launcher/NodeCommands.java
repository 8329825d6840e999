package io.trimfan.launcher;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Joiner;
import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Derives each node's command line. It adds to a role's JVM options only what follows from sharing a machine. */
final class NodeCommands {
    private static final int CORE_COUNT = Runtime.getRuntime().availableProcessors();
    private static final int MAX_LEAF_THREADS = 2;
    private static final int MAX_ROW_CACHE_MEGABYTES = 1024;
    private static final int MAX_TABLE_MEGABYTES = 8192;
    private static final int MAX_PUBLISHER_THREADS = 8;
    private static final int MAX_ROOT_THREADS = 12;
    private static final int MAX_STORE_CORES = 4;
    private static final int ROOT_BASE_HEAP_MEGABYTES = 1024;
    /** Requests in progress keep evicted slabs of the cache alive. */
    private static final int ROOT_HEAP_PER_CACHE_BYTE = 2;

    private final ClusterLayout layout;
    private final ClusterSpec spec;

    NodeCommands(ClusterLayout layout) {
        this.layout = layout;
        this.spec = layout.spec();
    }

    ClusterFile createClusterFile() {
        return ClusterFile.of(
                layout.joinAddresses(ProxiedLink.EXTERNAL_CLIENT, NodeRole.REGISTRY),
                createStoreUri(ProxiedLink.EXTERNAL_CLIENT),
                layout.getNodes(NodeRole.ROOT).stream()
                        .map(root -> layout.getAdvertisedAddress(root).toString())
                        .toList(),
                Objects.toString(layout.getSecrets().findCredentialsFile(), null));
    }

    /** Returns the command line of {@code node}, after creating the files that it names. */
    List<String> prepareCommand(Node node) {
        try {
            List<String> command = switch (node.role()) {
                case REGISTRY -> prepareRegistryCommand(node);
                case FEATURE_STORE -> createStoreCommand(node);
                case PUBLISHER -> createPublisherCommand(node);
                case LEAF -> createLeafCommand(node);
                case ROOT -> createRootCommand(node);
            };
            return new Arguments()
                    .addAll(command)
                    .addAll(spec.arguments().getOrDefault(node.role(), List.of()))
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private List<String> createLeafCommand(Node leaf) {
        int threadCount = Math.clamp(CORE_COUNT / (spec.partitionCount() * spec.replicaCount()), 1, MAX_LEAF_THREADS);
        Arguments arguments = createServerArguments(leaf, threadCount)
                .add("--partition", leaf.partition())
                .add("--admin-port", leaf.adminAddress().getPort())
                .add("--row-cache-megabytes", getRowCacheMegabytes())
                // A leaf's start depends on whether the roots reuse rows.
                .addAll(spec.findRowReuseArgument().stream().toList());
        // Otherwise each leaf sizes its compiler threads, thread pools and buffer arenas for the whole machine.
        return createJavaCommand(leaf, List.of("-XX:ActiveProcessorCount=" + MAX_LEAF_THREADS), arguments);
    }

    private static long getMemoryMegabytes() {
        return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() >> 20;
    }

    /**
     * The leaves share half of the memory. By default, each would size itself for all of it. The limits of resident tables add up to
     * more, because the largest model's table is about 1.5 times the mean.
     */
    private long getRowCacheMegabytes() {
        long shareMegabytes = getMemoryMegabytes() / 2 / spec.partitionCount() / spec.replicaCount();
        return spec.countPublishers() == 0
                ? Math.clamp(shareMegabytes, 1, MAX_ROW_CACHE_MEGABYTES)
                : Math.clamp(Math.min(shareMegabytes * 3 / 2, getMemoryMegabytes() / 4), 1, MAX_TABLE_MEGABYTES);
    }

    private List<String> createPublisherCommand(Node publisher) {
        List<Node> publishers = layout.getNodes(NodeRole.PUBLISHER);
        int threadCount = Math.clamp(CORE_COUNT / 2 / publishers.size(), 1, MAX_PUBLISHER_THREADS);
        Arguments arguments = createServerArguments(publisher, threadCount)
                .add("--feature-store", createStoreUri(publisher.id()))
                .add("--admin-port", publisher.adminAddress().getPort())
                .add(
                        "--peers",
                        publishers.stream()
                                .map(peer -> layout.getAdvertisedAddress(peer).toString())
                                .collect(joining(",")));
        // Together, the publishers may use half of the memory.
        return createJavaCommand(
                publisher,
                List.of(
                        "-XX:MaxRAMPercentage=" + 50 / publishers.size(),
                        "-XX:ActiveProcessorCount=" + Math.min(CORE_COUNT, 2 * threadCount)),
                arguments);
    }

    private List<String> createRootCommand(Node root) {
        // Together, the roots may use two thirds of the cores.
        int threadCount = Math.clamp(CORE_COUNT * 2 / 3 / spec.rootCount(), 2, MAX_ROOT_THREADS);
        Arguments arguments = createServerArguments(root, threadCount)
                .add("--feature-store", createStoreUri(root.id()))
                .add("--cache-megabytes", spec.cacheMegabytes());
        long heapMegabytes = ROOT_BASE_HEAP_MEGABYTES + (long) ROOT_HEAP_PER_CACHE_BYTE * spec.cacheMegabytes();
        return createJavaCommand(
                root,
                List.of(
                        "-Xms" + heapMegabytes + "m",
                        "-Xmx" + heapMegabytes + "m",
                        "-XX:ActiveProcessorCount=" + Math.min(CORE_COUNT, 2 * threadCount)),
                arguments);
    }

    private Arguments createServerArguments(Node node, int threadCount) {
        return new Arguments()
                .add("--id", node.id())
                .add("--zone", spec.findZone(node))
                .add("--advertise", layout.getAdvertisedAddress(node))
                .add("--registry", layout.joinAddresses(node.id(), NodeRole.REGISTRY))
                .add("--threads", threadCount);
    }

    private List<String> createStoreCommand(Node node) {
        List<Node> nodes = layout.getNodes(NodeRole.FEATURE_STORE);
        if (!(spec.featureStore() instanceof StoreSpec.Replicated store)) {
            throw ValkeyMigration.createNotMigratedError(spec.directory());
        }
        int index = nodes.indexOf(node);
        // With publishers, the store serves few reads, and the leaves need the memory.
        long cacheMegabytes = getMemoryMegabytes() / (spec.countPublishers() == 0 ? 4 : 16);
        Arguments arguments = new Arguments()
                .add("--id", index + 1)
                .add("--zone", spec.findZone(node))
                .add(
                        "--members",
                        nodes.stream()
                                .limit(store.countVoters())
                                .map(this::formatStoreMember)
                                .collect(joining(",")))
                .add("--data-directory", layout.getDirectory().getDataDirectory(node))
                .add("--row-cache-megabytes", Math.max(2, cacheMegabytes / nodes.size()))
                .add("--host", Node.HOST)
                .add("--credentials", layout.getSecrets().findCredentialsFile());
        if (index >= store.countVoters()) {
            arguments
                    .add("--shard", (index - store.countVoters()) / store.listenerCount())
                    .add("--advertise", formatStoreMember(node));
        }
        return JavaCommand.createNodeCommand(
                node.role(),
                List.of("-XX:ActiveProcessorCount=" + Math.min(CORE_COUNT, MAX_STORE_CORES)),
                arguments.toList());
    }

    List<String> createStoreCreationCommand() {
        return JavaCommand.createCliCommand(new Arguments()
                .addAll(List.of("admin", "create-store", "--timeout=600s"))
                .add("--feature-store", createStoreUri(ProxiedLink.EXTERNAL_CLIENT))
                .add("--credentials", layout.getSecrets().findCredentialsFile())
                .toList());
    }

    private String formatStoreMember(Node node) {
        return layout.getAdvertisedAddress(node).getHost() + ":"
                + Joiner.on(':').join(node.ports());
    }

    private List<String> prepareRegistryCommand(Node node) throws IOException {
        List<Node> members = layout.getNodes(NodeRole.REGISTRY);
        boolean proxied = members.stream()
                .anyMatch(peer -> !layout.getHost(node.id(), peer).equals(Node.HOST));
        String memberList = members.stream()
                .map(member -> (proxied ? member.id() : Node.HOST) + ":"
                        + Joiner.on(':').join(member.ports().subList(1, 4)))
                .collect(joining(","));
        Arguments arguments = new Arguments()
                .add("--id", members.indexOf(node) + 1)
                .add("--zone", spec.findZone(node))
                .add("--data-directory", layout.getDirectory().getDataDirectory(node))
                .add("--members", memberList);
        return createJavaCommand(
                node,
                proxied ? List.of("-Djdk.net.hosts.file=" + writeHostsFile(node, members)) : List.of(),
                arguments);
    }

    /**
     * A ZooKeeper member tells its peers to connect to the address that it binds. That traffic passes a proxy only if
     * the address is a name, which resolves to the member in its own JVM and to the proxy in the others.
     */
    private Path writeHostsFile(Node node, List<Node> members) throws IOException {
        List<String> lines = new ArrayList<>(List.of(Node.HOST + " localhost"));
        members.forEach(member -> lines.add(layout.getHost(node.id(), member) + " " + member.id()));
        return Files.write(spec.directory().resolve(node.id() + ".hosts"), lines);
    }

    private List<String> createJavaCommand(Node node, List<String> sizingOptions, Arguments arguments) {
        arguments
                .add("--host", Node.HOST)
                .add("--port", node.address().getPort())
                .add("--credentials", layout.getSecrets().findCredentialsFile());
        return JavaCommand.createNodeCommand(node.role(), sizingOptions, arguments.toList());
    }

    private String createStoreUri(String clientId) {
        return switch (spec.featureStore()) {
            case StoreSpec.Sqlite _ -> "sqlite:" + layout.getDirectory().getSqliteFile();
            case StoreSpec.Replicated _ -> "trimfan://" + layout.joinAddresses(clientId, NodeRole.FEATURE_STORE);
            case StoreSpec.Valkey _ -> throw ValkeyMigration.createNotMigratedError(spec.directory());
            case StoreSpec.External(String uri) -> uri;
        };
    }
}
