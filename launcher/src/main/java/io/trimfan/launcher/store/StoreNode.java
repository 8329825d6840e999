package io.trimfan.launcher.store;

import static io.trimfan.core.TrimfanException.invalidArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.net.HostAndPort;
import com.google.common.net.PercentEscaper;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.launcher.Processes;
import io.trimfan.node.AdminServer;
import io.trimfan.node.Metrics;
import io.trimfan.node.TlsFiles;
import io.trimfan.store.backend.StorePassword;
import io.trimfan.store.valkey.NodeGuard;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one server under a {@link NodeGuard}. Neither process outlives the other. */
public final class StoreNode {
    private static final Logger logger = LoggerFactory.getLogger(StoreNode.class);

    private static final String STATE_PATH = "/cluster-state";
    private static final int PEER_TIMEOUT_MILLIS = 1000;
    private static final Duration RETRY_DELAY = Duration.ofMillis(100);
    private static final int ATTEMPTS_PER_LOG_LINE = 50;
    private static final PercentEscaper QUERY_ESCAPER = new PercentEscaper("/-_.", false);

    private final StoreNodeOptions options;
    private final Path stateFile;
    private volatile @Nullable NodeGuard guard;

    public StoreNode(StoreNodeOptions options) {
        this.options = options;
        stateFile = options.dataDirectory().resolve(ClusterStateFile.NAME);
    }

    public static Optional<Path> findServerProgram() {
        List<String> directories =
                Splitter.on(':').omitEmptyStrings().splitToList(System.getenv().getOrDefault("PATH", ""));
        return Stream.of("valkey-server", "redis-server")
                .flatMap(name -> directories.stream().map(directory -> Path.of(directory, name)))
                .filter(Files::isExecutable)
                .findFirst();
    }

    public static Path getServerProgram() {
        return findServerProgram()
                .orElseThrow(() -> new TrimfanException(
                        Code.FAILED_PRECONDITION,
                        "neither valkey-server nor redis-server is on PATH; install one, or use SQLite"));
    }

    /** Returns the URI of the store at {@code addresses}. */
    public static String createUri(
            String addresses, @Nullable Path aofDirectory, @Nullable Path passwordFile, @Nullable TlsFiles tls) {
        StringJoiner query = new StringJoiner("&", "?", "").setEmptyValue("");
        addParameter(query, "aof_directory", aofDirectory);
        addParameter(query, "password_file", passwordFile);
        addParameter(query, "ca_file", tls == null ? null : tls.caCertificate());
        return (tls == null ? "valkey://" : "valkeys://") + addresses + query;
    }

    private static void addParameter(StringJoiner query, String name, @Nullable Path path) {
        if (path != null) {
            query.add(name + "=" + QUERY_ESCAPER.escape(path.toAbsolutePath().toString()));
        }
    }

    /** Blocks until the server exits, and returns its exit code. */
    public int run() throws IOException, InterruptedException {
        String password = StorePassword.readPassword(options.passwordFile());
        if (password.isEmpty() && !InetAddress.getByName(options.host()).isLoopbackAddress()) {
            throw invalidArgument(
                    "host=%s is not a loopback address, so it requires --password-file FILE or %s",
                    options.host(), StorePassword.VARIABLE);
        }
        Files.createDirectories(options.dataDirectory());
        try (AdminServer admin = AdminServer.start(
                options.host(), options.getSelf().adminPort(), Metrics.createRegistry(), this::isReady)) {
            admin.addEndpoint(STATE_PATH, _ -> readStateFile());
            boolean isFirstStart = readStateFile().isEmpty();
            if (options.isCluster()) {
                prepareStateFile();
            }
            Process server = startServer(password);
            try {
                startGuard(server, isFirstStart);
                return server.waitFor();
            } finally {
                server.destroyForcibly();
            }
        }
    }

    private boolean isReady() {
        NodeGuard current = guard;
        return current != null && current.isReady();
    }

