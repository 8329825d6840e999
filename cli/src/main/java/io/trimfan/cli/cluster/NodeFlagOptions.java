package io.trimfan.cli.cluster;

import io.trimfan.core.TrimfanException;
import io.trimfan.launcher.ClusterSpec;
import io.trimfan.launcher.ClusterSpec.Security;
import io.trimfan.launcher.NodeRole;
import io.trimfan.launcher.StoreSpec;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** What {@code cluster start} and {@code bench} pass on to nodes. An argument group can inherit it but not mix it in. */
public class NodeFlagOptions {
    // Tokens authenticate calls, and TLS encrypts them for about 1 ms of CPU per megabyte. Both are off because these
    // nodes listen only on loopback. Turn them on if other users share the machine. See journal/client-api.md.
    @Option(
            names = "--security",
            paramLabel = "none|tokens|tls",
            description = "Generate and require tokens, or tokens and TLS. Default: none.")
    private Security security = Security.NONE;

    @Option(names = "--trimming", paramLabel = "on|off", description = "See 'trimfan root --help'.")
    private @Nullable String trimming;

    @Option(names = "--row-reuse", paramLabel = "on|off|auto", description = "See 'trimfan root --help'.")
    private @Nullable String rowReuse;

    @Option(names = "--root-option", paramLabel = "NAME=VALUE", description = "Pass --NAME=VALUE to every root.")
    private String[] rootOptions = {};

    @Option(names = "--leaf-option", paramLabel = "NAME=VALUE", description = "Pass --NAME=VALUE to every leaf.")
    private String[] leafOptions = {};

    @Option(
            names = "--publishers",
            paramLabel = "N",
            description =
                    "Publishers, which stream rows to roots and leaves. Default: 2 with --row-reuse on, and otherwise 0.")
    private @Nullable Integer publisherCount;

    @Option(
            names = "--publisher-option",
            paramLabel = "NAME=VALUE",
            description = "Pass --NAME=VALUE to every publisher.")
    private String[] publisherOptions = {};

    @Option(
            names = "--shards",
            paramLabel = "N",
            description = "Shards of the replicated store, of 3 voters each. Default: 1.")
    private int shardCount = 1;

    @Option(
            names = "--listeners",
            paramLabel = "N",
            description = "Non-voting replicas of each shard, which add read capacity. Default: 0.")
    private int listenerCount;

    @Option(names = "--store-option", paramLabel = "NAME=VALUE", description = "Pass --NAME=VALUE to every store node.")
    private String[] storeOptions = {};

    /** Returns the store that {@code --feature-store=name} starts, or nothing if {@code name} names none. */
    public final Optional<StoreSpec> findStoreSpec(String name) {
        if (name.equals("replicated")) {
            return Optional.of(new StoreSpec.Replicated(shardCount, listenerCount));
        }
        if (name.equals("valkey") || name.equals("redis")) {
            throw TrimfanException.invalidArgument(
                    "trimfan does not start %s servers; pass --feature-store replicated", name);
        }
        if (shardCount != 1 || listenerCount != 0 || storeOptions.length > 0) {
            throw TrimfanException.invalidArgument(
                    "--shards, --listeners and --store-option require --feature-store replicated");
        }
        return name.equals("sqlite") ? Optional.of(new StoreSpec.Sqlite()) : Optional.empty();
    }

    public final boolean isTrimming() {
        return !"off".equalsIgnoreCase(trimming);
    }

    public final void configureNodes(ClusterSpec.Builder spec) {
        spec.security(security).publisherCount(publisherCount);
        if (trimming != null) {
            spec.addArguments(NodeRole.ROOT, "--trimming=" + trimming);
        }
        if (rowReuse != null) {
            spec.addArguments(NodeRole.ROOT, "--row-reuse=" + rowReuse);
        }
        for (String option : rootOptions) {
            spec.addArguments(NodeRole.ROOT, "--" + option);
        }
        for (String option : storeOptions) {
            spec.addArguments(NodeRole.FEATURE_STORE, "--" + option);
        }
        for (String option : publisherOptions) {
            spec.addArguments(NodeRole.PUBLISHER, "--" + option);
        }
        for (String option : leafOptions) {
            spec.addArguments(NodeRole.LEAF, "--" + option);
        }
    }
}
