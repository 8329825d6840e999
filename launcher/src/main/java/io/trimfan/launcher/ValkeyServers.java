package io.trimfan.launcher;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.net.PercentEscaper;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.launcher.ClusterSpec.Security;
import io.trimfan.node.TlsFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.stream.Stream;

/** Configures the Valkey or Redis servers of a local cluster so that an acknowledged write is on disk. */
final class ValkeyServers {
    private static final int SLOT_COUNT = 16_384;
    private static final PercentEscaper QUERY_ESCAPER = new PercentEscaper("/-_.", false);

    private final ClusterLayout layout;
    private final ClusterSecrets secrets;
    private final List<Node> shards;

    ValkeyServers(ClusterLayout layout) {
        this.layout = layout;
        this.secrets = layout.getSecrets();
        this.shards = layout.getNodes(NodeRole.FEATURE_STORE);
    }

    static Optional<Path> findServerProgram() {
        List<String> directories =
                Splitter.on(':').omitEmptyStrings().splitToList(System.getenv().getOrDefault("PATH", ""));
        return Stream.of("valkey-server", "redis-server")
                .flatMap(name -> directories.stream().map(directory -> Path.of(directory, name)))
                .filter(Files::isExecutable)
                .findFirst();
    }

    static Path getServerProgram() {
        return findServerProgram()
                .orElseThrow(() -> new TrimfanException(
                        Code.FAILED_PRECONDITION,
                        "neither valkey-server nor redis-server is on PATH; install one, or use SQLite"));
    }

    String createUri(String clientId) {
        StringJoiner query = new StringJoiner("&", "?", "").setEmptyValue("");
        if (!isSharded()) {
            // Writers sync the server's files themselves. With appendfsync always, readers would wait for each fsync.
            Path directory = layout.getDirectory()
                    .getDataDirectory(shards.getFirst().id())
                    .resolve("appendonlydir");
            query.add("aof_directory="
                    + QUERY_ESCAPER.escape(directory.toAbsolutePath().toString()));
        }
        if (secrets.security() != Security.NONE) {
            query.add("password_file="
                    + QUERY_ESCAPER.escape(secrets.getStorePasswordFile().toString()));
        }
        TlsFiles tls = secrets.findTlsFiles();
        if (tls != null) {
            query.add("ca_file=" + QUERY_ESCAPER.escape(tls.caCertificate().toString()));
        }
        return (tls == null ? "valkey://" : "valkeys://")
                + layout.joinAddresses(clientId, NodeRole.FEATURE_STORE)
                + query;
    }

    Arguments createCommand(Node shard) {
        Arguments command = new Arguments(getServerProgram().toString())
                .add("--include", secrets.security() == Security.NONE ? null : secrets.getStoreConfigurationFile())
                .add("--bind", Node.HOST)
                .add("--dir", layout.getDirectory().getDataDirectory(shard.id()))
                .add("--save", "")
                .add("--appendonly", "yes")
                .add("--appendfsync", isSharded() ? "always" : "no")
                .add("--auto-aof-rewrite-min-size", "4gb");
        TlsFiles tls = secrets.findTlsFiles();
        if (tls == null) {
            command.add("--port", shard.address().getPort());
        } else {
            command.add("--port", 0)
                    .add("--tls-port", shard.address().getPort())
                    .add("--tls-cert-file", tls.certificate())
                    .add("--tls-key-file", tls.privateKey())
                    .add("--tls-ca-cert-file", tls.caCertificate())
                    .add("--tls-auth-clients", "no")
                    .add("--tls-cluster", "yes");
        }
        if (isSharded()) {
            command.add("--cluster-enabled", "yes")
                    .add("--cluster-port", shard.ports().getLast())
                    .add(
                            "--cluster-announce-ip",
                            layout.getAdvertisedAddress(shard).getHost())
                    .add("--cluster-require-full-coverage", "no")
                    .add("--cluster-allow-reads-when-down", "yes");
        }
        return command;
    }

    /** Whether {@code shard} has loaded its data and accepts commands. */
    boolean isReady(Node shard) {
        try {
            return sendCommand(shard, "PING").equals("PONG");
        } catch (TrimfanException _) {
            return false;
        }
    }

    /** Divides the slots among new shards and introduces them to each other. */
    void formCluster() {
        if (!isSharded()) {
            return;
        }
        for (int index = 0; index < shards.size(); index++) {
            Node shard = shards.get(index);
            int firstSlot = SLOT_COUNT * index / shards.size();
            int lastSlot = SLOT_COUNT * (index + 1) / shards.size() - 1;
            sendCommand(shard, "CLUSTER", "ADDSLOTSRANGE", firstSlot, lastSlot);
            for (Node peer : shards.subList(0, index)) {
                String host = layout.getAdvertisedAddress(peer).getHost();
                sendCommand(
                        shard,
                        "CLUSTER",
                        "MEET",
                        host,
                        peer.ports().getFirst(),
                        peer.ports().getLast());
            }
        }
    }

    /** Whether {@code shard} knows the owner of every key. */
    boolean hasJoinedCluster(Node shard) {
        return !isSharded()
                || sendCommand(shard, "CLUSTER", "INFO")
                        .lines()
                        .toList()
                        .containsAll(List.of("cluster_state:ok", "cluster_slots_ok:" + SLOT_COUNT));
    }

    private boolean isSharded() {
        return shards.size() > 1;
    }

    private String sendCommand(Node shard, Object... words) {
        Arguments command = new Arguments(getServerProgram().toString().replaceFirst("server$", "cli"))
                .add("-h", Node.HOST)
                .add("-p", shard.address().getPort());
        TlsFiles tls = secrets.findTlsFiles();
        if (tls != null) {
            command.addAll(List.of("--tls")).add("--cacert", tls.caCertificate());
        }
        ProcessBuilder client = new ProcessBuilder(
                command.addAll(Stream.of(words).map(Object::toString).toList()).toList());
        if (secrets.security() != Security.NONE) {
            try {
                client.environment().put("REDISCLI_AUTH", Files.readString(secrets.getStorePasswordFile(), UTF_8));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        return Processes.runCommand(client);
    }
}
