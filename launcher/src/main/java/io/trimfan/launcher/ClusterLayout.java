package io.trimfan.launcher;

import static java.util.stream.Collectors.joining;

import com.google.common.net.HostAndPort;
import io.trimfan.node.PortAllocator;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A cluster's nodes, and the addresses at which they reach each other. */
record ClusterLayout(ClusterSpec spec, List<Node> nodes, Set<ProxiedLink> proxiedLinks) {
    /** Reads the layout that an earlier process wrote, perhaps at another path. Its nodes are detached. */
    static ClusterLayout read(Path directory) {
        ClusterDirectory.Manifest manifest = new ClusterDirectory(directory).readManifest();
        ClusterSpec spec = manifest.spec().copyWith(directory, manifest.spec().featureStore(), /* detached= */ true);
        return new ClusterLayout(spec, manifest.nodes(), Set.of());
    }

    /** Adds the publishers to a layout with row reuse from a release that had none. */
    static void addMissingPublishers(Path directory) {
        if (!read(directory).lacksPublishers()) {
            return;
        }
        ClusterDirectory files = new ClusterDirectory(directory);
        FileLocks.runLocked(files.getStateDirectory().resolve("nodes.lock"), () -> {
            ClusterLayout layout = read(directory);
            if (layout.lacksPublishers()) {
                try (PortAllocator ports = new PortAllocator()) {
                    files.writeManifest(layout.spec, layout.replaceNodes(NodeRole.PUBLISHER, layout.spec, ports).nodes);
                }
            }
        });
    }

    private boolean lacksPublishers() {
        return getNodes(NodeRole.PUBLISHER).size() < spec.countPublishers();
    }

    static ClusterLayout allocatePorts(ClusterSpec spec, Set<ProxiedLink> proxiedLinks, PortAllocator ports) {
        List<Node> nodes = new ArrayList<>();
        for (NodeRole role : List.of(NodeRole.REGISTRY, NodeRole.FEATURE_STORE, NodeRole.PUBLISHER, NodeRole.ROOT)) {
            spec.listNodeIds(role).forEach(id -> nodes.add(allocateNode(id, role, null, ports::allocatePort)));
        }
        if (spec.pooled()) {
            spec.listNodeIds(NodeRole.LEAF)
                    .forEach(id -> nodes.add(allocateNode(id, NodeRole.LEAF, null, ports::allocatePort)));
        }
        for (String partition : spec.listPartitions()) {
            spec.listLeafIds(partition)
                    .forEach(id -> nodes.add(allocateNode(id, NodeRole.LEAF, partition, ports::allocatePort)));
        }
        return new ClusterLayout(spec, List.copyOf(nodes), Set.copyOf(proxiedLinks));
    }

    /** Returns the layout with {@code newSpec}, and new nodes for {@code role}. */
    ClusterLayout replaceNodes(NodeRole role, ClusterSpec newSpec, PortAllocator ports) {
        List<Node> newNodes = new ArrayList<>(nodes);
        newNodes.removeAll(getNodes(role));
        // The ports of a stopped cluster are free, but taken.
        Iterator<Integer> unusedPorts = Stream.generate(ports::allocatePort)
                .filter(port -> nodes.stream().noneMatch(node -> node.ports().contains(port)))
                .iterator();
        for (String id : newSpec.listNodeIds(role)) {
            newNodes.add(allocateNode(id, role, null, unusedPorts::next));
        }
        return new ClusterLayout(newSpec, List.copyOf(newNodes), proxiedLinks);
    }

    private static Node allocateNode(String id, NodeRole role, @Nullable String partition, Supplier<Integer> ports) {
        int portCount = switch (role) {
            case ROOT -> 1;
            case LEAF, PUBLISHER -> 2;
            case FEATURE_STORE -> 3;
            case REGISTRY -> 4;
        };
        return new Node(
                id, role, partition, Stream.generate(ports).limit(portCount).toList());
    }

    ClusterDirectory getDirectory() {
        return new ClusterDirectory(spec.directory());
    }

    ClusterSecrets getSecrets() {
        return new ClusterSecrets(getDirectory().getSecretsDirectory(), spec.security());
    }

    List<Node> getNodes(NodeRole role) {
        return nodes.stream().filter(node -> node.role() == role).toList();
    }

    /** Returns the host at which {@code clientId} reaches a server that does not advertise an address. */
    String getHost(String clientId, Node server) {
        return proxiedLinks.contains(new ProxiedLink(clientId, server.id())) ? ProxiedLink.PROXY_HOST : Node.HOST;
    }

    /** Returns {@code HOST:PORT,...} of every node of {@code serverRole}, as {@code clientId} reaches it. */
    String joinAddresses(String clientId, NodeRole serverRole) {
        return getNodes(serverRole).stream()
                .map(server ->
                        getHost(clientId, server) + ":" + server.address().getPort())
                .collect(joining(","));
    }

    HostAndPort getAdvertisedAddress(Node server) {
        boolean proxied = proxiedLinks.stream().anyMatch(link -> link.serverId().equals(server.id()));
        return proxied
                ? HostAndPort.fromParts(ProxiedLink.PROXY_HOST, server.address().getPort())
                : server.address();
    }
}
