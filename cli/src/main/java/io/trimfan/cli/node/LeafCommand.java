package io.trimfan.cli.node;

import io.trimfan.leaf.LeafMemory;
import io.trimfan.leaf.LeafOptions;
import io.trimfan.leaf.LeafServer;
import io.trimfan.node.NodeOptions;
import io.trimfan.root.engine.RowReuse;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code trimfan leaf}. SIGTERM drains it. */
@Command(name = "leaf", description = "Run one leaf in the foreground.")
public final class LeafCommand implements Callable<Integer> {
    @Mixin
    private NodeFlags nodeFlags;

    @Option(
            names = "--partition",
            paramLabel = "NAME",
            description = "The partition that this leaf is a replica of. Default: the pool chooses one, by load.")
    private @Nullable String partition;

    @Option(
            names = "--admin-port",
            paramLabel = "PORT",
            description = "The port of /metrics and /health/ready. Default: any free port.")
    private int adminPort;

    @Option(
            names = "--relay-port",
            paramLabel = "PORT",
            description = "The port at which other leaves load tables from this one. Default: any free port.")
    private int relayPort;

    @Option(
            names = "--row-cache-megabytes",
            paramLabel = "N",
            description =
                    "The limit of the off-heap tables of resident rows. Default: the memory that the heap leaves.")
    private @Nullable Integer rowCacheMegabytes;

    @Option(
            names = "--row-reuse",
            paramLabel = "on|off|auto",
            description =
                    "With off, the leaf loads no resident rows. Default: auto, which loads them if the cluster has a publisher.")
    private RowReuse rowReuse = RowReuse.AUTO;

    @Override
    public Integer call() throws InterruptedException {
        NodeOptions node = nodeFlags.toOptions();
        boolean expectsRowReuse = rowReuse.isEnabled(node.isLoopback());
        long rowCacheBytes =
                rowCacheMegabytes == null ? LeafMemory.getDefaultRowCacheBytes() : (long) rowCacheMegabytes << 20;
        LeafServer server = new LeafServer(new LeafOptions(
                node, partition, adminPort, relayPort, rowCacheBytes, rowReuse != RowReuse.OFF, expectsRowReuse));
        Runtime.getRuntime().addShutdownHook(new Thread(server::close));
        server.start();
        Thread.currentThread().join();
        return 0;
    }
}
