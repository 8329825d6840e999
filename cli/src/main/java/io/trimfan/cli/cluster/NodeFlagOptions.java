package io.trimfan.cli.cluster;

import io.trimfan.launcher.ClusterSpec;
import io.trimfan.launcher.ClusterSpec.Security;
import io.trimfan.launcher.NodeRole;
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
