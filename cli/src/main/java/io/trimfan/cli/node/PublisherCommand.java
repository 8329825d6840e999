package io.trimfan.cli.node;

import com.google.common.net.HostAndPort;
import io.trimfan.core.TrimfanException;
import io.trimfan.publisher.PublisherOptions;
import io.trimfan.publisher.PublisherServer;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code trimfan publisher}. It exits with an error if the store's candidates do not fit in its memory. */
@Command(name = "publisher", description = "Run one publisher of candidate rows in the foreground.")
public final class PublisherCommand implements Callable<Integer> {
    @Mixin
    private NodeFlags nodeFlags;

    @Option(
            names = "--feature-store",
            required = true,
            paramLabel = "URI",
            description = "The roots' feature store. Its change feed must be on.")
    private String featureStore;

    @Option(
            names = "--admin-port",
            paramLabel = "PORT",
            description = "The port of /metrics and /health/ready. Default: any free port.")
    private int adminPort;

    @Option(
            names = "--peers",
            split = ",",
            paramLabel = "HOST:PORT",
            description =
                    "The advertised addresses of all publishers, so that they find each other without the registry."
                            + " Default: those in the registry.")
    private List<HostAndPort> peers = List.of();

    @Override
    public Integer call() throws InterruptedException {
        for (HostAndPort peer : peers) {
            if (!peer.hasPort()) {
                throw TrimfanException.invalidArgument("--peers has '%s', expected HOST:PORT", peer);
            }
        }
        PublisherServer server = new PublisherServer(new PublisherOptions(
                nodeFlags.toOptions(),
                featureStore,
                adminPort,
                peers.stream().map(HostAndPort::toString).toList()));
        Runtime.getRuntime().addShutdownHook(new Thread(server::close));
        server.start();
        server.awaitFailure();
        return 0;
    }
}
