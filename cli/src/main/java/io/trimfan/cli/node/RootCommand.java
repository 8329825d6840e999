package io.trimfan.cli.node;

import io.trimfan.cli.node.NodeFlags.Switch;
import io.trimfan.node.CongestionControl;
import io.trimfan.root.RootOptions;
import io.trimfan.root.RootServer;
import io.trimfan.root.engine.EngineSettings;
import io.trimfan.root.engine.RowReuse;
import java.net.URI;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code trimfan root}. SIGTERM drains it. */
@Command(name = "root", description = "Run one root in the foreground.")
public final class RootCommand implements Callable<Integer> {
    @Mixin
    private NodeFlags nodeFlags;

    @Option(
            names = "--feature-store",
            required = true,
            paramLabel = "URI",
            description = "The feature store, such as valkey://HOST:PORT or sqlite:FILE.")
    private String featureStore;

    @Option(names = "--cache-megabytes", paramLabel = "N", description = "The size of the feature cache. Default: 512.")
    private int cacheMegabytes = 512;

    @Option(
            names = "--trimming",
            paramLabel = "on|off",
            description = "With off, every leaf gets every feature. Default: on.")
    private Switch trimming = Switch.ON;

    @Option(
            names = "--row-reuse",
            paramLabel = "on|off|auto",
            description =
                    "Name the rows that a publisher has sent to the leaves, instead of fetching and sending them. Default: auto, which is on unless the root listens on a loopback address.")
    private RowReuse rowReuse = RowReuse.AUTO;

    @Option(
            names = "--max-batch-wait-ms",
            paramLabel = "N",
            description =
                    "The longest that a request waits under load, so that several share each message to a leaf. 0 lowers the latency, and costs CPU time. Default: 15.")
    private int maxBatchWaitMillis = EngineSettings.DEFAULT_MAX_BATCH_WAIT_MILLIS;

    @Option(
            names = "--congestion-control",
            paramLabel = "NAME",
            description = "The TCP algorithm of leaf and client connections on Linux, or 'system'. Default: reno.")
    private String congestionControl = "reno";

    // Spans show which stage or leaf made a request late. It is off because it needs a collector, and the
    // server-timing header has the stages. Turn it on to join callers' traces. See journal/status-page.md.
    @Option(
            names = "--otlp-endpoint",
            paramLabel = "URL",
            description = "Export OpenTelemetry spans to URL, such as http://HOST:4318/v1/traces. Default: none.")
    private @Nullable URI otlpEndpoint;

    @Mixin
    private FeatureLogFlags featureLogFlags;

    @Override
    public Integer call() throws InterruptedException {
        RootServer server = new RootServer(new RootOptions(
                nodeFlags.toOptions(),
                featureStore,
                cacheMegabytes,
                trimming == Switch.ON,
                rowReuse,
                maxBatchWaitMillis,
                congestionControl.equals("system")
                        ? CongestionControl.SYSTEM
                        : new CongestionControl(congestionControl),
                otlpEndpoint,
                featureLogFlags.toOptions()));
        Runtime.getRuntime().addShutdownHook(new Thread(server::close));
        server.start();
        Thread.currentThread().join();
        return 0;
    }
}
