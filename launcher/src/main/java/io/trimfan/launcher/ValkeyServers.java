package io.trimfan.launcher;

import static java.util.stream.Collectors.joining;

import io.trimfan.core.TrimfanException;
import io.trimfan.launcher.ClusterSpec.Security;
import io.trimfan.launcher.store.StoreNode;
import io.trimfan.node.TlsFiles;
import io.trimfan.store.backend.StorePassword;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The {@code trimfan store} nodes of a local cluster. The first of them start as the primaries. */
final class ValkeyServers {
    private final ClusterLayout layout;
    private final ClusterSecrets secrets;
    private final List<Node> nodes;

    ValkeyServers(ClusterLayout layout) {
        this.layout = layout;
        this.secrets = layout.getSecrets();
        this.nodes = layout.getNodes(NodeRole.FEATURE_STORE);
    }

    String createUri(String clientId) {
        // Writers sync a single server's files themselves. With appendfsync always, readers would wait for each fsync.
        Path aofDirectory = nodes.size() > 1
                ? null
                : layout.getDirectory().getDataDirectory(nodes.getFirst().id()).resolve("appendonlydir");
        return StoreNode.createUri(
                layout.joinAddresses(clientId, NodeRole.FEATURE_STORE),
                aofDirectory,
                findPasswordFile(),
                secrets.findTlsFiles());
    }

    Arguments createArguments(Node node, StoreSpec.Valkey spec) {
        List<Node> members = nodes.stream()
                .sorted(Comparator.comparingInt(member -> nodes.indexOf(member) % spec.shardCount()))
                .toList();
        return new Arguments()
                .add("--id", members.indexOf(node) + 1)
                .add("--members", members.stream().map(this::formatMember).collect(joining(",")))
                .add("--replicas", spec.replicaCount())
                .add("--data-directory", layout.getDirectory().getDataDirectory(node.id()))
                .add("--host", Node.HOST)
                .add("--server", StoreNode.getServerProgram())
                .add("--password-file", findPasswordFile())
                .add("--credentials", secrets.findCredentialsFile())
                .addAll(nodes.size() > 1 ? List.of() : List.of("--writers-sync"));
    }

    private String formatMember(Node node) {
        List<Integer> ports = node.ports();
        return "%s:%d:%d"
                .formatted(
                        nodes.size() > 1 ? layout.getAdvertisedAddress(node) : node.address(),
                        ports.get(1),
                        ports.size() > 2 ? ports.get(2) : 0);
    }

    private @Nullable Path findPasswordFile() {
        return secrets.security() == Security.NONE ? null : secrets.getStorePasswordFile();
    }

    /** Whether {@code node} has caught up and accepts commands. */
    boolean isReady(Node node) {
        return sendPing(node).equals("PONG");
    }

    /** Whether {@code node} has loaded its data, and is not allowed to answer yet. */
    boolean isClosed(Node node) {
        return sendPing(node).contains("NOPERM");
    }

    /** Returns the reply, or why there is none. */
    private String sendPing(Node node) {
        Arguments command = new Arguments(
                        StoreNode.getServerProgram().toString().replaceFirst("server$", "cli"))
                .add("-h", Node.HOST)
                .add("-p", node.address().getPort());
        TlsFiles tls = secrets.findTlsFiles();
        if (tls != null) {
            command.addAll(List.of("--tls")).add("--cacert", tls.caCertificate());
        }
        ProcessBuilder client =
                new ProcessBuilder(command.addAll(List.of("PING")).toList());
        if (findPasswordFile() != null) {
            client.environment().put("REDISCLI_AUTH", StorePassword.readPassword(findPasswordFile()));
        }
        try {
            return Processes.runCommand(client);
        } catch (TrimfanException e) {
            return e.toString();
        }
    }
}
