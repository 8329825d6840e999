package io.trimfan.cli.cluster;

import io.trimfan.core.TrimfanException;
import io.trimfan.launcher.ClusterSpec;
import io.trimfan.launcher.ClusterSpec.Security;
import io.trimfan.launcher.NodeRole;
import io.trimfan.launcher.StoreSpec;
import io.trimfan.launcher.store.StoreNodeOptions;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** What {@code cluster start} and {@code bench} pass on to nodes. An argument group can inherit it but not mix it in. */
public class NodeFlagOptions {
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
            names = "--shards",
            paramLabel = "N",
            description = "Shards of the Valkey or Redis store to start. Default: 1, or 3 with replicas.")
    private @Nullable Integer shardCount;

    @Option(names = "--store-replicas", paramLabel = "N", description = "Replicas of each shard. Default: 0.")
    private int storeReplicaCount;

    public final StoreSpec.Valkey createValkeySpec() {
        int defaultShardCount = storeReplicaCount > 0 ? StoreNodeOptions.MIN_REPLICATED_SHARD_COUNT : 1;
        return new StoreSpec.Valkey(Objects.requireNonNullElse(shardCount, defaultShardCount), storeReplicaCount);
    }

    public final boolean hasSeveralStoreNodes() {
        return !createValkeySpec().equals(new StoreSpec.Valkey(1, 0));
    }

    /** Throws if the options describe servers for a store that trimfan does not start. */
    public final void checkNoStoreNodes() {
        if (hasSeveralStoreNodes()) {
            throw TrimfanException.invalidArgument(
                    "%s requires --feature-store valkey",
                    storeReplicaCount > 0 ? "--store-replicas=" + storeReplicaCount : "--shards=" + shardCount);
        }
    }

    public final boolean isTrimming() {
        return !"off".equalsIgnoreCase(trimming);
    }

    public final void configureNodes(ClusterSpec.Builder spec) {
        spec.security(security);
        if (trimming != null) {
            spec.addArguments(NodeRole.ROOT, "--trimming=" + trimming);
        }
        if (rowReuse != null) {
            spec.addArguments(NodeRole.ROOT, "--row-reuse=" + rowReuse);
        }
        for (String option : rootOptions) {
            spec.addArguments(NodeRole.ROOT, "--" + option);
        }
        for (String option : leafOptions) {
            spec.addArguments(NodeRole.LEAF, "--" + option);
        }
    }
}
