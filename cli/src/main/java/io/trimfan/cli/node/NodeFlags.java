package io.trimfan.cli.node;

import com.google.common.net.HostAndPort;
import io.trimfan.cli.option.ZoneOption;
import io.trimfan.node.Credentials;
import io.trimfan.node.NodeOptions;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of {@code root}, {@code leaf} and {@code publisher}. */
final class NodeFlags {
    /** The value of an option that turns something on or off. */
    enum Switch {
        ON,
        OFF
    }

    @Option(
            names = "--id",
            required = true,
            paramLabel = "ID",
            description = "This node's name, unique in the cluster and the same after a restart.")
    private String id;

    @Option(
            names = "--registry",
            required = true,
            paramLabel = "ADDRESSES",
            description = "The registry's members: HOST:PORT,...[/CHROOT].")
    private String registry;

    @Option(names = "--host", paramLabel = "HOST", description = "The address to listen on. Default: 127.0.0.1.")
    private String host = "127.0.0.1";

    @Option(names = "--port", required = true, paramLabel = "PORT", description = "The port to listen on.")
    private int port;

    @Option(
            names = "--advertise",
            paramLabel = "HOST[:PORT]",
            description = "Where other machines reach this node. Default: --host and --port.")
    private @Nullable HostAndPort advertisedAddress;

    @Option(
            names = "--threads",
            paramLabel = "N",
            description = "The number of serving threads. Default: one per core, up to 16.")
    private int threadCount = Math.min(16, Runtime.getRuntime().availableProcessors());

    @Option(
            names = "--warm-up",
            paramLabel = "on|off",
            description = "Compile the request path before reporting ready. Default: on.")
    private Switch warmUp = Switch.ON;

    @Option(
            names = "--credentials",
            paramLabel = "FILE",
            description = "Tokens and TLS files. Required beyond loopback.")
    private @Nullable Path credentialsFile;

    @Mixin
    private ZoneOption zone;

    NodeOptions toOptions() {
        return new NodeOptions(
                id,
                zone.findZone(),
                registry,
                HostAndPort.fromParts(host, port),
                advertisedAddress,
                threadCount,
                warmUp == Switch.ON,
                Credentials.load(credentialsFile));
    }
}
