package io.trimfan.store.valkey;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Real server processes in cluster mode: three primaries. */
final class ValkeyCluster implements AutoCloseable {

    private static final List<String> SLOT_RANGES = List.of("0 5460", "5461 10922", "10923 16383");

    private final Path directory;
    private final String extraOptions;
    private final List<ValkeyServer> servers = new ArrayList<>();

    ValkeyCluster(Path directory) throws IOException {
        this(directory, "--cluster-require-full-coverage yes");
    }

    ValkeyCluster(Path directory, String extraOptions) throws IOException {
        this.extraOptions = extraOptions;
        this.directory = directory;
        for (String slotRange : SLOT_RANGES) {
            assertThat(addServer().runCommand("CLUSTER ADDSLOTSRANGE " + slotRange))
                    .isEqualTo("+OK");
        }
    }

    List<ValkeyServer> getPrimaries() {
        return List.copyOf(servers.subList(0, SLOT_RANGES.size()));
    }

    void waitUntilReady() {
        servers.forEach(server -> server.waitForReply("CLUSTER INFO", "cluster_state:ok"));
    }

    private ValkeyServer addServer() throws IOException {
        int busPort = ValkeyServer.findFreePort();
        String options = extraOptions + " --cluster-enabled yes --cluster-port " + busPort;
        List<ValkeyServer> peers = List.copyOf(servers);
        ValkeyServer server = new ValkeyServer(directory.resolve("server" + servers.size()), options.split(" "));
        servers.add(server);
        assertThat(server.runCommand("CLUSTER SET-CONFIG-EPOCH " + servers.size()))
                .isEqualTo("+OK");
        for (ValkeyServer peer : peers) {
            assertThat(peer.runCommand("CLUSTER MEET 127.0.0.1 %d %d".formatted(server.getPort(), busPort)))
                    .isEqualTo("+OK");
        }
        return server;
    }

    @Override
    public void close() {
        servers.forEach(ValkeyServer::close);
    }
}
