package io.trimfan.launcher.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.trimfan.node.TlsFiles;
import io.trimfan.store.valkey.NodeGuard;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;

/** The configuration of the server process. A later line overrides an earlier one. */
final class ServerConfiguration {
    /** With the failure report and the election, writes resume in about 5 s. */
    private static final int NODE_TIMEOUT_MILLIS = 3000;

    private final List<String> lines = new ArrayList<>();

    private ServerConfiguration() {}

    static String createText(StoreNodeOptions options, String password) {
        ServerConfiguration configuration = new ServerConfiguration();
        configuration.addDefaults();
        configuration.lines.addAll(options.serverOptions());
        configuration.addDurability(options);
        configuration.addAccess(options, password);
        if (options.isCluster()) {
            configuration.addCluster(options);
        }
        return String.join("\n", configuration.lines) + "\n";
    }

    private void addDefaults() {
        addLine("save", "");
        addLine("auto-aof-rewrite-min-size", "4gb");
        addLine("repl-diskless-sync-delay", 0);
        addLine("repl-backlog-size", "64mb");
        // The default of 256 MB would restart a replica's synchronization again and again during a bulk load.
        addLine("client-output-buffer-limit", "replica", "2gb", 0, 0);
        // Twice the limit of a fetch. The replies to a paused root would otherwise grow without bound.
        addLine("client-output-buffer-limit", "normal", "512mb", 0, 0);
        // A replica has every acknowledged write, so a primary that stops has nothing to wait for.
        addLine("shutdown-timeout", 0);
    }

    private void addDurability(StoreNodeOptions options) {
        addLine("dir", options.dataDirectory());
        addLine("daemonize", "no");
        addLine("appendonly", "yes");
        addLine("appendfsync", options.writersSync() ? "no" : "always");
        addLine("no-appendfsync-on-rewrite", "no");
        addLine("maxmemory-policy", "noeviction");
    }

    private void addAccess(StoreNodeOptions options, String password) {
        addLine("bind", options.host());
        String passwordRule = password.isEmpty() ? "nopass" : quoteText(">" + password);
        lines.add("user default on %s ~* &* %s"
                .formatted(passwordRule, options.isCluster() ? NodeGuard.CLOSED_RULES : "+@all"));
        if (options.isCluster()) {
            lines.add("user %s on %s ~* +@all".formatted(NodeGuard.MOVER_USER, passwordRule));
        }
        if (!password.isEmpty()) {
            addLine("masterauth", password);
        }
        TlsFiles tls = options.tls();
        addLine("port", tls == null ? options.getSelf().port() : 0);
        if (tls != null) {
            addLine("tls-port", options.getSelf().port());
            addLine("tls-cert-file", tls.certificate().toAbsolutePath());
            addLine("tls-key-file", tls.privateKey().toAbsolutePath());
            addLine("tls-ca-cert-file", tls.caCertificate().toAbsolutePath());
            addLine("tls-auth-clients", "no");
            addLine("tls-cluster", "yes");
            addLine("tls-replication", "yes");
        }
    }

    private void addCluster(StoreNodeOptions options) {
        StoreMember self = options.getSelf();
        addLine("cluster-enabled", "yes");
        addLine("cluster-config-file", ClusterStateFile.NAME);
        addLine("cluster-port", self.busPort());
        addLine("cluster-node-timeout", NODE_TIMEOUT_MILLIS);
        addLine("cluster-require-full-coverage", "no");
        // NodeGuard starts every election.
        addLine("cluster-replica-no-failover", "yes");
        addLine("replica-serve-stale-data", "yes");
        // Keeps each replica in its shard.
        addLine("cluster-migration-barrier", 1000);
        // Nothing can replace a primary without replicas, so its rows stay current while it is cut off.
        addLine("cluster-allow-reads-when-down", options.replicaCount() == 0 ? "yes" : "no");
        if (self.hasHostName()) {
            addLine("cluster-announce-hostname", self.host());
            addLine("cluster-preferred-endpoint-type", "hostname");
        } else {
            addLine("cluster-announce-ip", self.host());
        }
    }

    private void addLine(String name, Object... values) {
        lines.add(Stream.of(values).map(value -> quoteText(value.toString())).collect(joining(" ", name + " ", "")));
    }

    /** Escapes every byte, so that no password or path can end the value. */
    private static String quoteText(String text) {
        return '"' + HexFormat.of().withPrefix("\\x").formatHex(text.getBytes(UTF_8)) + '"';
    }
}
