package io.trimfan.cli.store;

import io.trimfan.launcher.store.StoreMember;
import io.trimfan.launcher.store.StoreNode;
import io.trimfan.launcher.store.StoreNodeOptions;
import io.trimfan.node.Credentials;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code trimfan store}. It needs no drain: a write is on disk before it is acknowledged. */
@Command(name = "store", description = "Run one Valkey or Redis node of the feature store in the foreground.")
public final class StoreCommand implements Callable<Integer> {
    @Option(names = "--id", paramLabel = "N", description = "This node's 1-based index in --members. Default: 1.")
    private int id = 1;

    @Option(
            names = "--members",
            split = ",",
            defaultValue = "127.0.0.1:6379",
            paramLabel = "MEMBER",
            description = "HOST:PORT[:BUS_PORT:ADMIN_PORT] of every node, in the same order on each: a shard's nodes"
                    + " follow each other. The other ports default to the two after PORT. Default: 127.0.0.1:6379.")
    private List<String> members;

    @Option(
            names = "--replicas",
            paramLabel = "N",
            description = "Replicas per shard. More than 0 requires at least 3 shards. Default: 0.")
    private int replicaCount;

    @Option(
            names = "--data-directory",
            required = true,
            paramLabel = "DIRECTORY",
            description = "Where this node keeps its data.")
    private Path dataDirectory;

    @Option(names = "--host", paramLabel = "HOST", description = "The address to listen on. Default: 127.0.0.1.")
    private String host = "127.0.0.1";

    @Option(
            names = "--password-file",
            paramLabel = "FILE",
            description = "The store's password, required beyond loopback. Default: TRIMFAN_FEATURE_STORE_PASSWORD.")
    private @Nullable Path passwordFile;

    @Option(names = "--credentials", paramLabel = "FILE", description = "Credentials whose TLS files this node uses.")
    private @Nullable Path credentialsFile;

    @Option(
            names = "--server",
            paramLabel = "PROGRAM",
            description = "The server, 7.0 or later. Default: valkey-server, or else redis-server, on PATH.")
    private @Nullable Path program;

    @Option(
            names = "--server-option",
            split = ",",
            paramLabel = "'NAME VALUE'",
            description = "A line of the server's configuration, such as 'maxmemory 8gb'. Repeatable.")
    private String[] serverOptions = {};

    // No read waits for an fsync. Off by default, because a writer that lacks aof_directory, or runs on another
    // machine, would not be durable; `cluster start` turns it on. See journal/feature-store.md.
    @Option(names = "--writers-sync", hidden = true)
    private boolean writersSync;

    @Override
    public Integer call() throws IOException, InterruptedException {
        return new StoreNode(new StoreNodeOptions(
                        id,
                        members.stream().map(StoreMember::parse).toList(),
                        replicaCount,
                        dataDirectory,
                        host,
                        passwordFile,
                        Credentials.load(credentialsFile).getTls(),
                        program != null ? program : StoreNode.getServerProgram(),
                        List.of(serverOptions),
                        writersSync))
                .run();
    }
}
