package io.trimfan.cli.option;

import io.trimfan.core.deployment.Names;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code --zone} of a node. */
public final class ZoneOption {
    @Option(
            names = "--zone",
            paramLabel = "NAME",
            description = "The availability zone of this node's machine. Default, or if empty: none.")
    private String zone = "";

    /** Kubernetes passes an empty value for a missing label. */
    public @Nullable String findZone() {
        return zone.isEmpty() ? null : Names.checkName("zone", zone);
    }
}