    private String readStateFile() {
        try {
            return Files.readString(stateFile);
        } catch (NoSuchFileException _) {
            return "";
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void prepareStateFile() throws IOException, InterruptedException {
        String ownText = readStateFile();
        // Without replicas no role ever changes.
        int peerCount = options.replicaCount() == 0 && !ownText.isEmpty()
                ? 0
                : options.members().size() / 2;
        for (int attemptCount = 1; ; attemptCount++) {
            List<String> peerTexts = peerCount == 0 ? List.of() : fetchPeerStateFiles();
            Optional<String> text = peerTexts.size() < peerCount
                    ? Optional.empty()
                    : ClusterStateFile.deriveText(options, ownText, peerTexts);
            if (text.isPresent()) {
                Path temporaryFile = Files.writeString(stateFile.resolveSibling("nodes.new"), text.get());
                Files.move(temporaryFile, stateFile, StandardCopyOption.ATOMIC_MOVE);
                return;
            }
            if (attemptCount % ATTEMPTS_PER_LOG_LINE == 0) {
                logger.info(
                        "Waiting for {} other members, of which {} answer, and for the names of new members to resolve",
                        peerCount,
                        peerTexts.size());
            }
            Thread.sleep(RETRY_DELAY);
        }
    }

    private List<String> fetchPeerStateFiles() {
        List<CompletableFuture<Optional<String>>> replies = getPeers().stream()
                .map(peer -> CompletableFuture.supplyAsync(() -> fetchStateFile(peer), Thread::startVirtualThread))
                .toList();
        return replies.stream().flatMap(reply -> reply.join().stream()).toList();
    }

    private static Optional<String> fetchStateFile(StoreMember peer) {
        try {
            URI uri = URI.create("http://" + HostAndPort.fromParts(peer.host(), peer.adminPort()) + STATE_PATH);
            var connection = (HttpURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
            connection.setConnectTimeout(PEER_TIMEOUT_MILLIS);
            connection.setReadTimeout(PEER_TIMEOUT_MILLIS);
            try (InputStream body = connection.getInputStream()) {
                return Optional.of(new String(body.readAllBytes(), UTF_8));
            }
        } catch (IOException _) {
            return Optional.empty();
        }
    }

    private List<StoreMember> getPeers() {
        List<StoreMember> peers = new ArrayList<>(options.members());
        peers.remove(options.getSelf());
        return peers;
    }

    /** The configuration goes to standard input, which keeps the password out of files and process arguments. */
    private Process startServer(String password) throws IOException {
        Process server =
                Processes.startAttached(new ProcessBuilder(options.program().toString(), "-")
                        .redirectOutput(Redirect.INHERIT)
                        .redirectError(Redirect.INHERIT));
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            server.destroy();
            server.onExit().join();
        }));
        try (OutputStream input = server.getOutputStream()) {
            input.write(ServerConfiguration.createText(options, password).getBytes(UTF_8));
        }
        return server;
    }

    private void startGuard(Process server, boolean isFirstStart) throws InterruptedException {
        String uri = createUri(options.getSelf().getAddress().toString(), null, options.passwordFile(), options.tls());
        for (int attemptCount = 1;
                guard == null && !server.waitFor(RETRY_DELAY.toMillis(), TimeUnit.MILLISECONDS);
                attemptCount++) {
            try {
                guard = NodeGuard.start(uri);
            } catch (TrimfanException e) {
                if (attemptCount % ATTEMPTS_PER_LOG_LINE == 0) {
                    logger.warn("This store node does not reach its own server: {}", e.getMessage());
                }
            }
        }
        NodeGuard started = guard;
        if (started != null && isFirstStart) {
            // A running cluster ignores a member that was added to the list later, until it is introduced.
            for (StoreMember peer : getPeers()) {
                peer.resolveIp().ifPresent(ip -> started.meetServer(ip, peer.port(), peer.busPort()));
            }
        }
    }
}
